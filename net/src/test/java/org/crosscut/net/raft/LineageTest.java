package org.crosscut.net.raft;

import static org.crosscut.net.TestNetwork.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.files.ContentName;
import org.crosscut.base.files.Disk;
import org.crosscut.net.raft.TestSite.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Restores, upgrades, and disks that hold some other log. */
@Execution(ExecutionMode.CONCURRENT)
class LineageTest {
  private static final int REPEATS = Integer.getInteger("raft.restores", 1);

  @TempDir Path folder;

  /** Of three voters and of five, the one with the backup starts in each place. */
  static Stream<Arguments> starts() {
    return IntStream.range(0, REPEATS)
        .boxed()
        .flatMap(seed ->
            Stream.of(3, 5)
                .flatMap(size ->
                    IntStream.range(0, size).mapToObj(place -> Arguments.of(size, place, seed))));
  }

  @ParameterizedTest
  @MethodSource("starts")
  void aRestoreKeepsTheBackupInAnyOrderOfStarting(int size, int place, int seed)
      throws IOException {
    try (TestSite site = TestSite.started(folder, size)) {
      site.append(site.nodes.getFirst(), 20, 100);
      site.assertNothingLost();
      String identity = site.nodes.getFirst().log().identity();
      List<Node> order = new ArrayList<>(site.nodes);
      Collections.shuffle(order, new Random(31L * seed + place));
      order.forEach(Node::stop);
      for (Node node : order) {
        if (node != order.get(place)) node.wipe();
        ReplicatedLog.overrule(node.config.folder());
      }
      for (Node node : order.subList(0, place)) node.start();
      if (place > size / 2) TestSite.refusal(order.getFirst().log().append(IdMachine.entry(99, 8)));
      for (Node node : order.subList(place, size)) {
        node.start();
        // Odd seeds let each majority go on before the next voter comes.
        if (seed % 2 == 1 && order.indexOf(node) >= size / 2) site.append(node, 1, 100);
      }
      site.append(order.getFirst(), 5, 100);
      site.assertNothingLost();
      Optional<String> overrule = order.getFirst().log().lastOverrule();
      assertTrue(overrule.isPresent());
      for (Node node : order) {
        assertEquals(identity, node.log().identity());
        assertEquals(overrule, node.log().lastOverrule());
      }
    }
  }

