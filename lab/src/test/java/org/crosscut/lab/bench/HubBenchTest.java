package org.crosscut.lab.bench;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.crosscut.base.Refusal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HubBenchTest {
  @Test
  void theHubFindsWhatWasPlantedInTheUploads() {
    List<String> lines = new ArrayList<>();
    HubBench.run(400_000, 50, 50, 5, 1, lines::add);
    String last = lines.getLast();
    assertTrue(Double.parseDouble(last.substring(last.lastIndexOf(' '))) > 0.98, last);
  }

  @Test
  void tooFewAccountsForTheClustersAreRefused() {
    assertThrows(Refusal.class, () -> HubBench.run(1000, 50, 50, 1, 1, _ -> {}));
  }
}
