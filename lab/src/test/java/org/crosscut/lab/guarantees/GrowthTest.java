package org.crosscut.lab.guarantees;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosscut.client.Tasks;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.protocol.Manifest;
import org.junit.jupiter.api.Test;

/** Disk follows distinct pairs, not history. A round reads nothing but what is on that disk. */
class GrowthTest {
  private static final int HISTORY = 10;
  private static final double MOST_GROWTH = 1.3;

  /** Longer than the idle time after which a log is compacted. */
  private static final Duration STILL = Duration.ofSeconds(8);

  @Test
  void tenTimesTheHistoryOnTheSamePairsTakesLittleMoreDisk() throws IOException {
    Dataset dataset = Scene.payments(20_000, 2);
    try (Scene scene = new Scene(ClusterSpec.of(dataset.bankNames(), 1))) {
      scene.ingest(dataset, 0);
      long once = settledBytes(scene.cluster().data("bank0-1"));
      for (int load = 1; load < HISTORY; load++) {
        scene.ingest(dataset, load);
      }
      // On a busy machine the disk may be still because compaction has yet to begin.
      long tenTimes = Long.MAX_VALUE;
      for (int look = 0; look < 8 && tenTimes > MOST_GROWTH * once; look++) {
        tenTimes = settledBytes(scene.cluster().data("bank0-1"));
      }
      assertTrue(tenTimes <= MOST_GROWTH * once, once + " bytes grew to " + tenTimes);
      long transfers =
          scene.round().cuts().values().stream().mapToLong(Manifest.Cut::transfers).sum();
      long[] rows = {0};
      IntStream.range(0, dataset.chunks())
          .forEach(chunk -> dataset.transfers(chunk, (_, _, _) -> rows[0]++));
      assertEquals(HISTORY * rows[0], transfers);
    }
  }

  private static long settledBytes(Path data) throws IOException {
    long before;
    long after = bytes(data);
    do {
      before = after;
      Tasks.sleep(STILL);
      after = bytes(data);
    } while (after != before);
    return after;
  }

  /** Checkpoints are hard links, so each file counts once however many names it has. */
  private static long bytes(Path data) throws IOException {
    Map<Object, Long> sizes = new HashMap<>();
    for (Path file : Scene.files(data)) {
      try {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        sizes.put(attributes.fileKey(), attributes.size());
      } catch (NoSuchFileException compacted) {
        return bytes(data);
      }
    }
    return sizes.values().stream().mapToLong(Long::longValue).sum();
  }
}