  @Test
  void anotherSitesFolderNeitherErasesNorIsErased() throws IOException {
    Path foreign;
    try (TestSite other = TestSite.started(Files.createDirectory(folder.resolve("other")), 3)) {
      for (int i = 0; i < 2; i++) {
        other.leaderFirst().getFirst().stop();
        other.startAll().append(other.nodes.getFirst(), 15, 50);
      }
      other.assertNothingLost();
      foreign = other.nodes.get(1).config.folder();
    }
    try (TestSite site = TestSite.started(folder, 3)) {
      site.append(site.nodes.getFirst(), 10, 100);
      site.assertNothingLost();
      site.nodes.forEach(Node::stop);
      TestSite.copy(foreign, site.nodes.get(1).config.folder());
      assertStaysOut(site, site.nodes.get(1));
    }
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "2, false"})
  void aLostDiskThatTurnsUpAfterARestoreNeitherErasesNorIsErased(int backups, boolean overruled)
      throws IOException {
    try (TestSite site = TestSite.started(folder, 3)) {
      Node restored = site.nodes.getFirst();
      Node lost = site.nodes.getLast();
      site.append(restored, 10, 100);
      site.assertNothingLost();
      for (Node node : site.nodes.subList(0, backups)) node.backUp();
      for (int i = 0; i < 2; i++) site.startAll().leaderFirst().getFirst().stop();
      site.startAll();
      lost.backUp();
      for (Node node : site.nodes) node.wipe();
      for (Node node : site.nodes.subList(0, backups)) node.restoreBackup();
      for (Node node : overruled ? site.nodes : List.<Node>of())
        ReplicatedLog.overrule(node.config.folder());
      site.startAll().append(restored, 10, 100);
      site.assertNothingLost();
      assertEquals(overruled, restored.log().lastOverrule().isPresent());
      site.nodes.forEach(Node::stop);
      lost.restoreBackup();
      assertStaysOut(site, lost);
    }
  }

  /** No generation begins, since one voter never stops. The two histories may share their terms. */
  @ParameterizedTest
  @CsvSource({"5, 20, false", "20, 5, false", "5, 20, true", "20, 5, true"})
  void norDoesItIfAStaleVoterRanThroughTheRestore(int givenUp, int saved, boolean compacted)
      throws IOException {
    try (TestSite site = TestSite.started(folder, 3)) {
      Node stale = site.leaderFirst().getFirst();
      List<Node> others = site.nodes.stream().filter(node -> node != stale).toList();
      Node lost = others.getLast();
      site.append(stale, 10, 100);
      site.assertNothingLost();
      others.getFirst().backUp();
      site.startAll();
      stale.cutOff = true;
      site.appendAndGiveUp(lost, givenUp);
      if (compacted) lost.compact();
      lost.backUp();
      lost.wipe();
      others.getFirst().restoreBackup();
      stale.cutOff = false;
      site.startAll().append(stale, saved, 100);
      site.assertNothingLost();
      if (compacted) site.nodes.forEach(Node::compact);

      lost.restoreBackup();
      assertStaysOut(site, lost);
    }
  }

  @Test
  void foldersOfEarlierReleasesGetOneIdentityAndADamagedRecordIsMended() throws IOException {
    try (TestSite site = TestSite.started(folder, 3)) {
      Node first = site.nodes.getFirst();
      site.append(first, 10, 100);
      site.nodes.get(1).stop();
      site.append(first, 10, 100);
      String before = first.log().identity();
      site.nodes.forEach(Node::stop);
      for (Node node : site.nodes) node.downgrade();
      site.startAll().assertNothingLost();
      String identity = first.log().identity();
      assertNotEquals(before, identity);

      first.stop();
      TestSite.flipByte(first.config.folder().resolve("lineage"), 20);
      site.startAll().assertNothingLost();
      for (Node node : site.nodes) {
        assertEquals(identity, node.log().identity());
        assertEquals(Optional.empty(), node.log().lastOverrule());
      }
    }
  }

  /** Both sites have a checkpoint of as many entries, and the other's log may go on from it. */
  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "3, false"})
  void anotherSitesFolderOfAnEarlierReleaseNeitherErasesNorIsErased(int terms, boolean upgraded)
      throws IOException {
    Path foreign;
    try (TestSite other = TestSite.started(Files.createDirectory(folder.resolve("other")), 3)) {
      other.addBallast(other.nodes.getFirst());
      compactAt(other, 10);
      for (int i = 0; i < terms; i++) {
        other.leaderFirst().getFirst().stop();
        other.startAll().append(other.nodes.getFirst(), 5, 50);
      }
      other.assertNothingLost();
      other.nodes.get(1).downgrade();
      foreign = other.nodes.get(1).config.folder();
    }
    try (TestSite site = TestSite.started(folder, 3)) {
      compactAt(site, 10);
      site.append(site.nodes.getFirst(), 5, 100);
      site.assertNothingLost();
      for (Node node : site.nodes) node.downgrade();
      if (upgraded) site.startAll().assertNothingLost();
      site.nodes.forEach(Node::stop);
      TestSite.copy(foreign, site.nodes.get(1).config.folder());
      assertStaysOut(site, site.nodes.get(1));
    }
  }

  @Test
  void aFolderOfAnEarlierReleaseThatIsTooOldToTellIsSetAsideAndCatchesUp() throws IOException {
    try (TestSite site = TestSite.started(folder, 3)) {
      Node old = site.nodes.getLast();
      compactAt(site, 5);
      old.downgrade();
      site.append(site.nodes.getFirst(), 10, 100);
      site.assertNothingLost();
      for (Node node : site.nodes.subList(0, 2)) node.compact();
      for (Node node : site.nodes) node.downgrade();
      site.startAll().assertNothingLost();
      assertTrue(
          Disk.list(old.config.folder()).stream()
              .anyMatch(aside -> Files.isDirectory(aside.resolve("checkpoints"))));
    }
  }

  @Test
  void anOverruleOutlastsARestartBeforeTheEmptyVotersHaveAnEntry() throws IOException {
    try (TestSite site = TestSite.started(folder, 3)) {
      Node survivor = site.nodes.getFirst();
      site.append(survivor, 10, 100);
      site.assertNothingLost();
      for (Node node : site.nodes) node.stop();
      for (Node node : site.nodes) {
        if (node != survivor) node.wipe();
        // With no premise in common they are admitted, but elect nobody.
        node.machine.premise = node.config.self();
        ReplicatedLog.overrule(node.config.folder());
        node.start();
      }
      for (Node node : site.nodes) {
        await("it is spent", () -> !Files.exists(node.config.folder().resolve("overrule")));
      }
      for (Node node : site.nodes) {
        node.stop();
        node.machine.premise = "";
      }
      site.startAll().assertNothingLost();
      assertTrue(survivor.log().lastOverrule().isPresent());
    }
  }

  private static void compactAt(TestSite site, int ids) {
    Node leader = site.leaderFirst().getFirst();
    while (leader.machine.ids().size() < ids) {
      site.tryAppend(leader.log(), 100);
      site.assertNothingLost();
    }
    site.assertNothingLost();
    site.nodes.forEach(Node::compact);
  }

  @Test
  void votersWithDifferentPremisesMakeNoMajority() throws IOException {
    try (TestSite site = new TestSite(folder, 3, config -> config)) {
      Node odd = site.nodes.getFirst();
      odd.machine.premise = "another secret";
      for (Node node : site.nodes) node.start();
      site.append(site.nodes.get(1), 5, 100);
      site.nodes.getLast().stop();
      TestSite.refusal(site.nodes.get(1).log().append(IdMachine.entry(99, 8)));
      assertFalse(odd.log().caughtUp());
      assertEquals(List.of(), odd.machine.ids());
    }
  }

  @Test
  void aCheckpointIsLentOnlyToAVoterOfTheSameLog() throws IOException {
    try (TestSite site = TestSite.started(folder, 3)) {
      compactAt(site, 5);
      Node stranger = site.nodes.getLast();
      stranger.stop();
      Peers peers = new Peers(stranger.listen(), stranger.config.voters().all());
      Exception refusal =
          assertThrows(
              IOException.class,
              () -> peers.ask("0-0", "raft.checkpoint", new byte[] {'x'}, Duration.ofMinutes(1)));
      assertTrue(String.valueOf(refusal.getMessage()).contains("does not serve that log"));
    }
  }

  private static void assertStaysOut(TestSite site, Node stranger) throws IOException {
    List<String> before = contents(stranger);
    for (Node node : site.nodes) if (node.running().isEmpty()) node.start();
    stranger.awaitStatus("Set its data folder aside");
    await("it is a trouble", () -> stranger.log().diskTrouble().isPresent());
    site.append(site.leaderFirst().getFirst(), 5, 100);
    assertFalse(stranger.log().caughtUp());
    assertEquals(before, contents(stranger));
    stranger.wipe();
    site.startAll().assertNothingLost();
  }

  private static List<String> contents(Node node) throws IOException {
    List<String> names = new ArrayList<>();
    for (Path segment : node.segments()) names.add(ContentName.of(segment));
    return names;
  }
}
