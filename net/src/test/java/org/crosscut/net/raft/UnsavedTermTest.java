package org.crosscut.net.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.crosscut.net.raft.TestSite.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnsavedTermTest {
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  @Test
  void votersThatCouldNotSaveTheirTermsElectALeaderOnceTheyCan(@TempDir Path folder)
      throws IOException, InterruptedException {
    try (TestSite site =
        new TestSite(folder, 3, config -> config.withElectionTimeout(TIMEOUT)).startAll()) {
      site.append(site.nodes.getFirst(), 1, 100);
      List<Node> order = site.leaderFirst();
      List<Path> obstacles =
          order.stream()
              .skip(1)
              .map(node -> LogFiles.folderOf(node.config).resolve("raft-meta.tmp"))
              .toList();
      for (Path obstacle : obstacles) Files.createDirectory(obstacle);
      order.getFirst().stop();
      Thread.sleep(TIMEOUT.multipliedBy(6));
      for (Path obstacle : obstacles) Files.deleteIfExists(obstacle);

      site.append(order.get(1), 1, 100);
      site.startAll().assertNothingLost();
    }
  }
}
