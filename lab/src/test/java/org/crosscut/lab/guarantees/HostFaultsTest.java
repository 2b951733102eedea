package org.crosscut.lab.guarantees;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.crosscut.base.Weighting;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.lab.faults.host.HostFaults;
import org.crosscut.lab.faults.host.HostFaults.Disk;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.protocol.Manifest;
import org.crosscut.site.NodeConfig.Policy;
import org.crosscut.site.http.NodeStatus;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Disks that hang, fail and fill and clocks that jump, under one bank of three voters. */
class HostFaultsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Dataset PAYMENTS = Scene.payments(500, 1);

  private static HostFaults hosts;
  private static Scene scene;
  private static SiteClient bank;

  @BeforeAll
  static void start(@TempDir Path folder) {
    hosts = new HostFaults(folder);
    Policy window = new Policy(7, Weighting.AMOUNT, "P30D", null);
    ClusterSpec.Size three = new ClusterSpec.Size(3, 0);
    ClusterSpec.Size one = new ClusterSpec.Size(1, 0);
    scene =
        new Scene(
            new ClusterSpec(
                PAYMENTS.bankNames(), three, one, 0, false, false, window, true, Set.of()),
            hosts.jvmOption());
    bank = scene.client().site("bank0");
    scene.ingest(PAYMENTS, 0);
  }

  @AfterAll
  static void close() {
    scene.close();
  }

  @Test
  void aLeaderWhoseDiskHangsGivesWayWithinTenSecondsAndSaysWhy() {
    scene.cluster().awaitHealthy(PATIENCE);
    String hung = bank.findLeader().orElseThrow();
    hosts.setDisk(hung, Disk.HUNG);
    try {
      long beganNanos = System.nanoTime();
      Reply saved = bank.send(batch("during the hang"), Duration.ofSeconds(10)).orFail();
      Duration waited = Duration.ofNanos(System.nanoTime() - beganNanos);

      assertTrue(waited.toSeconds() < 10, "ingest stopped for " + waited);
      assertNotEquals(hung, saved.node());
      awaitTrouble(hung, "has not finished a write");
    } finally {
      hosts.setDisk(hung, Disk.SOUND);
    }
    awaitNoTrouble(hung);
  }

  @Test
  void aRoundIsPublishedWhileTheDiskOfAVoterThatComputesHangs() {
    scene.cluster().awaitHealthy(PATIENCE);
    scene.round();
    String hung = bank.findLeader().flatMap(bank::status).orElseThrow().team().getFirst();
    hosts.setDisk(hung, Disk.HUNG);
    try {
      assertTimeoutPreemptively(Duration.ofMinutes(1), scene::round);
    } finally {
      hosts.setDisk(hung, Disk.SOUND);
    }
    awaitNoTrouble(hung);
  }

  @Test
  void aFullDiskIsATrouble() throws IOException {
    String full = bank.nodes().getFirst();
    hosts.setDisk(full, Disk.FULL);
    try {
      awaitTrouble(full, "nearly full");
      String metrics = bank.ask(full, Request.get("/metrics")).text();
      assertTrue(metrics.contains("crosscut_trouble{kind=\"disk\"} 1"));
    } finally {
      hosts.setDisk(full, Disk.SOUND);
    }
    awaitNoTrouble(full);
  }

  @Test
  void aBatchAcknowledgedAfterAllSyncsFailedOutlastsARemount() throws IOException {
    scene.cluster().awaitHealthy(PATIENCE);
    String leader = bank.findLeader().orElseThrow();
    String earlier = bank.send(batch("earlier")).orFail().text();
    bank.nodes().forEach(node -> hosts.setDisk(node, Disk.FAILING));
    try {
      assertEquals(503, bank.ask(leader, batch("retried")).status());
      awaitTrouble(leader, "fails: Input/output error");
    } finally {
      bank.nodes().forEach(node -> hosts.setDisk(node, Disk.SOUND));
    }
    String retried = bank.send(batch("retried"), PATIENCE).orFail().text();
    String later = bank.send(batch("later"), PATIENCE).orFail().text();

    scene.cluster().kill(bank.nodes().toArray(String[]::new));
    bank.nodes().forEach(hosts::remount);
    bank.nodes().forEach(scene.cluster()::launch);
    assertEquals(earlier, bank.send(batch("earlier"), PATIENCE).orFail().text());
    assertEquals(later, bank.send(batch("later"), PATIENCE).orFail().text());
    assertEquals(retried, bank.send(batch("retried"), PATIENCE).orFail().text());
    for (String node : bank.nodes()) {
      assertFalse(Files.readString(scene.cluster().log(node)).contains("is damaged"), node);
    }
  }

  @Test
  void aRoundAYearAheadLosesNoTransferOfTheWindow() {
    scene.cluster().awaitHealthy(PATIENCE);
    Manifest before = scene.round();
    List<String> all = scene.cluster().nodes();
    all.forEach(node -> hosts.setClock(node, Duration.ofDays(365)));
    Manifest ahead;
    try {
      scene.ingest(PAYMENTS, 1);
      ahead = scene.round();
    } finally {
      all.forEach(node -> hosts.setClock(node, Duration.ZERO));
    }
    LongAdder added = new LongAdder();
    for (int chunk = 0; chunk < PAYMENTS.chunks(); chunk++) {
      PAYMENTS.transfers(chunk, (_, _, _) -> added.increment());
    }
    assertEquals(transfers(before) + added.sum(), transfers(ahead));
    assertEquals(transfers(ahead), transfers(scene.round()));
  }

  private static long transfers(Manifest manifest) {
    return manifest.cuts().values().stream().mapToLong(Manifest.Cut::transfers).sum();
  }

  private static Request batch(String key) {
    String row = "bank0,payer,bank0,payee,1\n";
    String header = "from_bank,from_account,to_bank,to_account,amount\n";
    return Request.transfers(key, (header + row.repeat(200)).getBytes(UTF_8));
  }

  private static void awaitTrouble(String node, String words) {
    assertTrue(
        Tasks.await(
            PATIENCE,
            () ->
                bank.status(node)
                    .filter(seen -> !seen.healthy() && seen.troubles().toString().contains(words))
                    .isPresent()),
        () -> String.valueOf(bank.status(node)));
  }

  private static void awaitNoTrouble(String node) {
    assertTrue(
        Tasks.await(PATIENCE, () -> bank.status(node).filter(NodeStatus::healthy).isPresent()));
  }
}
