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

/** What the short runs share. Between them they strike each kind of fault once, on real nodes. */
final class ShortRuns {
  static final long SEED = 1;

  /** These take long, or need porters, so they have a run of their own. */
  static final EnumSet<Fault.Kind> SLOW =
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

  /** These stop no node, but may stop a round. */
  static final EnumSet<Fault.Kind> HINDRANCES =
      EnumSet.range(Fault.Kind.BROKEN_ROUTE, Fault.Kind.CANCEL);

  static final Plan PLAN = new Plan(SEED, List.of("north", "south"), 2000, 6, 1000);

  private ShortRuns() {}

  /** Returns the findings, in which no promise is broken. */
  static Findings assertNoneBroken(History history) throws IOException {
    Findings findings = Checker.check(history, Reporter.SILENT);
    assertEquals(Set.of(), findings.broken().keySet(), report(findings, history));
    return findings;
  }

  private static String report(Findings findings, History history) {
    return String.join("\n", findings.lines()) + "\nThe evidence is in " + history.folder();
  }

  static void assertPromisesHold(
      Path folder, Set<Fault.Kind> kinds, boolean large, List<String> staffed) throws IOException {
    History history;
    try (Testbed bed = Testbed.at(folder, "-XX:TieredStopAtLevel=1")) {
      bed.cluster().up(Testbed.spec(PLAN.banks(), 0, large), Reporter.SILENT);
      bed.staff(staffed, Reporter.SILENT);
      Schedule schedule = Schedule.draw(SEED, kinds.size(), kinds, bed.sites(), bed.staffed());
      history = new FaultRun(PLAN, folder, Reporter.SILENT).record(bed, schedule::run);
    }
    Findings findings = assertNoneBroken(history);
    assertTrue(
        Stream.of(Promise.values()).allMatch(promise -> findings.tested(promise) > 0),
        report(findings, history));
    Set<Fault.Kind> struck = history.faults().stream().map(Fault::kind).collect(Collectors.toSet());
    if (kinds.contains(Fault.Kind.FAILING_DISK)) {
      // Such a disk is mended with its node stopped, which is logged as a kill.
      struck.removeAll(
          Set.of(Fault.Kind.KILL_LEADER, Fault.Kind.KILL_FOLLOWER, Fault.Kind.KILL_SITE));
    }
    assertEquals(kinds, struck);
  }
}
