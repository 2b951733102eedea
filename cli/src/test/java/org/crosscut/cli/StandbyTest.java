package org.crosscut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.awaitRefusal;
import static org.crosscut.cli.Commands.awaitSuccess;
import static org.crosscut.cli.Commands.refuse;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.lab.faults.nemesis.Testbed;
import org.crosscut.lab.generate.DatasetFiles;
import org.crosscut.lab.generate.Payments;
import org.crosscut.protocol.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The runbook's steps for a standby hub, on real processes. */
class StandbyTest {
  private static final int K = 4;
  private static final String QUICK = "-XX:TieredStopAtLevel=1";
  private static final List<String> BANKS = List.of("bank0", "bank1");

  @TempDir Path scratch;

  @Test
  void roundsGoOnThroughALostHubASplitAndItsReturn() throws IOException {
    Path input = scratch.resolve("transfers");
    DatasetFiles.write(new Payments(2_000, 30_000, K, 1).banks(2).rings(4).build(), input, true);
    try (Testbed bed = Testbed.at(scratch, QUICK)) {
      LocalCluster cluster = bed.cluster();
      ClusterSpec spec = ClusterSpec.of(BANKS, 1).forSmallGraphs();
      cluster.up(spec, Reporter.SILENT);
      Path dir = cluster.folder().path();
      succeed("ingest", dir, input);
      succeed("round", dir, "--k", K);
      refuse("has no standby", "promote", dir);
      succeed("down", dir);
      cluster.up(spec.withStandby(), Reporter.SILENT);
      assertContains(
          awaitSuccess("status", dir, "--check"), "hub publishes, and standby stands by");
      Manifest before = round(cluster, 2);
      assertTrue(before.bytes().sentBy().getOrDefault("standby", 0L) > 0);
      assertEquals(before.requestedAt(), cluster.client().manifest("standby", 2).requestedAt());
      Set<String> rings = ringIds(dir, "before");
      List<Long> pids = pids(cluster);

      cluster.kill("hub-1");
      Folders.delete(cluster.data("hub-1"));
      post(cluster, "while the hub is lost");
      assertContains(succeed("promote", dir), "standby publishes");
      assertContains(succeed("promote", dir), "standby publishes");
      refuse("not healthy", "status", dir, "--check");
      // The banks take 30 s to believe a site whose log is new, and this round does not wait for
      // that.
      cluster.launch("hub-1");
      Manifest after = round(cluster, 4);
      assertEquals(before.cutOf("bank0").transfers() + 1, after.cutOf("bank0").transfers());
      assertEquals(before.cutOf("bank1").transfers(), after.cutOf("bank1").transfers());
      assertEquals(rings, ringIds(dir, "after"));
      assertFalse(cluster.client().manifest("bank0", 4).stale());
      assertContains(
          awaitSuccess("status", dir, "--check"), "standby publishes, and hub stands by");
      assertContains(askForRound(cluster, "hub").detail(), "this hub stands by");
      promoteWhileEachHubReachesOneBank(bed);

      long last = cluster.client().round(RoundRequest.of(K), Reporter.SILENT).id();
      assertEquals("hub", cluster.client().hub().site());
      assertEquals(
          after.cutOf("bank0").transfers(),
          cluster.client().manifest("bank0", last).cutOf("bank0").transfers());
      assertEquals(rings, ringIds(dir, "back"));
      assertEquals(pids, pids(cluster));
    }
  }

  private static void promoteWhileEachHubReachesOneBank(Testbed bed) {
    LocalCluster cluster = bed.cluster();
    bed.splitHubs(true);
    long lost = askForRound(cluster, "standby").orFail().json().path("id").asLong();
    cluster.client().site("hub").send(Request.postJson("/v1/promote", Map.of())).orFail();
    assertTrue(
        Tasks.await(Duration.ofSeconds(30), () -> askForRound(cluster, "standby").status() == 503));
    assertEquals(503, askForRound(cluster, "hub").status());
    bed.splitHubs(false);

    assertContains(succeed("promote", cluster.folder().path(), "hub"), "hub publishes");
    Reply fate = cluster.client().site("hub").send(Request.get("/v1/rounds/" + lost));
    assertEquals("refused", fate.json().path("state").asString());
  }

