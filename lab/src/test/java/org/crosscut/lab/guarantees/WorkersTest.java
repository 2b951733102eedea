package org.crosscut.lab.guarantees;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.lab.faults.host.HostFaults;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.protocol.Manifest;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.node.Node;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Rounds on workers that do not vote, which join two banks and the hub while these run. In each
 * round a worker at every site is killed, paused or parted from another, as it begins some stage.
 * Each stage meets all three.
 */
class WorkersTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int RANKS = 3;
  private static final List<String> SITES = List.of("bank0", "bank1", "hub");

  /** A round's stage for each site. */
  private static final List<List<String>> STAGES =
      List.of(
          List.of("fold", "sample", "regions"),
          List.of("names", "label table", "labels"),
          List.of("resistances", "solve at hub", "refine at banks"),
          List.of("measure", "refine", "score"),
          List.of("alignment", "score at hub", "sparsify"));

  enum Fault {
    KILLED,
    PAUSED,
    PARTED
  }

  private record Blow(String site, String stage, Fault fault, int rank) {}

  private static HostFaults hosts;
  private static Scene scene;
  private static LocalCluster cluster;
  private static Manifest clean;

  @BeforeAll
  static void start(@TempDir Path folder) {
    hosts = new HostFaults(folder);
    Dataset dataset = Scene.payments(3000, 2);
    scene =
        new Scene(
            ClusterSpec.of(dataset.bankNames(), 1),
            hosts.jvmOption(),
            "-D" + Node.DIVIDED_PROPERTY + "=1");
    cluster = scene.cluster();
    scene.ingest(dataset, 0);
    SITES.forEach(site -> cluster.addWorkers(site, RANKS + 1, Reporter.SILENT));
    for (String last : List.of(workers("bank0").getLast(), workers("bank1").getLast())) {
      assertTrue(Tasks.await(PATIENCE, () -> scene.log(last).contains("district 3 stands here")));
    }
    clean = scene.round();
  }

  @AfterAll
  static void close() {
    scene.close();
  }

  static Stream<List<Integer>> turns() {
    return IntStream.range(0, Fault.values().length * STAGES.size())
        .mapToObj(turn -> List.of(turn % STAGES.size(), turn / STAGES.size()));
  }

  @Test
  void onlyWorkersHaveStagesAndEachLogsThem() {
    for (String site : SITES) {
      String first = leadersLog(site).split("runs on \\[|], and expects", 3)[1];
      List<String> team = List.of(first.split(", "));
      List<String> computing = team.subList(isBank(site) ? 1 : 0, team.size());
      assertEquals(workers(site).subList(0, isBank(site) ? RANKS + 1 : RANKS), computing);
      for (String range : isBank(site) ? computing : List.<String>of()) {
        assertFalse(scene.log(range).contains("reads the whole ledger"), scene.log(range));
      }
      assertEquals(isBank(site) ? site + "-1" : "hub-2", team.getFirst());
      assertTrue(team.size() >= RANKS, first);
      assertTrue(scene.log(team.get(1)).contains("rank=1/" + team.size() + " stage="));
    }
  }

  @ParameterizedTest
  @MethodSource("turns")
  void aRankInTroubleIsRunAgainByASpareAndNoSiteStartsAgain(List<Integer> turn) {
    int row = turn.getFirst();
    List<Blow> blows =
        IntStream.range(0, SITES.size()).mapToObj(at -> blow(row, at, turn.getLast())).toList();
    List<Integer> logged = SITES.stream().map(site -> leadersLog(site).length()).toList();
    blows.forEach(blow -> workers(blow.site).forEach(node -> hosts.holdAtStage(node, blow.stage)));
    long round = scene.client().startRound(RoundRequest.of(Scene.K));
    Manifest published;
    try {
      Tasks.map(blows, WorkersTest::strike);
      published = scene.client().awaitRound(round, Reporter.SILENT);
    } finally {
      Tasks.map(blows, WorkersTest::heal);
    }
    for (int at = 0; at < SITES.size(); at++) {
      String story = leadersLog(SITES.get(at)).substring(logged.get(at));
      assertFalse(story.contains("ended:"), blows.get(at) + story);
      assertTrue(story.contains("again, since"), blows.get(at) + story);
    }
    assertEquals(1, published.attempts());
    assertEquals(clean.vertices(), published.vertices());
    assertEquals(amounts(clean), amounts(published));
    assertTrue(
        Tasks.await(
            PATIENCE,
            () -> SITES.stream().allMatch(site -> scene.leaderOf(site).down().isEmpty())));
  }

  private static List<BigDecimal> amounts(Manifest manifest) {
    return manifest.cuts().values().stream().map(Manifest.Cut::amount).toList();
  }

  private static Blow blow(int row, int place, int shift) {
    String site = SITES.get(place);
    Fault fault = Fault.values()[(row + place + shift) % Fault.values().length];
    int rank = (row + 2 * place + 2 * shift) % RANKS;
    if (isBank(site)) {
      // Its speaker is the one voter.
      rank = 1 + rank % 2;
    } else if (STAGES.get(row).get(place).startsWith("score")) {
      // Rank 0 ends a round alone, so there is nobody to part it from.
      rank = 0;
      fault = fault == Fault.PARTED ? Fault.KILLED : fault;
    }
    return new Blow(site, STAGES.get(row).get(place), fault, rank);
  }

  /** The team is known only once it runs, so all workers are held until then. */
  private static Blow strike(Blow blow) {
    List<String> workers = workers(blow.site);
    awaitHeld(workers, blow);
    List<String> team = scene.leaderOf(blow.site).team();
    String victim = team.get(blow.rank % team.size());
    // The first takes part in every reduction, so every stage has a message between these two.
    int first = isBank(blow.site) ? 1 : 0;
    String other = team.get(victim.equals(team.get(first)) ? first + 1 : first);
    awaitHeld(List.of(victim), blow);
    switch (blow.fault) {
      case KILLED -> cluster.kill(victim);
      case PAUSED -> cluster.pause(victim);
      case PARTED -> {
        hosts.cutFromPort(victim, scene.rpcPort(other));
        hosts.cutFromPort(other, scene.rpcPort(victim));
      }
    }
    workers.forEach(node -> hosts.holdAtStage(node, ""));
    if (blow.fault == Fault.KILLED) cluster.launch(victim);
    return blow;
  }

  private static boolean isBank(String site) {
    return !site.equals(NodeConfig.HUB);
  }

  private static void awaitHeld(List<String> anyOf, Blow blow) {
    assertTrue(
        Tasks.await(PATIENCE, () -> anyOf.stream().anyMatch(n -> hosts.isHeldAt(n, blow.stage))),
        blow + leadersLog(blow.site));
  }

  private static Blow heal(Blow blow) {
    for (String node : workers(blow.site)) {
      hosts.holdAtStage(node, "");
      hosts.cutFromPort(node, 0);
      if (blow.fault == Fault.PAUSED) cluster.resume(node);
    }
    return blow;
  }

  private static List<String> workers(String site) {
    return IntStream.rangeClosed(0, RANKS).mapToObj(n -> site + "-" + (n + 2)).toList();
  }

  private static String leadersLog(String site) {
    return scene.log(site + "-1");
  }
}
