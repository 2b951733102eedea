package org.crosscut.lab.faults;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosscut.client.Reporter;
import org.crosscut.lab.faults.check.Checker;
import org.crosscut.lab.faults.check.Findings;
import org.crosscut.lab.faults.check.Promise;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.lab.faults.history.History;
import org.crosscut.lab.faults.history.Plan;
import org.crosscut.lab.faults.nemesis.Reseatings;
import org.crosscut.lab.faults.nemesis.Schedule;
import org.crosscut.lab.faults.nemesis.Testbed;
import org.crosscut.lab.faults.nemesis.Upgrades;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A short run of the faults that come with changes within sites, on real nodes. */
class ChangingNodesTest {
  private static final long SEED = 1;

  @Test
  void everyPromiseHoldsThroughLostEnginesNewVotersAndAnUpgradeAndARiseUnderAHoldIsCaught(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
    Plan plan = new Plan(SEED, List.of("north", "south"), 2000, 6, 1000);
    History history;
    try (Testbed bed = Testbed.at(folder, "-XX:TieredStopAtLevel=1")) {
      bed.cluster().up(Testbed.spec(plan.banks(), 0, false), Reporter.SILENT);
      Schedule engines =
          Schedule.draw(SEED, 3, Set.of(Fault.Kind.KILL_ENGINE), bed.sites(), List.of());
      history =
          new FaultRun(plan, folder, Reporter.SILENT)
              .record(
                  bed,
                  nemesis -> {
                    engines.run(nemesis);
                    new Reseatings(SEED, 1).run(nemesis);
                    new Upgrades(SEED, 1).run(nemesis);
                  });
    }

    Findings findings = Checker.check(history, Reporter.SILENT);
    String report = String.join("\n", findings.lines()) + "\nThe evidence is in " + folder;
    assertEquals(Set.of(), findings.broken().keySet(), report);
    List<Fault> faults = new ArrayList<>(history.faults());
    faults.add(new Fault(Fault.Kind.HOLD, "north", List.of(), 0, Long.MAX_VALUE, 0, null, null));
    Map<Promise, List<String>> broken =
        HonestRun.broken(new History(folder, plan, history.calls(), faults));
    HonestRun.assertCaught(broken, Promise.NEIGHBOURING_RELEASES, "the level changed");
    HonestRun.assertCaught(broken, Promise.NEIGHBOURING_RELEASES, "was above the level");
  }
}
