package org.crosscut.net.raft;

import static org.crosscut.net.TestNetwork.await;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.crosscut.net.raft.TestSite.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResignationTest {
  @Test
  void aLeaderThatIsStoppedHasAnHeirBeforeItIsGone(@TempDir Path folder) throws IOException {
    // With this patience, only a leader that has resigned is replaced within the test's time.
    UnaryOperator<LogConfig> patient =
        config -> config.withElectionTimeout(Duration.ofSeconds(2)).withPatience(() -> true);
    try (TestSite site = new TestSite(folder, 3, patient).startAll()) {
      List<Node> order = site.leaderFirst();
      long term = order.getFirst().log().term();
      await(
          "the leader has heard that the others are fit",
          () -> {
            order.getFirst().log().giveWay("the test asks");
            return order.get(1).log().term() > term;
          });
      Node heir = site.leaderFirst().getFirst();
      site.append(heir, 5, 100);

      heir.shutDown();

      assertTrue(
          site.nodes.stream()
              .flatMap(node -> node.running().stream())
              .anyMatch(log -> log.term() == term + 2));
      site.startAll().assertNothingLost();
    }
  }

  @Test
  void aLeaderGivesWayIfItsDiskDoesNotEvenSayHowFullItIs(@TempDir Path folder) throws IOException {
    Set<String> frozen = ConcurrentHashMap.newKeySet();
    UnaryOperator<LogConfig> freezing =
        config ->
            config.withFreeBytes(() -> {
              while (frozen.contains(config.self())) LockSupport.parkNanos(1_000_000);
              return Long.MAX_VALUE;
            });
    try (TestSite site = new TestSite(folder, 3, freezing).startAll()) {
      List<Node> order = site.leaderFirst();
      frozen.add(order.getFirst().config.self());
      try {
        await(
            "another leads", () -> order.stream().skip(1).anyMatch(node -> node.log().isLeader()));
        site.append(order.getLast(), 3, 100);
        assertTrue(order.getFirst().log().diskTrouble().isPresent());
      } finally {
        frozen.clear();
      }
      site.assertNothingLost();
    }
  }
}
