package org.crosscut.net.store;

import static org.crosscut.net.TestNetwork.await;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.crosscut.base.Unavailable;
import org.crosscut.base.files.ContentName;
import org.crosscut.base.files.Disk;
import org.crosscut.net.TestNetwork;
import org.crosscut.net.raft.VoterSet;
import org.crosscut.net.rpc.Rpc;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileStoreTest {
  private static final byte[] CONTENT = TestNetwork.randomBytes(2 * FileCopy.PIECE_BYTES, 1);
  private static final String NAME = ContentName.of(CONTENT);

  @TempDir Path folder;
  private final List<Rpc> rpcs = new ArrayList<>();
  private final List<FileStore> stores = new ArrayList<>();

  private final Set<Integer> full = ConcurrentHashMap.newKeySet();

  @BeforeEach
  void startTwoOfThree() throws IOException {
    rpcs.addAll(new TestNetwork(folder.resolve("keys"), 3).startSite(0, 3));
    open(0);
    open(1);
  }

  @AfterEach
  void stop() {
    stores.forEach(FileStore::close);
    rpcs.forEach(Rpc::close);
  }

  @Test
  void aStoredFileSurvivesItsWriter() throws IOException {
    assertEquals(NAME, stores.getFirst().put(CONTENT));
    rpcs.getFirst().close();
    assertArrayEquals(CONTENT, Files.readAllBytes(open(2).get(NAME)));
  }

  @Test
  void withoutAMajorityNothingCountsAsStored() {
    rpcs.get(1).close();
    assertThrows(Unavailable.class, () -> stores.getFirst().put(CONTENT));
    assertThrows(Unavailable.class, () -> stores.getFirst().get(ContentName.of(new byte[1])));
    assertThrows(IllegalArgumentException.class, () -> stores.getFirst().get("../keys"));
  }

  @Test
  void aDamagedCopyIsNeverReturned() throws IOException {
    stores.getFirst().put(CONTENT);
    damage(fileAt(0, NAME));
    assertArrayEquals(CONTENT, Files.readAllBytes(stores.getFirst().get(NAME)));
    damage(fileAt(0, NAME));
    damage(fileAt(1, NAME));
    assertThrows(Unavailable.class, () -> stores.getFirst().get(NAME));
  }

  @Test
  void aFileIsLostOnlyOnceEveryVoterHasSaidThatItLacksIt() throws IOException {
    assertFalse(stores.getFirst().fetch(NAME));
    open(2);
    assertTrue(stores.getFirst().fetch(NAME));
    assertFalse(stores.getFirst().holds(NAME));

    stores.getFirst().put(CONTENT);
    await("all have it", () -> stores.stream().allMatch(store -> store.holds(NAME)));
    for (int node = 0; node < 3; node++) damage(fileAt(node, NAME));
    await("damaged copies count as none", () -> stores.getFirst().fetch(NAME));
    assertFalse(stores.getFirst().holds(NAME));
  }

  @Test
  void aBrokenCopyResumesWhereItStopped() throws IOException {
    stores.getFirst().put(CONTENT);
    FileStore late = open(2);
    Files.write(fileAt(2, NAME + ".part"), Arrays.copyOf(CONTENT, 1000));
    // Both sources now have a bad start, so only a copy that skips it can succeed.
    damage(fileAt(0, NAME));
    damage(fileAt(1, NAME));
    assertArrayEquals(CONTENT, Files.readAllBytes(late.get(NAME)));
  }

  @Test
  void aFileOutlastsTheGraceUntilItIsReleased() {
    String earlier = stores.getFirst().put(new byte[2]);
    List<Long> moments = stores.stream().map(store -> store.heldSoFar().orElseThrow()).toList();
    String later = stores.getFirst().put(new byte[1]);
    for (int node = 0; node < 2; node++) {
      Path laterFile = fileAt(node, later);
      Path earlierFile = fileAt(node, earlier);
      stores.get(node).retain(Set.of());
      stores.get(node).release(moments.get(node));
      await("the released one is gone", () -> !Files.exists(earlierFile));
      assertTrue(Files.exists(laterFile));
      releaseAll(stores.get(node));
      await("the other is gone", () -> !Files.exists(laterFile));
    }
  }

  @Test
  void aVoterThatRestartsHoldsWhatItFinds() throws IOException {
    Files.createDirectories(folder.resolve("store2"));
    Files.write(fileAt(2, NAME), CONTENT);
    FileStore restarted = open(2);
    restarted.retain(Set.of());
    // Older than any grace: a file that came later, and is no one's, has been swept.
    Path stray = Files.write(fileAt(2, ContentName.of(new byte[0])), new byte[0]);
    await("the stray file is gone", () -> !Files.exists(stray));
    assertTrue(Files.exists(fileAt(2, NAME)));
    releaseAll(restarted);
    await("the released one is gone", () -> !Files.exists(fileAt(2, NAME)));
  }

  @Test
  void rotThatLeavesTheModificationTimeIsMendedOrReported() throws IOException {
    FileStore store = stores.getFirst();
    store.put(CONTENT);
    rot(fileAt(0, NAME));
    assertArrayEquals(CONTENT, store.read(NAME));
    assertEquals(1, store.losses());
    assertFalse(store.lacks(NAME));

    rot(fileAt(0, NAME));
    rot(fileAt(1, NAME));
    store.doubt(NAME);
    assertThrows(Unavailable.class, () -> store.get(NAME));
    assertTrue(store.lacks(NAME));
  }

  @Test
  void aFullDiskStoresNothingUntilThereIsRoom() throws IOException {
    full.add(1);
    assertThrows(Unavailable.class, () -> stores.getFirst().put(CONTENT));
    assertThrows(Unavailable.class, () -> stores.get(1).put(new byte[1]));
    assertThrows(Unavailable.class, () -> stores.get(1).get(NAME));
    assertEquals(List.of(), Disk.list(folder.resolve("store1")));
    full.clear();
    assertArrayEquals(CONTENT, stores.get(1).read(NAME));
  }

  @Test
  void confirmingMendsAMajorityThatWasLostOrFails() throws IOException {
    stores.getFirst().put(CONTENT);
    for (int node = 0; node < 2; node++) {
      Files.delete(fileAt(node, NAME));
      stores.getFirst().confirm(List.of(NAME));
      assertArrayEquals(CONTENT, Files.readAllBytes(fileAt(node, NAME)));
    }
    List<String> withUnknown = List.of(NAME, ContentName.of(new byte[3]));
    assertThrows(Unavailable.class, () -> stores.getFirst().confirm(withUnknown));
  }

  @Test
  void retainFetchesWhatIsListedAndDeletesTheRest() throws IOException {
    String kept = stores.getFirst().put(new byte[0]);
    stores.getFirst().put(CONTENT);
    open(2);
    stores.forEach(store -> store.retain(Set.of(kept)));
    releaseAll(stores.getFirst());
    await("the newcomer has its copy", () -> Files.exists(fileAt(2, kept)));
    await("the other file is gone", () -> !Files.exists(fileAt(0, NAME)));
    assertTrue(Files.exists(fileAt(0, kept)));
  }

  private FileStore open(int node) throws IOException {
    List<String> voters = rpcs.stream().map(Rpc::self).toList();
    Path files = folder.resolve("store" + node);
    stores.add(
        new FileStore(
            files,
            () -> VoterSet.first(voters),
            rpcs.get(node),
            Duration.ofMillis(50),
            _ -> !full.contains(node)));
    return stores.getLast();
  }

  private static void releaseAll(FileStore store) {
    store.heldSoFar().ifPresent(store::release);
  }

  private static void rot(Path file) throws IOException {
    FileTime before = Files.getLastModifiedTime(file);
    damage(file);
    Files.setLastModifiedTime(file, before);
  }

  private Path fileAt(int node, String name) {
    return folder.resolve("store" + node).resolve(name);
  }

  private static void damage(Path file) throws IOException {
    byte[] bytes = CONTENT.clone();
    bytes[0]++;
    Files.setLastModifiedTime(Files.write(file, bytes), FileTime.fromMillis(0));
  }
}
