package org.crosscut.lab.faults;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.crosscut.client.Reporter;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.lab.faults.history.History;
import org.crosscut.lab.faults.nemesis.Promotions;
import org.crosscut.lab.faults.nemesis.Testbed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The short run with a standby hub. */
class PromotionsRunTest {
  @Test
  void everyPromiseHoldsWhileTheHubsTakeTurns(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
    History history;
    try (Testbed bed = Testbed.at(folder, "-XX:TieredStopAtLevel=1")) {
      bed.cluster()
          .up(Testbed.spec(ShortRuns.PLAN.banks(), 0, false).withStandby(), Reporter.SILENT);
      history =
          new FaultRun(ShortRuns.PLAN, folder, Reporter.SILENT)
              .record(bed, new Promotions(ShortRuns.SEED, 2)::run);
    }

    ShortRuns.assertNoneBroken(history);
    assertEquals(
        List.of("standby", "hub"),
        history.faults().stream()
            .filter(fault -> fault.kind() == Fault.Kind.PROMOTION)
            .map(Fault::site)
            .toList());
  }
}
