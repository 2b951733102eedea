package org.crosscut.cli;

import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.refuse;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosscut.client.Folders;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.LocalCluster.Lifetime;
import org.crosscut.lab.generate.DatasetFiles;
import org.crosscut.lab.generate.Payments;
import org.crosscut.net.tls.Revoked;
import org.crosscut.protocol.Manifest;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** One cluster's life, in order, with real processes: starting one for each step costs minutes. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ThreeNodesASiteTest {
  private static final List<String> BANKS = List.of("bank0", "bank1");
  private static final String RECEIVER = "only-receives";
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int K = 10;

  @TempDir static Path scratch;

  @BeforeAll
  static void makeInputAndCluster() throws IOException {
    DatasetFiles.write(new Payments(3_000, 45_000, K, 2).banks(2).build(), input(), true);
    String payer =
        Files.readAllLines(input().resolve("bank0.csv")).stream()
            .filter(row -> row.startsWith("bank0,"))
            .findFirst()
            .orElseThrow()
            .split(",")[1];
    for (String bank : BANKS) {
      String row = "bank0," + payer + ",bank1," + RECEIVER + ",12.5\n";
      Files.writeString(input().resolve(bank + ".csv"), row, StandardOpenOption.APPEND);
    }
    succeed("up", folder(), "--banks", String.join(",", BANKS), "--wan", "--audit", "--small");
  }

  @AfterAll
  static void killWhateverIsLeft() {
    LocalCluster.at(folder(), Lifetime.OWNED).close();
  }

  @Test
  @Order(1)
  void aBadRowAnywhereSendsNothing() throws IOException {
    assertEquals(
        PosixFilePermissions.fromString("rw-------"),
        Files.getPosixFilePermissions(folder().resolve("cluster.json")));
    refuse("no clustering", "export", folder(), "--out", scratch.resolve("early"));
    Path bad = copyRows("bad", true);
    Files.writeString(
        bad.resolve("bank1.csv"), "bank1,x,bank1,y,oops\n", StandardOpenOption.APPEND);

    refuse("not a number", "ingest", folder(), bad);

    assertEquals(
        2,
        succeed("reconcile", folder())
            .lines()
            .filter(l -> l.matches(".* 0 +0 +0 +0 +agree"))
            .count());
  }

  @Test
  @Order(2)
  void mirrorsChangeNoVertexAndNoWeight() throws IOException {
    succeed("ingest", folder(), copyRows("owned", true));
    refuse("do not reconcile", "reconcile", folder(), "--check");
    Path without = roundAndVerify("without-mirrors");

    // One bank's file alone goes only to that bank.
    Path mirrors = copyRows("mirrors", false);
    BANKS.forEach(bank -> succeed("ingest", folder(), mirrors.resolve(bank + ".csv")));
    succeed("reconcile", folder(), "--check");
    Path with = roundAndVerify("with-mirrors");

    assertTrue(vertices(without).contains("bank1," + RECEIVER));
    assertEquals(vertices(without), vertices(with));
    for (String bank : BANKS) {
      assertEquals(cut(without, bank).amount(), cut(with, bank).amount());
      assertNotEquals(cut(without, bank).position(), cut(with, bank).position());
    }
  }

  @Test
  @Order(3)
  void theRingRanksFirstAndEachBankNamesOnlyItsOwnMembers() {
    String latest = "/v1/clusterings/latest";
    try (ClusterClient cluster = ClusterClient.open(folder())) {
      JsonNode first = read(cluster.hub(), latest + "/candidates/1");
      assertContains(first.path("reason").asString(), "accounts at 2 banks keep");
      for (String name : BANKS) {
        SiteClient bank = cluster.site(name);
        JsonNode page = read(bank, latest + "/candidates?limit=1");
        assertEquals(first.path("volume"), page.at("/candidates/0/volume"));
        JsonNode members = read(bank, latest + "/candidates/1/members").path("accounts");
        assertEquals(first.at("/accounts_by_bank/" + name).asInt(), members.size());
        JsonNode account = read(bank, latest + "/accounts/" + members.get(0).asString());
        assertEquals(1, account.path("candidate").asInt());
      }
      assertEquals(404, cluster.hub().send(Request.get(latest + "/candidates/1/members")).status());
      assertEquals(404, cluster.hub().send(Request.get(latest + "/candidates/0")).status());
      assertEquals(400, cluster.hub().send(Request.get(latest + "/candidates/x")).status());

      JsonNode row = read(cluster.hub(), latest + "/clusters?offset=3&limit=1").at("/clusters/0");
      assertEquals("steady [3]", row.path("change").asString() + " " + row.path("from"));
    }
  }

  @Test
  @Order(3)
  void aBankCutOffMakesReadsStaleAndRoundsRefusedUntilHealed() {
    try (ClusterClient cluster = ClusterClient.open(folder())) {
      long id = cluster.latestId();
      succeed("link", folder(), "bank1", "--cut");
      for (String site : List.of("bank0", "bank1", "hub")) {
        assertTrue(Tasks.await(PATIENCE, () -> latest(cluster.site(site)).stale()), site);
        assertEquals(id, latest(cluster.site(site)).id());
      }
      refuse("bank1", "round", folder(), "--k", K);
      refuse("not healthy", "status", folder(), "--check");

      succeed("link", folder(), "bank1", "--heal");
      succeed("round", folder(), "--k", K);
      assertTrue(latest(cluster.site("bank1")).id() > id);
      assertTrue(Tasks.await(PATIENCE, () -> !latest(cluster.site("bank1")).stale()));
    }
  }

  @Test
  @Order(4)
  void commandsFailOverAndALostDiskIsReplaced() {
    try (LocalCluster cluster = LocalCluster.at(folder(), Lifetime.DETACHED)) {
      cluster.kill("bank0-1");
      assertContains(succeed("ingest", folder(), scratch.resolve("owned")), "already saved");
      assertContains(succeed("status", folder()), "stopped");
      refuse("bank0-1 is not ready", "replace", folder(), "bank0-2");

      succeed("start", folder(), "bank0-1");
      cluster.awaitHealthy(PATIENCE);
      succeed("replace", folder(), "bank0-2");
      cluster.awaitHealthy(PATIENCE);
    }
  }

  @Test
  @Order(5)
  void aRotatedTokenStopsWorkingWithoutARestart() {
    try (ClusterClient before = ClusterClient.open(folder());
        SiteClient hub = new SiteClient(folder(), "hub", before.file().site("hub"))) {
      SiteClient following = before.hub();
      succeed("rotate-token", folder(), "hub", "--grace", 0);
      assertTrue(Tasks.await(PATIENCE, () -> hub.send(Request.get("/v1/status")).status() == 401));
      assertEquals(200, following.send(Request.get("/v1/status")).status());
      succeed("status", folder());
    }
  }

  @Test
  @Order(5)
  void aWorkerJoinsARunningSiteAndNoOtherNodeRestarts() {
    try (LocalCluster cluster = LocalCluster.at(folder(), Lifetime.DETACHED)) {
      List<String> old = cluster.nodes();
      var before = old.stream().map(cluster::process).toList();
      refuse("Use --count", "add-workers", folder(), "bank1", "localhost");

      assertContains(succeed("add-workers", folder(), "bank1"), "bank1-4 joined");

      assertTrue(succeed("status", folder()).matches("(?s).*bank1-4 +worker +ready.*"));
      assertEquals(before, old.stream().map(cluster::process).toList());

      refuse("is a voter", "retire", folder(), "bank1-1");
      assertContains(succeed("add-workers", folder(), "bank1"), "bank1-5 joined");
      cluster.kill("bank1-5");
      refuse("not healthy", "status", folder(), "--check");
      succeed("retire", folder(), "bank1-5");
      assertFalse(succeed("status", folder(), "--check").contains("bank1-5"));
      for (String node : cluster.nodes()) {
        assertTurnsAway(cluster, node, "bank1-5");
      }
    }
  }

  @Test
  @Order(5)
  void auditAloneCapturesNoTraffic() {
    try (LocalCluster cluster = LocalCluster.at(folder(), Lifetime.DETACHED)) {
      for (String node : cluster.nodes()) {
        assertFalse(Files.exists(cluster.data(node).resolve("link.capture")), node);
      }
    }
  }

  @Test
  @Order(6)
  void theSameFolderStartsTheSameClusterAgain() throws IOException {
    succeed("export", folder(), "--out", scratch.resolve("before"));
    refuse("'crosscut down' first", "up", folder(), "--no-wan");
    succeed("down", folder());
    try (LocalCluster cluster = LocalCluster.at(folder(), Lifetime.DETACHED)) {
      assertFalse(cluster.nodes().stream().anyMatch(cluster::isRunning));
    }
    refuse("'admit' and 'leave'", "up", folder(), "--banks", "bank0");

    succeed("up", folder());
    assertContains(succeed("status", folder(), "--check"), "10 of 10 nodes");

    succeed("export", folder(), "--out", scratch.resolve("after"));
    for (String file : List.of("labels.csv", "clusters.csv")) {
      assertEquals(
          -1, Files.mismatch(scratch.resolve("before/" + file), scratch.resolve("after/" + file)));
    }
    assertContains(succeed("ingest", folder(), scratch.resolve("owned")), "already saved");
    roundAndVerify("restarted");
  }

  private static Path folder() {
    return scratch.resolve("cluster");
  }

  private static Path input() {
    return scratch.resolve("transfers");
  }

  /** A folder with only the rows that each bank owns, or only its mirrors. */
  private static Path copyRows(String name, boolean owned) throws IOException {
    Path copy = Files.createDirectory(scratch.resolve(name));
    for (String bank : BANKS) {
      Predicate<String> keep = row -> row.startsWith("from_bank") || row.startsWith(bank) == owned;
      List<String> rows = Files.readAllLines(input().resolve(bank + ".csv"));
      Files.write(copy.resolve(bank + ".csv"), rows.stream().filter(keep).toList());
    }
    return copy;
  }

  /** Verification rebuilds the graph from the whole input, so it checks every weight's effect. */
  private static Path roundAndVerify(String name) {
    Path out = scratch.resolve(name);
    succeed("round", folder(), "--k", K);
    succeed("export", folder(), "--out", out, "--audit");
    assertContains(succeed("verify", input(), out), "ok      epsilon");
    return out;
  }

  private static List<String> vertices(Path out) throws IOException {
    return Files.readAllLines(out.resolve("labels.csv")).stream()
        .map(row -> row.substring(0, row.lastIndexOf(',')))
        .sorted()
        .toList();
  }

  private static Manifest.Cut cut(Path out, String bank) {
    return Objects.requireNonNull(
        Folders.readJson(out.resolve("clustering.json"), Manifest.class).cuts().get(bank));
  }

  private static JsonNode read(SiteClient site, String path) {
    return site.send(Request.get(path)).orFail().json();
  }

  private static Manifest latest(SiteClient site) {
    return site.send(Request.get("/v1/clusterings/latest")).orFail().as(Manifest.class);
  }

  private static void assertTurnsAway(LocalCluster cluster, String node, String retired) {
    Path heard = cluster.data(node).resolve("revoked");
    assertTrue(Tasks.await(Duration.ofSeconds(30), () -> Files.exists(heard)), node);
    assertEquals(
        List.of(retired),
        Stream.of(Folders.readJson(heard, Revoked[].class)).map(Revoked::node).toList());
  }
}
