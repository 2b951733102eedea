package org.crosscut.net.raft;

import static org.crosscut.net.TestNetwork.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.crosscut.base.files.ContentName;
import org.crosscut.net.TestNetwork;
import org.crosscut.net.raft.TestSite.Node;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Disks that come back old, empty, torn or damaged. */
@Execution(ExecutionMode.CONCURRENT)
class RecoveryTest {
  @TempDir Path folder;

  @Test
  void anOldDiskWaitsForTheVoterThatHasWhatItForgot() throws IOException {
    try (TestSite site = TestSite.started(folder, 3)) {
      List<Node> order = leaveEntriesOnTheFirstVoterAlone(site);
      order.get(1).start();
      order.get(2).start();
      ReplicatedLog old = order.get(1).log();
      await(
          "it names the absentee",
          () -> old.status().endsWith("with " + order.getFirst().config.self()));
      TestSite.refusal(old.append(IdMachine.entry(1000, 8)));
      assertFalse(old.caughtUp());
      site.startAll().assertNothingLost();
    }
  }

  @Test
  void aSurveyedVoterElectsNobodyBelowItsFloor() throws IOException {
    try (TestSite site = TestSite.started(folder, 3)) {
      List<Node> order = leaveEntriesOnTheFirstVoterAlone(site);
      // With no room it answers the survey, but can neither stand nor send its log.
      order.getFirst().freeBytes.set(0);
      for (Node node : order) node.start();
      for (Node node : order.subList(1, 3)) {
        await("it is admitted", () -> node.log().status().startsWith("waiting for a leader"));
        String obstacle = "the disk of " + order.getFirst().config.self() + " is nearly full";
        await("it says why", () -> node.log().status().contains(obstacle));
      }
      TestSite.refusal(order.get(1).log().append(IdMachine.entry(1000, 8)));
      order.getFirst().freeBytes.set(Long.MAX_VALUE);
      site.assertNothingLost();
    }
  }

  @Test
  void aFollowerThatLostAnEntryNoLongerCountsForIt() throws Exception {
    try (TestSite site =
        new TestSite(folder, 5, config -> config.withElectionTimeout(Duration.ofMillis(600)))
            .startAll()) {
      List<Node> order = site.leaderFirst();
      // A full follower answers heartbeats but stores nothing, so the entry reaches two of five.
      order.subList(2, 5).forEach(node -> node.freeBytes.set(0));
      CompletableFuture<byte[]> pending =
          order.getFirst().log().append(IdMachine.entry(1000, 100_000));
      // The leader sends a follower nothing more until it has its answer.
      await("one follower has it", () -> order.get(1).logBytes() > 100_000);
      var _ = order.getFirst().log().append(IdMachine.entry(1001, 100_000));
      await("the leader knows that", () -> order.get(1).logBytes() > 200_000);
      order.get(1).wipe();

      order.get(2).freeBytes.set(Long.MAX_VALUE);
      await("another follower has it", () -> order.get(2).logBytes() > 200_000);
      var _ = order.getFirst().log().append(IdMachine.entry(1002, 100_000));
      await("the leader knows that too", () -> order.get(2).logBytes() > 300_000);
      assertThrows(Exception.class, () -> pending.get(500, TimeUnit.MILLISECONDS));

      // One of five may rejoin while another is down.
      order.get(3).freeBytes.set(Long.MAX_VALUE);
      order.get(4).stop();
      order.get(1).start();
      site.append(order.get(1), 5, 100);
      site.assertNothingLost();
    }
  }

