package org.crosscut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.awaitSuccess;
import static org.crosscut.cli.Commands.refuse;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosscut.base.files.Disk;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.TemporaryCluster;
import org.crosscut.lab.generate.DatasetFiles;
import org.crosscut.lab.generate.Payments;
import org.crosscut.net.tls.KeyFolders;
import org.crosscut.protocol.Manifest;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.http.NodeStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class ChangingVotersTest {
  private static final int K = 4;
  private static final String QUICK = "-XX:TieredStopAtLevel=1";
  private static final String HEADER = "from_bank,from_account,to_bank,to_account,amount\n";

  @TempDir Path scratch;

  @Test
  void everyVoterOfALocalClusterIsReplacedUnderIngestAndRounds() throws IOException {
    Path input = scratch.resolve("input");
    DatasetFiles.write(new Payments(3_000, 45_000, K, 1).banks(2).build(), input, true);
    try (LocalCluster cluster =
        LocalCluster.at(scratch.resolve("cluster"), LocalCluster.Lifetime.OWNED, QUICK)) {
      cluster.up(ClusterSpec.of(List.of("bank0", "bank1"), 1).forSmallGraphs(), Reporter.SILENT);
      Path dir = cluster.folder().path();
      succeed("ingest", dir, input);
      assertEquals(List.of("bank1-2"), cluster.addWorkers("bank1", 1, Reporter.SILENT));
      Manifest first = cluster.client().round(RoundRequest.of(K), Reporter.SILENT);
      Request labels = Request.get("/v1/clusterings/1/labels");
      String labelled = cluster.client().site("bank1").send(labels).orFail().text();
      refuse("only voter", "remove-voter", dir, "bank1-1");
      refuse("is a worker", "remove-voter", dir, "bank1-2");
      refuse("has no hosts", "add-voter", dir, "bank1", "localhost");

      // This client never sees a later cluster.json.
      Path laptop = Files.createDirectory(scratch.resolve("laptop"));
      Files.copy(dir.resolve(ClusterFile.NAME), laptop.resolve(ClusterFile.NAME));
      AtomicBoolean feeding = new AtomicBoolean(true);
      CompletableFuture<Integer> batches =
          CompletableFuture.supplyAsync(() -> feed(laptop, feeding), Thread::startVirtualThread);
      try {
        assertContains(succeed("add-voter", dir, "bank1"), "bank1-3 is a voter");
        duringARound(cluster, () -> succeed("add-voter", dir, "bank1"));
        assertEquals(Optional.of("bank1-1"), cluster.client().site("bank1").findLeader());
        duringARound(
            cluster,
            () ->
                assertContains(succeed("remove-voter", dir, "bank1-1"), "with bank1-3, bank1-4."));
        succeed("add-voter", dir, "bank1");
        succeed("move-voter", dir, "bank1-5");
        cluster.kill("bank1-3");
        succeed("remove-voter", dir, "bank1-3");
        succeed("remove-voter", dir, "bank1-4");
        succeed("add-voter", dir, "hub");
        duringARound(cluster, () -> succeed("remove-voter", dir, "hub-1"));
      } finally {
        feeding.set(false);
      }
      long transfers = first.cutOf("bank1").transfers() + batches.join();
      assertEquals(List.of("bank0-1", "bank1-5", "bank1-2", "hub-2"), cluster.nodes());
      awaitSuccess("status", dir, "--check");

      cluster.down();
      cluster.up(cluster.spec().orElseThrow(), Reporter.SILENT);
      assertEquals(
          transfers,
          cluster.client().round(RoundRequest.of(K), Reporter.SILENT).cutOf("bank1").transfers());
      assertEquals(labelled, cluster.client().site("bank1").send(labels).orFail().text());
    }
  }

  @Test
  void aSiteFollowsTheRunbookWhileTheBankThatCallsItIsDown()
      throws IOException, InterruptedException {
    List<String> names = List.of("south", "north", "hub");
    Path list =
        Files.write(
            scratch.resolve("hosts.txt"), names.stream().map(site -> site + " localhost").toList());
    Queue<String> steps = runbookCommands();
    try (SeparateSites sites = new SeparateSites(scratch)) {
      for (String site : names)
        succeed("hosts", sites.folder(site), list, "--site", site, "--port", sites.firstPort());
      for (String site : names) {
        for (String other : names) succeed("trust", sites.folder(site), sites.certificate(other));
      }
      Process original = sites.start("north-1");
      sites.start("hub-1");
      Path north = sites.folder("north");
      try (ClusterClient client = ClusterClient.open(north)) {
        String rows = "north,1,north,2,9\nnorth,2,north,3,1\nnorth,3,south,1,9\n";
        client.site("north").send(batch("first", rows), Duration.ofMinutes(2)).orFail();
      }
      byte[] oldSettings = Files.readAllBytes(sites.config("north-1"));

      refuse("Name the new voter's HOST", "add-voter", north, "north");
      refuse("no token for south", "add-voter", north, "south", "localhost");
      assertContains(type(sites, steps.remove()), "north-2");
      refuse("north-2 is still being added", "add-voter", north, "north", "127.0.0.1");
      sites.start("north-2");
      assertContains(type(sites, steps.remove()), "north-2 is a voter");

      byte[] laterSettings = Files.readAllBytes(sites.config("north-1"));

      // With an empty disk and its first settings, all that it has says that it is the only voter.
      original.destroyForcibly().waitFor();
      Folders.delete(Path.of(NodeConfig.read(sites.config("north-1")).data()));
      Files.write(sites.config("north-1"), oldSettings);
      Process emptied = sites.start("north-1");
      try (ClusterClient client = ClusterClient.open(north)) {
        SiteClient site = client.site("north");
        assertTrue(
            Tasks.await(
                Duration.ofMinutes(2),
                () -> site.status("north-1").filter(NodeStatus::ready).isPresent()));
        assertEquals(409, site.ask("north-1", batch("first", "north,8,north,9,1\n")).status());
      }

      assertContains(type(sites, steps.remove()), "north-1 is removed");
      assertTrue(emptied.waitFor(Duration.ofMinutes(1)));
      Files.write(sites.config("north-1"), laterSettings);
      Files.delete(sites.keys("north-1").resolve(KeyFolders.RETIRED));
      Files.deleteIfExists(Path.of(NodeConfig.read(sites.config("north-1")).data(), "revoked"));
      assertTrue(sites.start("north-1").waitFor(Duration.ofMinutes(1)));
      assertContains(sites.output("north-1"), "north-1 was removed");

      sites.process("north-2").destroy();
      sites.process("north-2").waitFor();
      type(sites, steps.remove());
      assertTrue(steps.isEmpty());
      sites.start("north-2");
      sites.start("south-1");
      for (String site : names) awaitSuccess("status", sites.folder(site), "--check");

      // Now only another site can tell it that it is not the only voter.
      Folders.delete(Path.of(NodeConfig.read(sites.config("north-1")).data()));
      Files.write(sites.config("north-1"), oldSettings);
      assertTrue(sites.start("north-1").waitFor(Duration.ofMinutes(1)));
      assertContains(sites.output("north-1"), "says that this voter was removed");
      try (ClusterClient hub = ClusterClient.open(sites.folder("hub"))) {
        assertEquals(4, hub.round(RoundRequest.of(2), Reporter.SILENT).vertices());
      }
    }
  }

  /** A new voter takes the others' age within a second. This one's disk keeps it from that. */
  @Test
  void aVoterThatLeadsBeforeItHasTheOthersAgeIsNoOldCopy() throws IOException {
    try (TemporaryCluster temporary = new TemporaryCluster(QUICK)) {
      LocalCluster cluster = temporary.cluster();
      cluster.up(ClusterSpec.of(List.of("bank1"), 1).forSmallGraphs(), Reporter.SILENT);
      Path dir = cluster.folder().path();
      Path book = cluster.data("hub-1").resolve("watermarks");
      cluster.client().site("bank1").send(batch("kept", "bank1,p,bank1,q,5\n")).orFail();
      Path draft = Disk.draftOf(cluster.folder().config("bank1-2").resolveSibling("data/origin"));
      Files.createDirectories(draft.resolve("in the way"));
      RestoredSitesTest.awaitWitness(book);
      succeed("add-voter", dir, "bank1");
      RestoredSitesTest.awaitWitness(book);

      cluster.kill("bank1-1");
      Files.move(draft, scratch.resolve("out of the way"));
      Folders.delete(cluster.data("bank1-1"));
      cluster.start("bank1-1", Reporter.SILENT);
      awaitSuccess("status", dir, "--check");
    }
  }

  private static void duringARound(LocalCluster cluster, Runnable change) {
    Path dir = cluster.folder().path();
    CompletableFuture<String> round =
        CompletableFuture.supplyAsync(
            () -> succeed("round", dir, "--k", K), Thread::startVirtualThread);
    change.run();
    round.join();
  }

  /** Returns how many transfers were acknowledged. */
  private static int feed(Path folder, AtomicBoolean feeding) {
    try (ClusterClient client = ClusterClient.open(folder)) {
      int sent = 0;
      for (; feeding.get(); sent++) {
        client.site("bank1").send(batch("batch-" + sent, "bank1,x,bank1,y,1\n")).orFail();
        Tasks.sleep(Duration.ofMillis(20));
      }
      return sent;
    }
  }

  private static Request batch(String key, String rows) {
    return Request.transfers(key, (HEADER + rows).getBytes(UTF_8));
  }

  private static Queue<String> runbookCommands() throws IOException {
    return Files.readAllLines(Path.of("../docs/runbook.md")).stream()
        .map(String::strip)
        .filter(line -> line.matches("crosscut \\w+-voter .*"))
        .collect(Collectors.toCollection(ArrayDeque::new));
  }

  private static String type(SeparateSites sites, String line) {
    return succeed(
        Stream.of(line.split(" ", -1))
            .skip(1)
            .map(word ->
                word.equals("north/")
                    ? sites.folder("north").toString()
                    : word.replaceAll(".*\\.example", "localhost"))
            .toArray());
  }
}
