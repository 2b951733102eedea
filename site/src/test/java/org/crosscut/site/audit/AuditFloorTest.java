package org.crosscut.site.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosscut.base.files.Disk;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A collector asks for the lines after its place, so none may get a number that was given. */
class AuditFloorTest {
  private static final String MAIN = "audit/main";

  @TempDir Path data;
  @TempDir Path otherDisk;
  private Optional<String> overrule = Optional.empty();
  private long loss;

  @Test
  void aRestartLeavesNoGapAndNorDoesAnUpgrade() throws IOException {
    long first = runOn(data);
    assertEquals(first + 1, runOn(data));
    Files.delete(data.resolve(MAIN + ".floor"));
    assertEquals(first + 2, runOn(data));
  }

  @Test
  void anEmptyDiskGivesNoNumberAgain() throws IOException {
    long place = runOn(data);
    assertTrue(runOn(otherDisk) > place + 1);
  }

  @Test
  void norDoesAnOldCopyWhoseFirstRunWritesNothing() throws IOException {
    runOn(data);
    try (Stream<Path> all = Files.walk(data)) {
      for (Path each : all.skip(1).toList())
        Files.copy(each, otherDisk.resolve(data.relativize(each)));
    }
    long place = runOn(data);
    open(otherDisk).close();
    assertTrue(runOn(otherDisk) > place + 1);
  }

  @Test
  void norASnapshotOfWhichTheOperatorTells() throws IOException {
    long place = loseALineInPlace();
    AuditFloor.raise(data);
    assertTrue(runOn(data) > place + 1);
  }

  @Test
  void norOneThatIsOverruledWhileItRunsWhichLeavesOneGap() throws IOException {
    long place = loseALineInPlace();
    long next;
    try (AuditTrail trail = open(data)) {
      overrule = Optional.of("an order");
      next = appendTo(trail);
    }
    assertTrue(next > place + 1);
    assertEquals(next + 1, runOn(data));
  }

  @Test
  void norOneThatItsBankHasNoticed() throws IOException {
    long place = loseALineInPlace();
    loss = 7;
    long next = runOn(data);
    assertTrue(next > place + 1);
    assertEquals(next + 1, runOn(data));
  }

  @Test
  @KnownBug("a disk that is rolled back in place, with no overrule, gives audit numbers again")
  void norAnyOtherSnapshot() throws IOException {
    long place = loseALineInPlace();
    assertTrue(runOn(data) > place);
  }

  @Test
  void itsCollectorShowsThatThoughTheTrailHasGrownPastItsPlace() throws IOException {
    long first = runOn(data);
    floorOn(data).noteTold(first, 3);
    Path file = data.resolve(MAIN + ".floor");
    Path snapshot = Files.createLink(otherDisk.resolve("floor"), file);
    long place = loseALineInPlace();
    floorOn(data).noteTold(place, 2);
    assertTrue(floorOn(data).mayHaveTold(place));

    Files.move(snapshot, file, StandardCopyOption.REPLACE_EXISTING);
    runOn(data);
    assertEquals(place + 1, runOn(data));
    assertFalse(floorOn(data).mayHaveTold(place));
    assertTrue(floorOn(data).mayHaveTold(first));
  }

  @Test
  void aCollectorKeepsItsPlaceThroughAnUpgradeAndARestore() throws IOException {
    long place = runOn(data);
    Files.delete(data.resolve(MAIN + ".floor"));
    assertTrue(floorOn(data).mayHaveTold(place));
    AuditFloor.raise(data);
    assertTrue(floorOn(data).mayHaveTold(place));
  }

  @Test
  void alsoThroughAReturnToAReleaseThatNotesNoReads() throws IOException {
    floorOn(data).noteTold(runOn(data), 2);
    assertTrue(floorOn(data).mayHaveTold(runOn(data)));
  }

  private long loseALineInPlace() throws IOException {
    runOn(data);
    Path file = Disk.list(data.resolve(MAIN)).getLast();
    byte[] snapshot = Files.readAllBytes(file);
    long lost = runOn(data);
    Files.write(file, snapshot);
    return lost;
  }

  private long runOn(Path disk) throws IOException {
    try (AuditTrail trail = open(disk)) {
      return appendTo(trail);
    }
  }

  private AuditTrail open(Path disk) throws IOException {
    return new AuditTrail(disk.resolve(MAIN), floorOn(disk), 9000, 4, Duration.ZERO);
  }

  private AuditFloor floorOn(Path disk) throws IOException {
    return new AuditFloor(disk.resolve(MAIN), () -> overrule, () -> loss);
  }

  /** Returns the new line's number, once the clock has ticked. */
  private static long appendTo(AuditTrail trail) throws IOException {
    trail.append(
        new AuditEntry(
            Instant.EPOCH,
            Action.LOOK_UP_ACCOUNT,
            "ann",
            "::1",
            200,
            1L,
            "a",
            null,
            null,
            null,
            null),
        3);
    long startMillis = System.currentTimeMillis();
    while (System.currentTimeMillis() <= startMillis) Thread.onSpinWait();
    return trail.read(0, 9).lines().getLast().number();
  }
}
