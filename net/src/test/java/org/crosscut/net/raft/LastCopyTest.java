package org.crosscut.net.raft;

import static org.crosscut.net.TestNetwork.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.base.files.ContentName;
import org.crosscut.base.files.Disk;
import org.crosscut.net.raft.TestSite.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files are deleted or damaged, until what a voter still has is all that is left. */
@Execution(ExecutionMode.CONCURRENT)
class LastCopyTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void checkpointsThatAreDeletedWhileOneIsWrittenAreMadeAgain(int voters) throws IOException {
    try (TestSite site = compacted(voters)) {
      for (Node node : site.nodes) {
        Path checkpoints = node.config.folder().resolve("checkpoints");
        node.machine.deleteDuringNextCheckpoint.set(checkpoints);
        node.log().requestCheckpoint();
      }
      // A request that was left over may have covered the whole log, and then none is due.
      site.append(site.nodes.getFirst(), 1, 100);
      for (Node node : site.nodes) {
        await("they are deleted", () -> node.machine.deleteDuringNextCheckpoint.get() == null);
      }
      site.append(site.nodes.getFirst(), 5, 100);
      site.nodes.forEach(Node::stop);
      site.startAll().assertNothingLost();
    }
  }

  @Test
  void aDraftThatHasLostFilesNeverBecomesTheCheckpoint() throws IOException {
    try (TestSite site = compacted(1)) {
      Node node = site.nodes.getFirst();
      node.machine.emptyNextCheckpoint.set(true);
      site.append(node, 1, 100);
      node.log().requestCheckpoint();
      await("it is emptied", () -> !node.machine.emptyNextCheckpoint.get());
      site.append(node, 5, 100);
      node.stop();
      site.startAll().assertNothingLost();
    }
  }

  @Test
  void aLogThatIsDeletedUnderTheOnlyVoterCostsNothing() throws IOException {
    try (TestSite site = compacted(1)) {
      Node node = site.nodes.getFirst();
      Disk.deleteTree(node.config.folder().resolve("ratis"));
      site.append(node, 5, 100);
      node.stop();
      site.startAll().assertNothingLost();
    }
  }

  @Test
  void aCheckpointThatIsDeletedJustBeforeAStopIsMadeAgain() throws IOException {
    try (TestSite site = compacted(1)) {
      Node node = site.nodes.getFirst();
      Disk.deleteTree(node.checkpoints().getFirst());
      node.stop();
      site.startAll().assertNothingLost();
    }
  }

  @Test
  void theStateOfAVoterWhoseFolderIsGoneIsSetAsideAndCanTakeItsPlace() throws IOException {
    try (TestSite site = compacted(1)) {
      Node node = site.nodes.getFirst();
      Files.move(node.config.folder(), folder.resolve("gone"));
      node.awaitStatus("acknowledged entries may be gone");
      await("it is set aside", () -> filesAside(node).stream().anyMatch(f -> f.endsWith("ids")));
      node.stop();
      Path aside = Files.move(asides(node).getFirst(), folder.resolve("aside"));
      TestSite.copy(aside, node.config.folder());
      site.startAll().assertNothingLost();
    }
  }

  @Test
  void aStartThatIsRefusedEmptiesNothing() throws IOException {
    try (TestSite site = compacted(1)) {
      Node node = site.nodes.getFirst();
      node.stop();
      List<Long> before = node.machine.ids();
      Disk.deleteTree(node.config.folder().resolve("checkpoints"));
      assertThrows(IOException.class, node::start);
      assertEquals(before, node.machine.ids());
    }
  }

  @Test
  void anOverruleKeepsTheDamagedFileThatItGoesOnWithout() throws IOException {
    try (TestSite site = TestSite.started(folder, 1)) {
      Node node = site.nodes.getFirst();
      site.append(node, 20, 1000);
      node.stop();
      TestSite.flipByte(node.segments().getLast(), 5000);
      String damaged = ContentName.of(node.segments().getLast());
      ReplicatedLog.overrule(node.config.folder());
      site.startAll();
      assertTrue(filesAside(node).stream().anyMatch(file -> ContentName.matches(file, damaged)));
    }
  }

  /** Each voter has a checkpoint with no log behind it, and a few entries after it. */
  private TestSite compacted(int voters) throws IOException {
    TestSite site = TestSite.started(folder, voters);
    site.append(site.nodes.getFirst(), 10, 100);
    site.assertNothingLost();
    site.nodes.forEach(Node::compact);
    site.append(site.nodes.getFirst(), 10, 100);
    site.assertNothingLost();
    return site;
  }

  private static List<Path> asides(Node node) throws IOException {
    return Disk.list(node.config.folder()).stream()
        .filter(child -> String.valueOf(child.getFileName()).startsWith("set-aside"))
        .toList();
  }

  private static List<Path> filesAside(Node node) {
    try (Stream<Path> files = Files.walk(asides(node).getFirst())) {
      return files.filter(Files::isRegularFile).toList();
    } catch (IOException | RuntimeException notYet) {
      return List.of();
    }
  }
}
