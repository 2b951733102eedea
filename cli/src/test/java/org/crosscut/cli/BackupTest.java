package org.crosscut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.awaitRefusal;
import static org.crosscut.cli.Commands.refuse;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.files.Disk;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.TemporaryCluster;
import org.crosscut.protocol.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
  private static final String QUICK = "-XX:TieredStopAtLevel=1";

  @TempDir Path scratch;

  @Test
  void aBankThatLosesAllDisksFollowsTheRunbook() throws IOException {
    try (TemporaryCluster temporary = new TemporaryCluster(QUICK)) {
      LocalCluster cluster = temporary.cluster();
      ClusterSpec three = ClusterSpec.of(List.of("north"), 3).forSmallGraphs();
      cluster.up(three.withSizes(three.bank(), new ClusterSpec.Size(1, 0)), Reporter.SILENT);
      Path dir = cluster.folder().path();
      Path backup = scratch.resolve("monday");
      Map<String, Path> words = Map.of("DIR", dir, "monday/", backup);
      Runbook backingUp = new Runbook("Backing up", words);
      Runbook restoring = new Runbook("Restoring a bank", words);
      SteadyLoad load = new SteadyLoad(dir, "north");
      int before;
      int after;
      try (load) {
        succeed("round", dir, "--k", 2);
        before = load.acknowledged();
        succeed(backingUp.next("backup"));
        after = load.acknowledged();
        assertContains(succeed(backingUp.next("restore")), "is sound");
        assertTrue(Tasks.await(Duration.ofMinutes(1), () -> load.acknowledged() > after + 5));
      }
      backingUp.assertDone();
      SiteClient north = cluster.client().site("north");
      Request labels = Request.get("/v1/clusterings/1/labels");
      String served = north.send(labels).orFail().text();
      assertEquals(
          "rwx------", PosixFilePermissions.toString(Files.getPosixFilePermissions(backup)));
      refuse("exists", "backup", dir, "north", "--out", backup);
      refuse("is not empty", "restore", backup, dir);
      refuse("a backup of north", "restore", backup, "--config", cluster.folder().config("hub-1"));

      cluster.kill(north.nodes().toArray(String[]::new));
      for (String node : north.nodes()) Folders.delete(cluster.data(node));
      refuseEachDamage(backup, dir, cluster.data("north-1"));
      succeed(restoring.next("restore"));
      succeed(restoring.next("overrule"));
      succeed(restoring.next("up"));

      awaitRefusal("accept-loss", "status", dir, "--check");
      awaitRefusal("north refuses every round", "status", dir, "--check");
      assertEquals(served, north.send(labels).orFail().text());
      List<Integer> kept =
          IntStream.range(0, load.acknowledged())
              .filter(n -> isReplay(north.send(load.batch(n)).orFail()))
              .boxed()
              .toList();
      assertEquals(kept.size() - 1, kept.getLast());
      assertTrue(before <= kept.size() && kept.size() <= after + 1, kept.size() + " were kept");
      succeed(restoring.next("accept-loss"));
      restoring.assertDone();
      Manifest whole = cluster.client().round(RoundRequest.of(2), Reporter.SILENT);
      assertEquals(load.acknowledged(), whole.cutOf("north").transfers());
      assertEquals(List.of(), cluster.client().hub().status("hub-1").orElseThrow().troubles());
    }
  }

  @Test
  void aRestoredBankIsInDoubtThoughNoHubSawItsLossAndNobodyOverruledIt() throws IOException {
    try (TemporaryCluster temporary = new TemporaryCluster(QUICK)) {
      LocalCluster cluster = temporary.cluster();
      cluster.up(ClusterSpec.of(List.of("north"), 1).forSmallGraphs(), Reporter.SILENT);
      Path dir = cluster.folder().path();
      SteadyLoad load = new SteadyLoad(dir, "north");
      load.close();
      succeed("round", dir, "--k", 2);
      List<String> nodes = List.of("hub-1", "north-1");
      for (String node : nodes) {
        succeed(
            "backup", "--config", cluster.folder().config(node), "--out", scratch.resolve(node));
      }
      cluster.client().site("north").send(load.batch(load.acknowledged())).orFail();
      File data = cluster.data("north-1").toFile();
      assertTrue(
          Tasks.await(
              Duration.ofMinutes(1), () -> !Arrays.toString(data.list()).contains("backup")));

      cluster.kill("hub-1", "north-1");
      for (String node : nodes) {
        Folders.delete(cluster.data(node));
        succeed("restore", scratch.resolve(node), "--config", cluster.folder().config(node));
      }
      succeed("up", dir);

      awaitRefusal("north: its data is a copy", "round", dir, "--k", 2);
      Reply first = cluster.client().hub().send(Request.get("/v1/rounds/1"));
      assertNotEquals("unknown", first.orFail().json().path("requested_by").asString());
    }
  }

  @Test
  void aBankFromBeforeAnAdmissionTakesNoNewcomerForAnOutsider() throws IOException {
    try (TemporaryCluster temporary = new TemporaryCluster(QUICK)) {
      LocalCluster cluster = temporary.cluster();
      Path dir = admitAndLoseTheDisk(cluster);
      succeed("restore", scratch.resolve("old"), dir);
      assertWaitsForTheHub(cluster, dir);
    }
  }

  @Test
  void norDoesOneOnEmptyDisks() throws IOException {
    try (TemporaryCluster temporary = new TemporaryCluster(QUICK)) {
      LocalCluster cluster = temporary.cluster();
      assertWaitsForTheHub(cluster, admitAndLoseTheDisk(cluster));
    }
  }

  private static void assertWaitsForTheHub(LocalCluster cluster, Path dir) throws IOException {
    succeed("start", dir, "north-1");
    SiteClient north = cluster.client().site("north");
    Reply early = north.ask("north-1", paymentToNewcomer());
    assertEquals(503, early.status(), early.text());
    assertContains(early.text(), "which banks are members");
    Reply none = north.send(Request.get("/v1/clusterings/latest"));
    assertEquals(404, none.status(), none.text());
    assertEquals(List.of("true"), none.headers().allValues("Crosscut-Stale"));
    succeed("start", dir, "hub-1");
    assertEquals(1, north.send(paymentToNewcomer()).orFail().json().path("owned").asInt());
  }

  /** The backup is from before the admission, and the hub stays down. */
  private Path admitAndLoseTheDisk(LocalCluster cluster) throws IOException {
    cluster.up(ClusterSpec.of(List.of("north"), 1).forSmallGraphs(), Reporter.SILENT);
    Path dir = cluster.folder().path();
    succeed("backup", dir, "north", "--out", scratch.resolve("old"));
    succeed("admit", dir, "south");
    cluster.kill("hub-1", "north-1");
    Folders.delete(cluster.data("north-1"));
    return dir;
  }

  private static Request paymentToNewcomer() {
    String csv = "from_bank,from_account,to_bank,to_account,amount\nnorth,1,south,2,5\n";
    return Request.transfers("k", csv.getBytes(UTF_8)).withHeader("Outsiders", "true");
  }

  private static boolean isReplay(Reply reply) {
    return Boolean.parseBoolean(reply.headers().firstValue("Idempotent-Replayed").orElse(""));
  }

  private static void refuseEachDamage(Path backup, Path dir, Path data) throws IOException {
    try (Stream<Path> all = Files.walk(backup)) {
      for (Path file :
          all.filter(path -> path.toFile().isFile() && path.toFile().length() > 0).toList()) {
        byte[] sound = Files.readAllBytes(file);
        byte[] flipped = sound.clone();
        flipped[0] ^= 1;
        for (byte[] bad : List.of(flipped, Arrays.copyOf(sound, sound.length / 2))) {
          Files.write(file, bad);
          refuse("is damaged", "restore", backup, "--check");
          refuse("is damaged", "restore", backup, dir);
        }
        Files.delete(file);
        refuse(String.valueOf(file.getFileName()), "restore", backup, dir);
        Files.write(file, sound);
        assertEquals(List.of(), Disk.list(data));
      }
    }
  }
}
