package org.crosscut.net.raft;

import static org.crosscut.net.TestNetwork.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.crosscut.net.raft.TestSite.Node;
import org.crosscut.net.socket.Threads;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clients append through every voter while one at a time crashes, is cut off or loses its disk. */
class RandomFaultsTest {
  private static final int FAULTS = Integer.getInteger("raft.faults", 6);
  private static final long SEED = Long.getLong("raft.seed", 1);

  @TempDir Path folder;

  @Test
  void nothingAcknowledgedIsLostOrDoubled() throws Exception {
    Random random = new Random(SEED);
    AtomicBoolean done = new AtomicBoolean();
    try (TestSite site =
        new TestSite(folder, 3, config -> config.withCheckpoints(100_000, Duration.ofMillis(10)))
            .startAll()) {
      for (Node node : site.nodes) {
        node.backUp();
        site.startAll();
      }
      List<CompletableFuture<Void>> clients =
          site.nodes.stream()
              .map(node ->
                  CompletableFuture.runAsync(() -> keepAppending(site, node, done), Threads.POOL))
              .toList();
      try {
        for (int fault = 0; fault < FAULTS; fault++) {
          inflict(site, site.leaderFirst().get(random.nextInt(2)), fault, random);
          site.startAll();
          awaitProgress(site, random);
        }
      } finally {
        done.set(true);
      }
      clients.forEach(CompletableFuture::join);
      site.assertNothingLost();
    }
  }

  private static void inflict(TestSite site, Node victim, int fault, Random random)
      throws IOException {
    switch (fault % 6) {
      case 0 -> victim.backUp();
      case 1 -> victim.restoreBackup();
      case 2 -> victim.wipe();
      case 3 -> victim.cutOff = true;
      case 4 -> victim.machine.failNextApply.set(true);
      default -> {
        site.nodes.parallelStream().forEach(Node::stop);
        victim.restoreBackup();
        return;
      }
    }
    if (random.nextInt(4) > 0) awaitProgress(site, random);
    await("the planted failure has struck", () -> !victim.machine.failNextApply.get());
    victim.cutOff = false;
  }

  private static void awaitProgress(TestSite site, Random random) {
    int goal = site.acknowledged() + 5 + random.nextInt(100);
    await("appends succeed, with seed " + SEED, () -> site.acknowledged() >= goal);
  }

  private static void keepAppending(TestSite site, Node node, AtomicBoolean done) {
    while (!done.get()) {
      if (node.running().filter(log -> site.tryAppend(log, 1000)).isEmpty()) {
        LockSupport.parkNanos(2_000_000);
      }
    }
  }
}
