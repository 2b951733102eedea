package org.crosscut.client.export;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.crosscut.protocol.Manifest;
import org.junit.jupiter.api.Test;

class ExportTest {
  @Test
  void theRoundsLastFiguresComeFromAnyBankThatHasThem() {
    Manifest.Bytes bytes = new Manifest.Bytes(1, null, 9, Map.of(), null);
    Manifest.Seconds seconds = new Manifest.Seconds(1, Map.of());
    Manifest early =
        new Manifest(
            1,
            2,
            0.5,
            1,
            "multilevel",
            1,
            "amount",
            9,
            true,
            Map.of(),
            Map.of(),
            null,
            1,
            1,
            bytes,
            seconds,
            Instant.EPOCH,
            null);
    Manifest done =
        early.finished(new Manifest.Bytes(2, null, 9, Map.of(), null), seconds, Instant.MAX);
    assertEquals(done, Export.withFigures(early, List.of(early, done.withStale(false))));
    assertEquals(early, Export.withFigures(early, List.of(early)));
  }
}
