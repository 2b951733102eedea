package org.crosscut.bank.node;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OriginTest {
  private static final Origin.Standing VOUCHED = new Origin.Standing(true, null, false);

  @TempDir Path folder;

  @BeforeEach
  void runOnce() {
    Origin first = start("data");
    assertEquals(new Origin.Standing(false, null, false), first.standing());
    first.vouch();
  }

  @Test
  void aFolderThatRestartsOrIsRenamedIsTheSame() throws IOException {
    assertEquals(VOUCHED, start("data").standing());
    Files.move(folder.resolve("data"), folder.resolve("moved"));
    Origin moved = new Origin(file("moved"), "new key");
    moved.open();
    assertEquals(VOUCHED, moved.standing());
    assertEquals(List.of("key", "new key"), moved.keys());
  }

  @Test
  void aCopyStaysOneAcrossRestartsUntilItIsVouchedFor() throws IOException {
    Files.createDirectory(folder.resolve("copy"));
    Files.copy(file("data"), file("copy"), COPY_ATTRIBUTES);
    Origin.Standing noticed = start("copy").standing();
    assertNotNull(noticed.copy());
    Origin again = start("copy");
    assertEquals(noticed, again.standing());
    again.vouch();
    assertEquals(VOUCHED, start("copy").standing());
  }

  @Test
  void aBackupThatIsWrittenOverTheFolderInPlaceIsACopy() throws IOException {
    byte[] backup = Files.readAllBytes(file("data"));
    start("data");
    Files.write(file("data"), backup);
    assertNotNull(start("data").standing().copy());
  }

  @Test
  void aCopyOfAStoppedFolderIsABackupHoweverOftenItCrashesLater() throws IOException {
    assertTrue(copyOf("data", "wreck").standing().isWreck());
    start("data").close();
    assertFalse(copyOf("data", "backup").standing().isWreck());
    assertFalse(copyOf("backup", "again").standing().isWreck());
  }

  private Origin copyOf(String data, String name) throws IOException {
    Files.createDirectory(folder.resolve(name));
    Files.copy(file(data), file(name));
    return start(name);
  }

  @Test
  void aSharedAgeStaysWithItsSetUntilANewVoterHasReachedIt() {
    Origins.Shared three = new Origins.Shared(1, 500);
    assertEquals(three, three.after(new Origins.Shared(1, 400)));
    assertEquals(three, three.after(new Origins.Shared(2, 0)));
    assertEquals(new Origins.Shared(2, 500), three.after(new Origins.Shared(2, 500)));
  }

  @Test
  void onlyGrowingChangesAFoldersAge() {
    Origin first = start("data");
    assertEquals(0, first.age());
    first.grow(1);
    assertTrue(first.age() > 0);
    assertEquals(first.age(), start("data").age());
  }

  @Test
  void anUnreadableFileVouchesForNothing() throws IOException {
    Files.write(file("data"), new byte[20]);
    assertNotNull(start("data").standing().copy());
  }

  private Origin start(String data) {
    Origin origin = new Origin(file(data), "key");
    origin.open();
    return origin;
  }

  private Path file(String data) {
    return folder.resolve(data).resolve("origin");
  }
}
