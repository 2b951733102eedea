package org.crosscut.lab.faults;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.crosscut.client.Reporter;
import org.crosscut.lab.faults.check.Checker;
import org.crosscut.lab.faults.check.Promise;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.lab.faults.history.History;
import org.crosscut.lab.faults.nemesis.Guests;
import org.crosscut.lab.faults.nemesis.Testbed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The short run in which the members change. */
class GuestsRunTest {
  @Test
  void everyPromiseHoldsWhileABankComesAndGoesAndAChangeWithNoWordIsCaught(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
    History history;
    try (Testbed bed = Testbed.at(folder, "-XX:TieredStopAtLevel=1")) {
      bed.cluster().up(Testbed.spec(ShortRuns.PLAN.banks(), 0, false), Reporter.SILENT);
      history =
          new FaultRun(ShortRuns.PLAN, folder, Reporter.SILENT)
              .record(bed, new Guests(ShortRuns.PLAN, 1)::run);
    }

    ShortRuns.assertNoneBroken(history);
    for (Fault.Kind word : List.of(Fault.Kind.ADMISSION, Fault.Kind.DEPARTURE)) {
      List<Fault> rest = history.faults().stream().filter(fault -> fault.kind() != word).toList();
      History unasked = new History(folder, ShortRuns.PLAN, history.calls(), rest);
      assertTrue(Checker.check(unasked, Reporter.SILENT).broken().containsKey(Promise.MEMBERS));
    }
  }
}
