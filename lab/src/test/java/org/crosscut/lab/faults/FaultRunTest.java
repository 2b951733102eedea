/** The short run: each kind of fault once, on nine real nodes. */
class FaultRunTest {
  private static final long SEED = 1;

  @Test
  void everyPromiseHoldsThroughEveryKindOfFault(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
    Plan plan = new Plan(SEED, List.of("north", "south"), 2000, 6, 1000);
    Schedule schedule = Schedule.draw(SEED, Fault.Kind.values().length, List.of("north", "south", "hub"));
    History history;
    try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"), Lifetime.OWNED, "-XX:TieredStopAtLevel=1")) {
      cluster.up(ClusterSpec.of(plan.banks(), 3).withAudit(true).forSmallGraphs(), Reporter.SILENT);
      history = new FaultRun(plan, folder, Reporter.SILENT).record(cluster, schedule::run);
    }
    Findings findings = Checker.check(history, Reporter.SILENT);
    String report = String.join("\n", findings.lines()) + "\nThe evidence is in " + folder;
    assertEquals(Set.of(), findings.broken().keySet(), report);
    assertTrue(Stream.of(Promise.values()).allMatch(promise -> findings.tested(promise) > 0), report);
    assertEquals(Set.of(Fault.Kind.values()), history.faults().stream().map(Fault::kind).collect(Collectors.toSet()));
  }
}
