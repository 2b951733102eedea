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
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.LocalCluster.Lifetime;
import org.crosscut.lab.faults.check.Checker;
import org.crosscut.lab.faults.check.Findings;
import org.crosscut.lab.faults.check.Promise;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.lab.faults.history.History;
import org.crosscut.lab.faults.history.Plan;
import org.crosscut.lab.faults.nemesis.Schedule;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The short run: each kind of fault once, on nine real nodes. */
class FaultRunTest {
  private static final long SEED = 1;

  @Test
  void everyPromiseHoldsThroughEveryKindOfFault(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
    Plan plan = new Plan(SEED, List.of("north", "south"), 2000, 6, 1000, 1);
    Schedule schedule =
        Schedule.draw(
            SEED,
            Fault.Kind.values().length,
            EnumSet.allOf(Fault.Kind.class),
            List.of("north", "south", "hub"));
    History history;
    try (LocalCluster cluster =
        LocalCluster.at(folder.resolve("cluster"), Lifetime.OWNED, "-XX:TieredStopAtLevel=1")) {
      cluster.up(
          ClusterSpec.of(plan.banks(), 3).withAudit(true).forSmallGraphs().withHalfApart(0),
          Reporter.SILENT);
      history = new FaultRun(plan, folder, Reporter.SILENT).record(cluster, schedule::run);
    }
    Findings findings = Checker.check(history, Reporter.SILENT);
    String report = String.join("\n", findings.lines()) + "\nThe evidence is in " + folder;
    assertEquals(Set.of(), findings.broken().keySet(), report);
    assertTrue(
        Stream.of(Promise.values()).allMatch(promise -> findings.tested(promise) > 0), report);
    assertEquals(
        Set.of(Fault.Kind.values()),
        history.faults().stream().map(Fault::kind).collect(Collectors.toSet()));
  }
}
