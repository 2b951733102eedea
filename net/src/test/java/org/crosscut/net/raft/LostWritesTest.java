package org.crosscut.net.raft;

import static org.crosscut.net.TestNetwork.await;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.crosscut.net.raft.TestSite.Node;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Disks that lose what they had synced, in ways that look like a power cut or like nothing. */
@Execution(ExecutionMode.CONCURRENT)
class LostWritesTest {
  @TempDir Path folder;

  @Test
  void theOnlyVoterTakesNoAcknowledgedEntryForATornWrite() throws IOException {
    try (TestSite site = TestSite.started(folder, 1)) {
      Node node = site.nodes.getFirst();
      site.append(node, 3, 20_000);
      node.stop();
      Path segment = node.segments().getLast();
      byte[] intact = Files.readAllBytes(segment);
      byte[] flipped = intact.clone();
      flipped[intact.length - 10_000] ^= 1;
      byte[] holed = intact.clone();
      Arrays.fill(holed, 1024, 1536, (byte) 0);
      for (byte[] harmed : List.of(flipped, holed, Arrays.copyOf(intact, 30_000), new byte[0])) {
        Files.write(segment, harmed);
        Exception refused = assertThrows(IOException.class, node::start);
        assertTrue(String.valueOf(refused.getMessage()).contains("is damaged"));
        assertArrayEquals(harmed, Files.readAllBytes(segment));
        node.stop();
      }
      Files.write(segment, intact);
      site.startAll().assertNothingLost();
    }
  }

  @Test
  @KnownBug("a power cut that garbles the sector being written stops a site's only voter")
  void theOnlyVoterOutlastsAWriteThatGarblesItsSector() throws IOException {
    try (TestSite site = TestSite.started(folder, 1)) {
      Node node = site.nodes.getFirst();
      site.append(node, 3, 1000);
      node.stop();
      Path segment = node.segments().getLast();
      byte[] bytes = Files.readAllBytes(segment);
      Arrays.fill(bytes, bytes.length / 512 * 512, bytes.length, (byte) 0);
      Files.write(segment, bytes);
      assertDoesNotThrow(node::start);
      site.assertNothingLost();
    }
  }

  @Test
  void aVoterThatReloadsWithoutAnEntryWaitsForTheLeaderThatHasIt() throws IOException {
    try (TestSite site = TestSite.started(folder, 3)) {
      List<Node> order = leaveEntriesOnTwo(site);
      Node sick = order.get(1);
      Path segment = sick.segments().getLast();
      byte[] bytes = Files.readAllBytes(segment);
      int end = bytes.length;
      while (bytes[end - 1] == 0) end--;
      TestSite.flipByte(segment, end - 50);
      sick.log().reportDamage(new IOException("a sync failed"));
      assertWaitsForTheLeader(site, order);
    }
  }

  @Test
  void aVoterWhoseDiskIsSwappedWhileItRunsWaitsForTheLeader() throws IOException {
    try (TestSite site = TestSite.started(folder, 3)) {
      List<Node> order = leaveEntriesOnTwo(site);
      Files.move(order.get(1).config.folder(), folder.resolve("taken away"));
      assertWaitsForTheLeader(site, order);
    }
  }

  @Test
  void theOnlyVoterAcknowledgesNothingIntoAFolderThatWasTakenAway() throws IOException {
    try (TestSite site = TestSite.started(folder, 1)) {
      Node node = site.nodes.getFirst();
      site.append(node, 5, 100);
      Path away = Files.move(node.config.folder(), folder.resolve("taken away"));
      TestSite.refusal(node.log().append(IdMachine.entry(99, 8)));
      node.awaitStatus("acknowledged entries may be gone");
      node.stop();
      TestSite.copy(away, node.config.folder());
      site.startAll().assertNothingLost();
    }
  }

  /** The leader, which then stops, and the second voter have entries that the third lacks. */
  private static List<Node> leaveEntriesOnTwo(TestSite site) {
    List<Node> order = site.leaderFirst();
    order.get(2).cutOff = true;
    site.append(order.getFirst(), 5, 1000);
    order.getFirst().stop();
    return order;
  }

  private static void assertWaitsForTheLeader(TestSite site, List<Node> order) throws IOException {
    ReplicatedLog sick = order.get(1).log();
    await("it reloads", () -> sick.status().startsWith("waiting to compare logs"));
    order.get(2).cutOff = false;
    TestSite.refusal(sick.append(IdMachine.entry(99, 8)));
    assertFalse(sick.caughtUp());
    site.startAll().assertNothingLost();
  }
}
