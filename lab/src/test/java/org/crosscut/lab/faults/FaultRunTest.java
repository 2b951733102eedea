package org.crosscut.lab.faults;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosscut.client.Reporter;
import org.crosscut.lab.faults.check.Checker;
import org.crosscut.lab.faults.check.Findings;
import org.crosscut.lab.faults.check.Promise;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.lab.faults.history.History;
import org.crosscut.lab.faults.history.Plan;
import org.crosscut.lab.faults.nemesis.Schedule;
import org.crosscut.lab.faults.nemesis.Testbed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The short run: each kind of fault once, but for the slowest, on 13 real nodes. */
class FaultRunTest {
  private static final long SEED = 1;

  /** Left to {@code crosscut faults}. Those of disks and workers have tests of their own too. */
  private static final EnumSet<Fault.Kind> SLOW =
      EnumSet.of(
          Fault.Kind.STALL_IN,
          Fault.Kind.STALL_OUT,
          Fault.Kind.LOST_HUB,
          Fault.Kind.FAILING_DISK,
          Fault.Kind.FAILING_DISKS,
          Fault.Kind.FULL_DISK,
          Fault.Kind.PAUSE_WORKER,
          Fault.Kind.PART_WORKERS,
          Fault.Kind.SLOW_WORKER,
          Fault.Kind.KILL_BUSY_WORKER,
          Fault.Kind.KILL_PORTER,
          Fault.Kind.PAUSE_PORTER);

  @Test
  void everyPromiseHoldsThroughEveryKindOfFault(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
    Plan plan = new Plan(SEED, List.of("north", "south"), 2000, 6, 1000, 1);
    Set<Fault.Kind> kinds = EnumSet.complementOf(SLOW);
    History history;
    try (Testbed bed = Testbed.at(folder, "-XX:TieredStopAtLevel=1")) {
      bed.cluster().up(Testbed.spec(plan.banks(), 0, false), Reporter.SILENT);
      bed.staff(List.of("north"), Reporter.SILENT);
      Schedule schedule = Schedule.draw(SEED, kinds.size(), kinds, bed.sites(), bed.staffed());
      history = new FaultRun(plan, folder, Reporter.SILENT).record(bed, schedule::run);
    }
    Findings findings = Checker.check(history, Reporter.SILENT);
    String report = String.join("\n", findings.lines()) + "\nThe evidence is in " + folder;
    assertEquals(Set.of(), findings.broken().keySet(), report);
    assertTrue(
        Stream.of(Promise.values()).allMatch(promise -> findings.tested(promise) > 0), report);
    assertEquals(kinds, history.faults().stream().map(Fault::kind).collect(Collectors.toSet()));
  }
}
