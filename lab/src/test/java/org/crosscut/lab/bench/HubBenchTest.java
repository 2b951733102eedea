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
  private static final HubBench.Pace PACE = new HubBench.Pace(0.2, 0.1);

  @Test
  void theHubFindsWhatWasPlantedInTheUploads() {
    List<String> lines = new ArrayList<>();
    HubBench.run(new HubBench.Graph(400_000, 50, false, 1), 50, 5, PACE, 1, lines::add);
    String last = lines.getLast();
    assertTrue(Double.parseDouble(last.substring(last.lastIndexOf(' '))) > 0.98, last);
  }

  @Test
  void tooFewAccountsForTheClustersAreRefused() {
    assertThrows(
        Refusal.class,
        () -> HubBench.run(new HubBench.Graph(1000, 50, false, 1), 50, 1, PACE, 1, _ -> {}));
  }
}