  @Test
  void aSiteComesBackFromAPowerCutWithTornTails() throws IOException {
    try (TestSite site = TestSite.started(folder, 3)) {
      site.append(site.nodes.getFirst(), 50, 100);
      site.nodes.forEach(Node::stop);
      byte[] holed = TestNetwork.randomBytes(5000, 1);
      Arrays.fill(holed, 0, 2000, (byte) 0);
      List<byte[]> tails =
          List.of(Arrays.copyOf(new byte[] {100, 8, 1, 16}, 4096), holed, new byte[] {-1});
      for (Node node : site.nodes) {
        Files.write(node.segments().getLast(), tails.get(node.number), StandardOpenOption.APPEND);
        Files.write(LogFiles.folderOf(node.config).resolve("raft-meta"), new byte[0]);
      }
      site.startAll().append(site.nodes.getLast(), 1, 100);
      site.assertNothingLost();
    }
  }

  @Test
  void damageAndFailingMachinesEndInAFreshCopy() throws IOException {
    try (TestSite site = TestSite.started(folder, 3)) {
      Node victim = site.nodes.getFirst();
      site.addBallast(victim);
      site.assertNothingLost();
      site.nodes.forEach(Node::compact);
      site.append(victim, 20, 100);
      site.assertNothingLost();

      victim.stop();
      TestSite.flipByte(victim.segments().getFirst(), 300);
      site.startAll().assertNothingLost();

      victim.stop();
      TestSite.flipByte(victim.checkpoints().getFirst().resolve("files/ids"), 0);
      site.startAll().assertNothingLost();

      victim.machine.failNextRestore.set(true);
      victim.machine.failNextApply.set(true);
      site.append(site.nodes.getLast(), 5, 100);
      site.assertNothingLost();
      assertFalse(victim.machine.failNextRestore.get());
    }
  }

  @Test
  void aFileThatWentBadIsNotSealedIntoACheckpointAndTheLogMendsIt() throws IOException {
    try (TestSite site = TestSite.started(folder, 1)) {
      Node node = site.nodes.getFirst();
      site.append(node, 20, 100);
      node.machine.damageNextCheckpoint.set(true);
      node.log().requestCheckpoint();
      await("it has tried", () -> !node.machine.damageNextCheckpoint.get());
      node.stop();
      site.startAll().assertNothingLost();
      node.compact();
      node.stop();
      site.startAll().assertNothingLost();
    }
  }

  @Test
  void theOnlyCopyIsNeverGivenUpWithoutAnOrder() throws IOException {
    try (TestSite site = TestSite.started(folder, 1)) {
      Node node = site.nodes.getFirst();
      // The last sector has a second copy, so the log must be longer than two.
      site.append(node, 20, 1000);
      node.stop();
      Path segment = node.segments().getLast();
      TestSite.flipByte(segment, (int) Files.size(segment) / 2);
      String before = ContentName.of(segment);
      Exception refused = assertThrows(IOException.class, node::start);
      assertTrue(String.valueOf(refused.getMessage()).contains(segment + " is damaged"));
      assertEquals(before, ContentName.of(segment));

      node.stop();
      ReplicatedLog.overrule(node.config.folder());
      site.startAll();
      assertEquals(List.of(0L, 1L, 2L), node.machine.ids().subList(0, 3));
    }
  }

  @Test
  void anOrderCountsAtASitesOnlyVoterWhileItLeads() throws IOException {
    try (TestSite site = TestSite.started(folder, 1)) {
      Node node = site.nodes.getFirst();
      site.append(node, 5, 100);
      ReplicatedLog.overrule(node.config.folder());
      await("it is overruled", () -> node.log().lastOverrule().isPresent());
      site.append(node, 5, 100);
      site.assertNothingLost();
    }
  }

  @Test
  void aLostMajorityWaitsForAnOperator() throws IOException {
    try (TestSite site = TestSite.started(folder, 3)) {
      site.append(site.nodes.getFirst(), 20, 100);
      site.assertNothingLost();
      site.nodes.forEach(Node::stop);
      site.nodes.get(1).wipe();
      site.nodes.get(2).wipe();
      for (Node node : site.nodes) node.start();
      for (Node node : site.nodes)
        await("it refuses", () -> node.log().status().contains("overrule"));

      site.nodes.get(2).stop();
      for (Node node : site.nodes.subList(0, 2)) ReplicatedLog.overrule(node.config.folder());
      site.append(site.nodes.get(1), 5, 100);
      site.startAll().assertNothingLost();
    }
  }

