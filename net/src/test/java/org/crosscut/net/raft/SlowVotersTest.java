package org.crosscut.net.raft;

import static org.crosscut.net.TestNetwork.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.crosscut.net.raft.TestSite.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Voters that apply, restore or vote slowly. */
@Execution(ExecutionMode.CONCURRENT)
class SlowVotersTest {
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  @TempDir Path folder;

  @Test
  void aFollowerThatAppliesNothingStopsTakingEntriesAndCatchesUpLater() throws IOException {
    try (TestSite site = started(3)) {
      List<Node> order = site.leaderFirst();
      Node slow = order.getLast();
      slow.machine.gate.acquireUninterruptibly();
      try {
        site.append(order.getFirst(), 50, 1 << 20);
        assertTrue(slow.logBytes() < 2 * Backlog.MOST_BYTES, slow.logBytes() + " bytes");
      } finally {
        slow.machine.gate.release();
      }
      site.assertNothingLost();
    }
  }

  @Test
  void theLogKeptForALaggingFollowerLeavesMostOfTheDisksRoom() throws IOException {
    try (TestSite site = started(3)) {
      List<Node> order = site.leaderFirst();
      order.getLast().freeBytes.set(0);
      order.forEach(node ->
          node.freeBytes.updateAndGet(free -> Math.min(free, node.config.floorBytes() + 1000_000)));
      site.append(order.getFirst(), 10, 100_000);
      order.getFirst().compact();
      order.getLast().freeBytes.set(Long.MAX_VALUE);
      site.assertNothingLost();
    }
  }

  @Test
  void aLeaderKeepsTheLogThatAVoterNeedsForAsLongAsThatRestores() throws Exception {
    try (TestSite site = TestSite.started(folder, 3)) {
      Node slow = site.nodes.getLast();
      List<Node> others = site.nodes.subList(0, 2);
      site.append(others.getFirst(), 5, 100);
      site.assertNothingLost();
      slow.wipe();
      others.forEach(Node::compact);
      slow.cutOff = true;
      slow.start();
      slow.machine.gate.acquireUninterruptibly();
      List<Path> copied;
      try {
        slow.cutOff = false;
        await("it restores a copy", slow.machine.gate::hasQueuedThreads);
        copied = slow.checkpoints();
        site.append(others.getFirst(), 5, 100);
        others.forEach(node -> node.log().requestCheckpoint());
        // Longer than a loan lasts by itself.
        Thread.sleep(slow.config.contactTimeout().multipliedBy(12));
      } finally {
        slow.machine.gate.release();
      }
      site.assertNothingLost();
      assertEquals(copied, slow.checkpoints());
    }
  }

  private TestSite started(int size) throws IOException {
    return new TestSite(folder, size, config -> config.withElectionTimeout(TIMEOUT)).startAll();
  }
}
