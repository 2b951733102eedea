package org.crosscut.net.raft;

import static org.crosscut.net.TestNetwork.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.crosscut.base.Unavailable;
import org.crosscut.base.files.Disk;
import org.crosscut.net.raft.TestSite.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class ReplicatedLogTest {
  @TempDir Path folder;

  @Test
  void anyVoterAppendsAndTheLogOutlivesItsLeader() throws Exception {
    try (TestSite site = TestSite.started(folder, 3)) {
      for (Node node : site.nodes) site.append(node, 10, 100);
      List<Node> order = site.leaderFirst();
      site.append(order.get(1), 1, ReplicatedLog.MAX_ENTRY_BYTES);
      // More at once than there are forwarding calls, so that some share one.
      try (var clients = Executors.newFixedThreadPool(40)) {
        var client = Executors.callable(() -> site.append(order.get(1), 3, 100));
        for (var done : clients.invokeAll(Collections.nCopies(40, client))) done.get();
      }
      byte[] tooLarge = new byte[ReplicatedLog.MAX_ENTRY_BYTES + 1];
      assertThrows(IllegalArgumentException.class, () -> order.getFirst().log().append(tooLarge));

      order.getFirst().stop();
      site.append(order.get(2), 10, 100);
      site.startAll().assertNothingLost();
    }
  }

  @Test
  @Timeout(60)
  void followersApplyTheEndOfAStreamThatNobodyAsksThemFor() throws Exception {
    try (TestSite site = TestSite.started(folder, 3)) {
      Node leader = site.leaderFirst().getFirst();
      site.append(leader, 300, 2000);
      while (!site.nodes.stream().allMatch(node -> site.acknowledgedButMissingAt(node) == 0)) {
        Thread.sleep(10);
      }
      site.assertNothingLost();
    }
  }

  @Test
  void aCutOffLeaderAcknowledgesNothingAndServesNoRead() throws IOException {
    try (TestSite site = TestSite.started(folder, 3)) {
      site.append(site.nodes.getFirst(), 5, 100);
      site.assertNothingLost();
      List<Node> order = site.leaderFirst();
      ReplicatedLog deposed = order.getFirst().log();
      order.getFirst().cutOff = true;
      CompletableFuture<byte[]> doomed = deposed.append(IdMachine.entry(1000, 100));
      assertThrows(Unavailable.class, deposed::awaitCurrent);
      TestSite.refusal(doomed);
      assertFalse(deposed.isLeader());
      assertFalse(deposed.caughtUp());
      assertEquals(Optional.empty(), deposed.leader());

      site.append(order.get(1), 5, 100);
      order.getFirst().cutOff = false;
      site.assertNothingLost();
      assertFalse(order.getFirst().machine.ids().contains(1000L));
    }
  }

  @Test
  void aFollowerWhoseDiskTakesNoEntriesKnowsThatItIsHeldBack() throws IOException {
    try (TestSite site = TestSite.started(folder, 3)) {
      List<Node> order = site.leaderFirst();
      Node full = order.getLast();
      full.freeBytes.set(0);
      await("it sees that", () -> full.log().diskTrouble().isPresent());
      order.getFirst().log().appendControl(IdMachine.entry(1000, 8)).join();
      await("it is held back", () -> full.log().isHeldBack());
      assertThrows(Unavailable.class, () -> full.log().awaitCurrent(Duration.ofMillis(100)));
      full.freeBytes.set(Long.MAX_VALUE);
      await("it has caught up", () -> !full.log().isHeldBack());
      assertTrue(full.machine.ids().contains(1000L));
    }
  }

  @Test
  void aFullDiskRefusesDataThenControlAndRecovers() throws IOException {
    try (TestSite site = TestSite.started(folder, 1)) {
      Node node = site.nodes.getFirst();
      node.freeBytes.set(Disk.FLOOR_BYTES - 1);
      assertTrue(
          TestSite.refusal(node.log().append(IdMachine.entry(1000, 8))).contains("nearly full"));
      node.log().appendControl(IdMachine.entry(1001, 8)).join();
      node.freeBytes.set(0);
      assertTrue(
          TestSite.refusal(node.log().appendControl(IdMachine.entry(1002, 8)))
              .contains("nearly full"));

      node.stop();
      node.start();
      await("it waits for room", () -> node.log().status().equals("the disk is full"));
      node.freeBytes.set(Long.MAX_VALUE);
      site.append(node, 1, 8);
      assertEquals(2, node.machine.ids().size());
      assertEquals(1001, node.machine.ids().getFirst());
    }
  }

  @Test
  void aLeaderWithAFullDiskGivesWayOnceAnotherVoterHasRoom() throws Exception {
    try (TestSite site = TestSite.started(folder, 3)) {
      site.nodes.forEach(node -> node.freeBytes.set(Disk.FLOOR_BYTES - 1));
      List<Node> order = site.leaderFirst();
      assertTrue(
          TestSite.refusal(order.get(1).log().append(IdMachine.entry(1000, 8)))
              .contains("nearly full"));

      Node roomy = order.getLast();
      roomy.freeBytes.set(Long.MAX_VALUE);
      site.append(roomy, 5, 8);
      assertEquals(roomy, site.leaderFirst().getFirst());
      site.assertNothingLost();
    }
  }

  @Test
  void aSmallStateIsSavedLongBeforeTheLogIsAtItsLimit() throws IOException {
    try (TestSite site =
        new TestSite(folder, 1, config -> config.withCheckpoints(4 << 20, Duration.ofDays(1)))
            .startAll()) {
      Node node = site.nodes.getFirst();
      site.append(node, 3, 400 << 10);
      await("it has a checkpoint", () -> !node.checkpoints().isEmpty());
    }
  }

  @Test
  void aFolderServesOneVoterOnly() throws IOException {
    try (TestSite site = new TestSite(folder, 3, config -> config)) {
      Node first = site.nodes.get(0);
      Node second = site.nodes.get(1);
      first.start();
      LogConfig borrowed =
          LogConfig.of(first.config.folder(), second.config.self(), second.config.voters());
      var rpc = second.listen();
      Exception inUse =
          assertThrows(IOException.class, () -> ReplicatedLog.start(borrowed, second.machine, rpc));
      assertTrue(String.valueOf(inUse.getMessage()).contains("in use"));
      first.stop();
      Exception foreign =
          assertThrows(IOException.class, () -> ReplicatedLog.start(borrowed, second.machine, rpc));
      assertTrue(String.valueOf(foreign.getMessage()).contains("holds the log of 0-0"));
    }
  }

  @Test
  void diskFollowsStateAndADeadFollowerHoldsNothingBack() throws IOException {
    try (TestSite site =
        new TestSite(folder, 3, config -> config.withCheckpoints(256 << 10, Duration.ofMillis(30)))
            .startAll()) {
      List<Node> order = site.leaderFirst();
      Node leader = order.getFirst();
      order.getLast().stop();
      long[] diskBytes = new long[2];
      site.addBallast(leader);
      for (int phase = 0; phase < 2; phase++) {
        site.append(leader, phase == 0 ? 10 : 90, 100_000);
        await(
            "the log is gone",
            () -> leader.segments().isEmpty() && leader.checkpoints().size() == 1);
        diskBytes[phase] = Disk.bytesUnder(leader.config.folder());
      }
      assertTrue(diskBytes[1] - diskBytes[0] < 1000, "grew: " + Arrays.toString(diskBytes));

      site.startAll().assertNothingLost();
      site.nodes.forEach(Node::stop);
      site.startAll().assertNothingLost();
    }
  }
}