  @Test
  void aPassingErrorOnReadingACheckpointIsNotDamageForGood() throws IOException {
    try (TestSite site = TestSite.started(folder, 1)) {
      Node node = site.nodes.getFirst();
      site.append(node, 5, 100);
      node.compact();
      node.machine.failNextRestore.set(true);
      node.log().reportDamage(new IOException("a sync failed"));
      await("the restore has failed", () -> !node.machine.failNextRestore.get());
      site.append(node, 1, 100);
      site.assertNothingLost();
    }
  }

  @Test
  void aDiskThatTakesNoNewFileIsATrouble() throws IOException {
    LogConfig config =
        LogConfig.of(folder, "a", VoterSet.first(List.of("a"))).withFreeBytes(() -> Long.MAX_VALUE);
    DiskWatch disk = new DiskWatch(config);
    disk.probe();
    assertTrue(disk.trouble().isEmpty());
    Files.createDirectory(folder.resolve("probe.new"));
    disk.probe();
    assertTrue(disk.trouble().isPresent());
  }

  @Test
  void aThrowEndsNoneOfAVotersThreads() throws IOException {
    AtomicInteger looks = new AtomicInteger();
    LongSupplier gauge =
        () -> {
          boolean watching = Thread.currentThread().getName().startsWith("disk-probe");
          if (watching && looks.getAndIncrement() == 0) throw new AssertionError("planted failure");
          return Long.MAX_VALUE;
        };
    try (TestSite site = new TestSite(folder, 1, config -> config.withFreeBytes(gauge))) {
      site.startAll();
      await("the disk is watched again", () -> looks.get() > 1);
    }
  }

  @Test
  void aRestartBesideADeadVoterStopsNothingWhateverItsDiskHolds() throws Exception {
    try (TestSite site = TestSite.started(folder, 3)) {
      site.nodes.get(1).backUp();
      site.startAll().append(site.nodes.getFirst(), 5, 100);
      site.nodes.get(2).stopForGood();
      for (int restart = 0; restart < 4; restart++) {
        Node node = site.nodes.get(restart == 0 ? 0 : 1);
        site.append(node, 5, 100);
        await(
            "both have noticed",
            () ->
                site.nodes.stream()
                    .limit(2)
                    .allMatch(each -> each.log().status().contains("vouches")));
        node.stop();
        if (restart == 2) node.restoreBackup();
        if (restart == 3) node.wipe();
        node.start();
        site.append(node, 5, 100);
        site.assertNothingLost();
      }
    }
  }

  @Test
  @KnownBug(
      "a site of three stops if a second voter dies before it has noticed the first one's death")
  void aRestartAtTheMomentOfAnothersDeathStopsNothing() throws IOException {
    try (TestSite site = TestSite.started(folder, 3)) {
      site.append(site.nodes.getFirst(), 5, 100);
      site.nodes.get(2).stop();
      site.nodes.get(1).stop();
      site.nodes.get(1).start();
      ReplicatedLog log = site.nodes.getFirst().log();
      assertTrue(IntStream.range(0, 5).anyMatch(_ -> site.tryAppend(log, 100)));
    }
  }

  /** Of 200 entries, the last 100 are acknowledged by two voters, and one of those forgets them. */
  private static List<Node> leaveEntriesOnTheFirstVoterAlone(TestSite site) throws IOException {
    site.append(site.nodes.getFirst(), 100, 8);
    site.nodes.get(1).backUp();
    site.startAll();
    site.nodes.get(2).stop();
    site.append(site.nodes.getFirst(), 100, 8);
    site.nodes.getFirst().stop();
    site.nodes.get(1).restoreBackup();
    return site.nodes;
  }
}