  /** The hub is never told of the standby, and the bank's data is lost together with it. */
  @Test
  void separateSitesGainAStandbyThatTakesOverByItselfAndKeepsTheWatermarks() throws IOException {
    try (SeparateSites sites = new SeparateSites(scratch)) {
      Path list =
          Files.write(scratch.resolve("hosts.txt"), List.of("north localhost", "hub localhost"));
      Path north = sites.folder("north");
      Path standby = sites.folder("standby");
      for (String site : List.of("north", "hub")) {
        succeed("hosts", sites.folder(site), list, "--site", site, "--port", sites.firstPort());
      }
      succeed("trust", north, sites.certificate("hub"));
      succeed("trust", sites.folder("hub"), sites.certificate("north"));
      sites.start("hub-1", QUICK);

      Files.writeString(list, "standby localhost\n", StandardOpenOption.APPEND);
      succeed(
          "hosts",
          standby,
          list,
          "--site",
          "standby",
          "--port",
          sites.firstPort(),
          "--takeover-after",
          "5s");
      succeed("trust", standby, sites.certificate("north"), sites.certificate("hub"));
      succeed("hosts", north, list, "--port", sites.firstPort());
      assertContains(succeed("trust", north, sites.certificate("standby")), "are complete");
      sites.start("north-1", QUICK);
      sites.start("standby-1", QUICK);
      awaitSuccess("status", standby, "--check");
      succeed(
          "ingest",
          north,
          Files.writeString(
              scratch.resolve("north.csv"),
              "from_account,to_account,amount\n1,2,9\n2,3,1\n3,4,9\n4,1,1\n"));
      succeed("round", sites.folder("hub"), "--k", 2);
      succeed(
          "ingest",
          north,
          Files.writeString(
              scratch.resolve("north.csv"), "from_account,to_account,amount\n5,6,7\n"));
      long saved = System.currentTimeMillis();
      File marks = sites.config("standby-1").resolveSibling("data/watermarks").toFile();
      assertTrue(Tasks.await(Duration.ofSeconds(30), () -> marks.lastModified() > saved + 1000));

      sites.process("hub-1").destroyForcibly();
      sites.process("north-1").destroyForcibly().onExit().join();
      Folders.delete(sites.config("north-1").resolveSibling("data"));
      sites.start("north-1", QUICK);

      awaitRefusal("north: its data is", "round", standby, "--k", 2);
      assertContains(awaitTrouble(north), "this bank cannot reach hub");
    }
  }

  private static String awaitTrouble(Path folder) {
    Tasks.await(
        Duration.ofSeconds(30), () -> succeed("status", folder).contains("cannot reach hub"));
    return succeed("status", folder);
  }

  private static Manifest round(LocalCluster cluster, long id) {
    assertContains(succeed("round", cluster.folder().path(), "--k", K), "clustering " + id);
    return cluster.client().manifest(cluster.client().hub().site(), id);
  }

  private static Reply askForRound(LocalCluster cluster, String hub) {
    return cluster
        .client()
        .site(hub)
        .send(Request.postJson("/v1/rounds", RoundRequest.of(K)), Duration.ZERO);
  }

  private static void post(LocalCluster cluster, String key) {
    byte[] batch =
        "from_bank,from_account,to_bank,to_account,amount\nbank0,p,bank0,q,5\n".getBytes(UTF_8);
    cluster.client().site("bank0").send(Request.transfers(key, batch)).orFail();
  }

  private Set<String> ringIds(Path dir, String name) throws IOException {
    succeed("export", dir, "--out", scratch.resolve(name));
    List<String> rows = Files.readAllLines(scratch.resolve(name).resolve("candidates.csv"));
    int column = List.of(rows.getFirst().split(",", -1)).indexOf("id");
    Set<String> ids =
        rows.stream().skip(1).map(row -> row.split(",", -1)[column]).collect(Collectors.toSet());
    assertFalse(ids.isEmpty());
    return ids;
  }

  private static List<Long> pids(LocalCluster cluster) {
    return BANKS.stream().map(bank -> cluster.process(bank + "-1").orElseThrow().pid()).toList();
  }
}
