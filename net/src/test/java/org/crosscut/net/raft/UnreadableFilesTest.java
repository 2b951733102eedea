package org.crosscut.net.raft;

import static org.crosscut.net.TestNetwork.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.crosscut.base.files.ContentName;
import org.crosscut.base.files.Disk;
import org.crosscut.net.raft.TestSite.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One file of one voter is gone, or gives an error whenever it is read. */
class UnreadableFilesTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVoterStartsWithAnyOfItsFilesLost(boolean gone) throws IOException {
    try (TestSite site = TestSite.started(folder, 3)) {
      Node node = site.nodes.getFirst();
      String identity = node.log().identity();
      for (String name : List.of("lineage", "committed", "floor", "owner", "segment")) {
        site.append(node, 3, 100);
        node.stop();
        lose(
            name.equals("segment") ? node.segments().getLast() : node.config.folder().resolve(name),
            gone);
        site.startAll().assertNothingLost();
        assertEquals(identity, node.log().identity(), name);
      }
    }
  }

  @Test
  void anEmptyVoterCatchesUpAlthoughTheLeaderCannotReadItsCheckpoint() throws IOException {
    try (TestSite site = TestSite.started(folder, 3)) {
      site.append(site.nodes.getFirst(), 10, 100);
      site.assertNothingLost();
      site.nodes.forEach(Node::compact);
      List<Node> order = site.leaderFirst();
      lose(Disk.list(order.getFirst().checkpoints().getFirst().resolve("files")).getLast(), true);
      order.getLast().wipe();

      site.startAll().assertNothingLost();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"..", ".", "files", "manifest"})
  void aSitesOnlyVoterMakesAgainACheckpointThatIsDeletedWhileItRuns(String part)
      throws IOException {
    try (TestSite site = TestSite.started(folder, 1)) {
      Node node = site.nodes.getFirst();
      site.append(node, 10, 100);
      node.compact();
      Path checkpoint = node.checkpoints().getFirst();
      Path deleted = checkpoint.resolve(part).normalize();

      Disk.deleteTree(deleted);

      await(
          "it is back",
          () -> Files.exists(deleted) && Files.exists(checkpoint.resolve("manifest")));
      node.stop();
      site.startAll().assertNothingLost();
    }
  }

  /** A site's only voter would refuse to start if it had read the file. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aStartLeavesALargeFileToTheScrubWhichFindsItsDamage(int voters) throws IOException {
    UnaryOperator<LogConfig> small = config -> config.withCheckpoints(1 << 16, Duration.ofDays(1));
    try (TestSite site = new TestSite(folder, voters, small).startAll()) {
      Node node = site.nodes.getFirst();
      node.log().append(IdMachine.entry(-1, 8)).join();
      for (Node each : site.nodes) {
        await("it has the entry", () -> each.machine.ids().contains(-1L));
        each.compact();
      }
      node.stop();
      Path ballast = node.checkpoints().getFirst().resolve("files/sub/ballast");
      String sound = ContentName.of(ballast);
      TestSite.flipByte(ballast, 1000);

      node.start();

      if (voters == 1) {
        await("it stops and says why", () -> node.log().status().contains("damaged"));
        node.stop();
        ReplicatedLog.overrule(node.config.folder());
        node.start();
        await("it weighs the order", () -> node.log().status().contains("anything intact"));
      } else {
        await(
            "it has a sound copy",
            () ->
                node.checkpoints().stream()
                    .anyMatch(one -> ContentName.matches(one.resolve("files/sub/ballast"), sound)));
      }
    }
  }

  @Test
  void aSitesOnlyVoterTakesNoReadErrorForATornWrite() throws IOException {
    try (TestSite site = TestSite.started(folder, 1)) {
      Node node = site.nodes.getFirst();
      site.append(node, 10, 100);
      node.stop();
      Path segment = node.segments().getLast();
      lose(segment, false);
      lose(node.config.folder().resolve("committed"), false);

      String refusal = String.valueOf(assertThrows(IOException.class, node::start).getMessage());

      assertTrue(refusal.contains(segment + " is damaged"), refusal);
      assertTrue(Files.isSymbolicLink(segment));
    }
  }

  /** The start of a process's own memory is never mapped, so reading it gives EIO. */
  private static void lose(Path file, boolean gone) throws IOException {
    Files.deleteIfExists(file);
    if (!gone) Files.createSymbolicLink(file, Path.of("/proc/self/mem"));
  }
}
