package org.crosscut.cli;

import static org.crosscut.cli.BanksOwnTools.P256;
import static org.crosscut.cli.BanksOwnTools.P384;
import static org.crosscut.cli.BanksOwnTools.RSA;
import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.awaitRefusal;
import static org.crosscut.cli.Commands.awaitSuccess;
import static org.crosscut.cli.Commands.refuse;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.base.Levels;
import org.crosscut.base.Release;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Request;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Sites that share nothing but certificates, from their first command on, in order. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OwnSiteTest {
  private static final List<String> SITES = List.of("north", "south", "east", "hub");
  private static final List<String> NODES =
      List.of("north-1", "north-2", "north-3", "south-1", "east-1", "hub-1");
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Instant NEXT_YEAR = Instant.now().plus(Duration.ofDays(365));

  private Path scratch;
  private SeparateSites sites;
  private BanksOwnTools southsTools;

  @BeforeAll
  void eachSiteMakesItsOwnFolder(@TempDir Path folder) throws IOException, InterruptedException {
    scratch = folder;
    sites = new SeparateSites(scratch);
    Path list = scratch.resolve("hosts.txt");
    Files.write(list, NODES.stream().map(node -> node.replaceAll("-.", " localhost")).toList());
    refuse("no site west", "hosts", scratch.resolve("west"), list, "--site", "west");
    for (String site : SITES) {
      succeed("hosts", sites.folder(site), list, "--site", site, "--port", sites.firstPort());
    }
    southsTools = useOwnTools("south", RSA, "sha256", RSA);
    useOwnTools("east", P256, "sha384", P256);
    useOwnTools("hub", P384, "sha384", P384);
  }

  @AfterAll
  void stopAll() throws IOException {
    sites.close();
  }

  @Test
  @Order(1)
  void aSiteHoldsOnlyItsOwnSecretsAndNeedsOnlyTheOthersCertificates() throws IOException {
    Path north = sites.folder("north");
    try (Stream<Path> files =
        Files.walk(north).filter(Files::isRegularFile).map(north::relativize)) {
      assertEquals(
          List.of(Path.of(".lock"), Path.of("cluster.json")),
          files.filter(file -> !file.toString().contains("north")).sorted().toList());
    }
    refuse("no token for hub", "round", north, "--k", 2);
    refuse("'crosscut trust'", "node", "--config", sites.config("north-1"));
    refuse(
        "not the certificate of an authority",
        "trust",
        north,
        sites.keys("south-1").resolve("node.pem"));
    assertContains(
        succeed("trust", north, sites.certificate("hub")), "certificates of south, east");
    Path twin = Files.copy(sites.certificate("south"), scratch.resolve("east.pem"));
    refuse("the same authority", "trust", north, sites.certificate("south"), twin);

    for (String site : SITES) {
      Stream<Object> command = Stream.of("trust", sites.folder(site));
      Stream<Path> others = SITES.stream().filter(s -> !s.equals(site)).map(sites::certificate);
      assertContains(succeed(Stream.concat(command, others).toArray()), "are complete");
    }
  }

  @Test
  @Order(2)
  void aNodeRefusesToStartOnAWrongKeyOrAShortSecret() throws IOException {
    for (String other : List.of("north-2", "south-1", "hub-1")) {
      byte[] key = Files.readAllBytes(sites.keys(other).resolve("node.key"));
      refuseStartWith("node.key", key, "node.key is not the key of");
    }
    refuseStartWith("bank.secret", new byte[31], "bank.secret is too short");
    ByteArrayOutputStream reordered = new ByteArrayOutputStream();
    for (String site : List.of("south", "north", "east", "hub")) {
      Files.copy(sites.certificate(site), reordered);
    }
    refuseStartWith("consortium.pem", reordered.toByteArray(), "as number 2 of 4, but north is");
  }

  @Test
  @Order(3)
  void aVoterWithAnotherSecretStops() throws IOException, InterruptedException {
    Path file = sites.keys("north-3").resolve("bank.secret");
    byte[] right = Files.readAllBytes(file);
    String wrong = "a secret of its own, and long enough";
    Files.writeString(file, wrong);
    for (String node : NODES) {
      sites.start(node);
    }

    assertEquals(1, sites.process("north-3").waitFor());

    assertContains(sites.output("north-3"), "differs from that of north-1 and north-2");
    assertFalse(sites.output("north-3").contains(wrong));
    Files.write(file, right);
    sites.start("north-3");
  }

  @Test
  @Order(4)
  void eachBankSeesItsOwnSideAndAllKindsOfAuthorityPublishARound() throws IOException {
    SITES.forEach(this::awaitHealthy);
    String status = succeed("status", sites.folder("north"));
    assertContains(status, "3 of 3 nodes");
    assertFalse(status.contains("south"), status);
    Path file =
        Files.writeString(
            scratch.resolve("north.csv"),
            "from_account,to_account,amount\n1,2,9\n2,3,1\n3,4,9\n4,1,1\n");
    succeed("ingest", sites.folder("north"), file);

    succeed("round", sites.folder("hub"), "--k", 2);

    succeed("export", sites.folder("north"), "--out", scratch.resolve("out"));
    assertEquals(5, Files.readAllLines(scratch.resolve("out/labels.csv")).size());
  }

  @Test
  @Order(5)
  void aWorkerOnANewHostJoinsAndItsCertificateIsWatchedAndRenewed() throws IOException {
    Path north = sites.folder("north");
    refuse("only south's authority", "add-workers", north, "south", "localhost");
    assertContains(succeed("add-workers", north, "north", "localhost"), "north-4");
    assertFalse(Files.exists(sites.keys("north-4").resolve("bank.secret")));
    refuse("not healthy", "status", north, "--check");

    sites.start("north-4");

    assertContains(awaitHealthy("north"), "4 of 4 nodes");
    for (String node : List.of("north-4", "north-1")) {
      String until = succeed("renew", north, node).replaceAll("(?s).*until (.*)\\..*", "$1");
      assertTrue(Tasks.await(PATIENCE, () -> reportsExpiry(node, Instant.parse(until))), node);
    }
    assertContains(
        Commands.notesOf("renew", north, "north-2"), "node.key, node.pem and ca.pem from");
    awaitHealthy("north");

    refuse("still running", "retire", north, "north-4");
    assertContains(succeed("add-workers", north, "north", "localhost"), "north-5");
    succeed("retire", north, "north-5");
    assertContains(succeed("add-workers", north, "north", "localhost"), "north-6");
    succeed("retire", north, "north-6");
    assertContains(awaitHealthy("north"), "4 of 4 nodes");
  }

  @Test
  @Order(6)
  void anExpiredCertificateIsNamedAtBothEndsAndRenewedWithoutARestart() throws Exception {
    Instant end = Instant.now().plusSeconds(6).truncatedTo(ChronoUnit.SECONDS);
    Process south = sites.process("south-1");
    southsTools.issue("south-1", P256, end, sites.keys("south-1"));
    awaitRefusal("its certificate has expired", "status", sites.folder("south"), "--check");

    sites.start("hub-1");

    String cause = "the certificate of south-1 at south expired at " + end;
    awaitRefusal(cause, "status", sites.folder("hub"), "--check");
    refuse("node.pem expired at " + end, "node", "--config", sites.config("south-1"));
    southsTools.copy("ca.key", sites.folder("south").resolve("authorities/south/ca.key"));
    succeed("renew", sites.folder("south"), "south-1");
    awaitHealthy("south");
    assertTrue(south.isAlive());
  }

  @Test
  @Order(7)
  void aReleaseThatIsTooFarIsNamedAtBothEnds() throws IOException {
    Path other = scratch.resolve("other");
    Path base = Files.createDirectories(other.resolve("org/crosscut/base"));
    Files.writeString(base.resolve("version.txt"), "9.9.9");
    int beyond = Levels.OFFERED.newest() + 1;
    Files.writeString(base.resolve("levels.txt"), beyond + "-" + (beyond + 1));

    sites.start("east-1", "-Xbootclasspath/a:" + other);

    awaitRefusal("east runs Crosscut 9.9.9", "status", sites.folder("hub"), "--check");
    awaitRefusal("hub runs Crosscut " + Release.VERSION, "status", sites.folder("east"), "--check");
    awaitRefusal("cannot reach east", "status", sites.folder("hub"), "--check");
    refuse("east runs Crosscut 9.9.9", "round", sites.folder("hub"), "--k", 2);
  }

  private BanksOwnTools useOwnTools(String site, String key, String digest, String nodeKey)
      throws IOException, InterruptedException {
    BanksOwnTools tools = BanksOwnTools.make(scratch.resolve(site + "-tools"), key, digest);
    tools.issue(site + "-1", nodeKey, NEXT_YEAR, sites.keys(site + "-1"));
    succeed("trust", sites.folder(site), tools.copy("ca.pem", scratch.resolve(site + ".pem")));
    Files.delete(scratch.resolve(site + ".pem"));
    return tools;
  }

  private void refuseStartWith(String name, byte[] content, String cause) throws IOException {
    Path file = sites.keys("north-1").resolve(name);
    byte[] right = Files.readAllBytes(file);
    Files.write(file, content);
    refuse(cause, "node", "--config", sites.config("north-1"));
    Files.write(file, right);
  }

  private String awaitHealthy(String site) {
    return awaitSuccess("status", sites.folder(site), "--check");
  }

  private boolean reportsExpiry(String node, Instant end) {
    String sample = "crosscut_certificate_expiry_timestamp_seconds{holder=\"" + node + "\"} ";
    try (ClusterClient north = ClusterClient.open(sites.folder("north"))) {
      return north
          .site("north")
          .send(Request.get("/metrics"))
          .text()
          .lines()
          .filter(line -> line.startsWith(sample))
          .anyMatch(line -> Double.parseDouble(line.replace(sample, "")) == end.getEpochSecond());
    }
  }
}
