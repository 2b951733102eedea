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
import org.crosscut.lab.faults.nemesis.Guests;
import org.crosscut.lab.faults.nemesis.Promotions;
import org.crosscut.lab.faults.nemesis.Schedule;
import org.crosscut.lab.faults.nemesis.Testbed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The short run: each kind of fault once, on real nodes. */
class FaultRunTest {
  private static final long SEED = 1;

  /** These take long, or need porters, so they have a run of their own. */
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

  /** These stop no node, but may stop a round. */
  private static final EnumSet<Fault.Kind> HINDRANCES =
      EnumSet.range(Fault.Kind.BROKEN_ROUTE, Fault.Kind.CANCEL);

  @Test
  void everyPromiseHoldsThroughTheQuickFaults(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
    Set<Fault.Kind> quick = EnumSet.complementOf(SLOW);
    quick.removeAll(HINDRANCES);
    quick.removeIf(kind -> !kind.isDrawn() || kind == Fault.Kind.KILL_ENGINE);
    assertPromisesHold(folder, quick, false, List.of("north"));
  }

  @Test
  void everyPromiseHoldsThroughBrokenRoutesStallsSlowDisksAndCancels(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
    assertPromisesHold(folder, HINDRANCES, false, List.of("north"));
  }

  @Test
  void everyPromiseHoldsThroughAllOtherFaults(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
    assertPromisesHold(folder, SLOW, true, List.of("north", "hub"));
  }

  @Test
  void everyPromiseHoldsWhileTheHubsTakeTurns(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
    Plan plan = new Plan(SEED, List.of("north", "south"), 2000, 6, 1000);
    History history;
    try (Testbed bed = Testbed.at(folder, "-XX:TieredStopAtLevel=1")) {
      bed.cluster().up(Testbed.spec(plan.banks(), 0, false).withStandby(), Reporter.SILENT);
      history =
          new FaultRun(plan, folder, Reporter.SILENT).record(bed, new Promotions(SEED, 2)::run);
    }

    Findings findings = Checker.check(history, Reporter.SILENT);
    String report = String.join("\n", findings.lines()) + "\nThe evidence is in " + folder;
    assertEquals(Set.of(), findings.broken().keySet(), report);
    assertEquals(
        List.of("standby", "hub"),
        history.faults().stream()
            .filter(fault -> fault.kind() == Fault.Kind.PROMOTION)
            .map(Fault::site)
            .toList());
  }

  @Test
  void everyPromiseHoldsWhileABankComesAndGoesAndAChangeWithNoWordIsCaught(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
    Plan plan = new Plan(SEED, List.of("north", "south"), 2000, 6, 1000);
    History history;
    try (Testbed bed = Testbed.at(folder, "-XX:TieredStopAtLevel=1")) {
      bed.cluster().up(Testbed.spec(plan.banks(), 0, false), Reporter.SILENT);
      history = new FaultRun(plan, folder, Reporter.SILENT).record(bed, new Guests(plan, 1)::run);
    }

    Findings findings = Checker.check(history, Reporter.SILENT);
    String report = String.join("\n", findings.lines()) + "\nThe evidence is in " + folder;
    assertEquals(Set.of(), findings.broken().keySet(), report);
    for (Fault.Kind word : List.of(Fault.Kind.ADMISSION, Fault.Kind.DEPARTURE)) {
      List<Fault> rest = history.faults().stream().filter(fault -> fault.kind() != word).toList();
      History unasked = new History(folder, plan, history.calls(), rest);
      assertTrue(Checker.check(unasked, Reporter.SILENT).broken().containsKey(Promise.MEMBERS));
    }
  }

  private static void assertPromisesHold(
      Path folder, Set<Fault.Kind> kinds, boolean large, List<String> staffed) throws IOException {
    Plan plan = new Plan(SEED, List.of("north", "south"), 2000, 6, 1000);
    History history;
    try (Testbed bed = Testbed.at(folder, "-XX:TieredStopAtLevel=1")) {
      bed.cluster().up(Testbed.spec(plan.banks(), 0, large), Reporter.SILENT);
      bed.staff(staffed, Reporter.SILENT);
      Schedule schedule = Schedule.draw(SEED, kinds.size(), kinds, bed.sites(), bed.staffed());
      history = new FaultRun(plan, folder, Reporter.SILENT).record(bed, schedule::run);
    }
    Findings findings = Checker.check(history, Reporter.SILENT);
    String report = String.join("\n", findings.lines()) + "\nThe evidence is in " + folder;
    assertEquals(Set.of(), findings.broken().keySet(), report);
    assertTrue(
        Stream.of(Promise.values()).allMatch(promise -> findings.tested(promise) > 0), report);
    Set<Fault.Kind> struck = history.faults().stream().map(Fault::kind).collect(Collectors.toSet());
    if (kinds.contains(Fault.Kind.FAILING_DISK)) {
      // Such a disk is mended with its node stopped, which is logged as a kill.
      struck.removeAll(
          Set.of(Fault.Kind.KILL_LEADER, Fault.Kind.KILL_FOLLOWER, Fault.Kind.KILL_SITE));
    }
    assertEquals(kinds, struck);
  }
}
