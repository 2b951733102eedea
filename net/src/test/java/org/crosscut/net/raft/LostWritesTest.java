package org.crosscut.net.raft;

import static org.crosscut.net.TestNetwork.await;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.crosscut.net.raft.TestSite.Node;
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

  /** Segments are small, so some entries close one. */
  @Test
  void theOnlyVoterOutlastsNoiseInItsLastSectorWhereverItsEntriesEnd() throws IOException {
    Random random = new Random(1);
    try (TestSite site =
        new TestSite(folder, 1, config -> config.withCheckpoints(1 << 16, Duration.ofDays(1)))) {
      Node node = site.startAll().nodes.getFirst();
      for (int cut = 0; cut < 12; cut++) {
        site.append(node, 1 + random.nextInt(8), 8 + random.nextInt(5000));
        node.stop();
        for (Path segment : node.segments()) {
          if (Segment.named(segment).orElseThrow().namedLast() != Segment.OPEN) continue;
          byte[] noise = new byte[LogTail.SECTOR_BYTES];
          random.nextBytes(noise);
          try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
            file.seek(file.length() / noise.length * noise.length);
            file.write(noise);
          }
        }
        site.startAll().assertNothingLost();
      }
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
