package org.crosscut.site.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.Disk;
import org.crosscut.site.audit.AuditEntry.Action;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class AuditTrailTest {
  private static final int FILE_BYTES = 1000;
  private static final int LEVEL = 2;
  private static final int FILES = 4;

  @TempDir Path folder;

  private static AuditEntry lookUp(String account) {
    return new AuditEntry(
        Instant.EPOCH,
        Action.LOOK_UP_ACCOUNT,
        "ann",
        "::1",
        200,
        1L,
        account,
        null,
        null,
        null,
        null);
  }

  private static List<Long> numbers(AuditTrail.Excerpt excerpt) {
    return excerpt.lines().stream().map(AuditLine::number).toList();
  }

  private static List<String> accounts(AuditTrail.Excerpt excerpt) {
    return excerpt.lines().stream().map(line -> String.valueOf(line.entry().account())).toList();
  }

  private AuditTrail open() throws IOException {
    return new AuditTrail(folder, () -> 0, FILE_BYTES, FILES, Duration.ZERO);
  }

  @Test
  void rotationBoundsTheDiskAndEveryKeptLineCanBePagedTo() throws IOException {
    for (int restart = 0; restart < 10; restart++) {
      try (AuditTrail trail = open()) {
        for (int i = 0; i < 10; i++) trail.append(lookUp("a"), LEVEL);
      }
    }
    assertEquals(FILES, Disk.list(folder).size());
    assertTrue(Disk.bytesUnder(folder) < FILES * (FILE_BYTES + 200));
    try (AuditTrail trail = open()) {
      long oldest = numbers(trail.read(0, 1)).getFirst();
      assertTrue(oldest > 1 && oldest < 90);
      for (long after = oldest - 1; after <= 101; after++) {
        assertEquals(
            LongStream.rangeClosed(after + 1, 100).limit(7).boxed().toList(),
            numbers(trail.read(after, 7)));
      }
    }
  }

  @Test
  void noFloodPushesOutALineThatIsYoung() throws IOException {
    try (AuditTrail trail =
        new AuditTrail(folder, () -> 0, FILE_BYTES, FILES, Duration.ofDays(30))) {
      trail.append(lookUp("first"), LEVEL);
      for (int i = 0; i < 100; i++) trail.append(lookUp("flood"), LEVEL);
      assertEquals(List.of("first"), accounts(trail.read(0, 1)));

      FileTime old = FileTime.from(Instant.now().minus(Duration.ofDays(31)));
      Files.setLastModifiedTime(Disk.list(folder).getFirst(), old);
      for (int i = 0; i < 100; i++) trail.append(lookUp("flood"), LEVEL);
      assertEquals(List.of("flood"), accounts(trail.read(0, 1)));
    }
  }

  @Test
  void aHolderThatFloodsWaitsAndNobodyElseDoes() {
    AtomicLong nanos = new AtomicLong(-5);
    Quotas quotas = new Quotas(1000, Duration.ofSeconds(10), nanos::get);
    for (int line = 0; line < 10; line++) {
      assertFalse(quotas.isSpent("ann"));
      quotas.spend("ann", 100);
    }
    assertTrue(quotas.isSpent("ann"));
    assertFalse(quotas.isSpent("bob"));
    nanos.addAndGet(Duration.ofSeconds(1).toNanos());
    assertFalse(quotas.isSpent("ann"));
    quotas.spend("ann", 100);
    assertTrue(quotas.isSpent("ann"));
  }

  @Test
  @Timeout(60)
  void linesThatAFailedSyncHasLostAreWrittenAgainBeforeAnyOther() throws Exception {
    AtomicBoolean failsOnce = new AtomicBoolean();
    Path file = folder.resolve("0000000000000001.jsonl");
    AuditTrail.Syncer disk =
        _ -> {
          if (failsOnce.getAndSet(false)) throw new IOException("EIO");
        };
    try (AuditTrail trail =
        new AuditTrail(folder, () -> 0, FILE_BYTES, FILES, Duration.ZERO, disk)) {
      trail.append(lookUp("a"), LEVEL);
      trail.awaitSynced();
      byte[] onTheDisk = Files.readAllBytes(file);
      Path inTheWay = Files.createDirectory(folder.resolve("0000000000000002.jsonl.tmp"));
      synchronized (trail) {
        trail.append(lookUp("b"), LEVEL);
        failsOnce.set(true);
      }
      assertThrows(IOException.class, trail::awaitSynced);
      assertTrue(trail.trouble().orElseThrow().startsWith("cannot sync the audit log"));
      assertThrows(IOException.class, () -> trail.append(lookUp("refused"), LEVEL));

      Files.delete(inTheWay);
      while (trail.trouble().isPresent()) Thread.sleep(10);
      trail.append(lookUp("c"), LEVEL);
      assertEquals(List.of("a", "b", "c"), accounts(trail.read(0, 9)));
      Files.write(file, onTheDisk);
      assertEquals(List.of("a", "b", "c"), accounts(trail.read(0, 9)));
      assertEquals(List.of(1L, 2L, 3L), numbers(trail.read(0, 9)));
    }
  }

  @Test
  void aLineThatAPowerCutCouldLoseIsNotServed() throws IOException {
    AtomicLong syncs = new AtomicLong();
    try (AuditTrail trail =
        new AuditTrail(
            folder, () -> 0, FILE_BYTES, FILES, Duration.ZERO, _ -> syncs.incrementAndGet())) {
      trail.append(lookUp("a"), LEVEL);
      assertEquals(List.of("a"), accounts(trail.read(0, 9)));
      assertTrue(syncs.get() > 0);
    }
  }

  @Test
  void anActionThatTheOlderReleaseLacksIsKeptFromItUntilTheLevelRises() {
    AuditLine line =
        AuditLine.of(
            1,
            new AuditEntry(
                Instant.EPOCH,
                Action.LIMIT_NAMES,
                "ann",
                "::1",
                200,
                null,
                null,
                null,
                "9",
                null,
                null));
    assertFalse(line.encode(2).contains("\"action\""));
    assertTrue(line.encode(3).contains("\"action\":\"limit_names\""));
    assertEquals(Optional.of(line), AuditLine.decode(line.encode(2)));
  }

  @Test
  void aTraceThatIsAskedForAtLevelThreeLeavesALineThatItsReleaseCanRead() {
    AuditEntry start =
        new AuditEntry(
            Instant.EPOCH,
            Action.START_TRACE,
            "ann",
            "::1",
            409,
            null,
            "a",
            null,
            null,
            null,
            "why");
    AuditLine line = AuditLine.of(1, start);
    AuditEntry older = AuditLine.decode(line.encode(3)).orElseThrow().entry();
    assertEquals(Action.OTHER_CALL, older.action());
    assertEquals("start_trace", older.subject());
    assertEquals(Optional.of(line), AuditLine.decode(line.encode(4)));
  }

  @Test
  void aTrailWhoseFolderIsDeletedGoesOnInANewOne() throws IOException {
    try (AuditTrail trail = open()) {
      trail.append(lookUp("a"), LEVEL);
      Disk.deleteTree(folder);
      trail.append(lookUp("b"), LEVEL);
      assertEquals(List.of("b"), accounts(trail.read(0, 9)));
      assertEquals(List.of(2L), numbers(trail.read(0, 9)));
    }
  }

  @Test
  void anIdCannotForgeALine() throws IOException {
    String forged = "é🏦\"}\r\n" + AuditLine.of(2, lookUp("forged")).encode(LEVEL) + "\n";
    try (AuditTrail trail = open()) {
      trail.append(lookUp(forged), LEVEL);
      assertEquals(List.of(forged), accounts(trail.read(0, 9)));
    }
  }

  @Test
  void aLineTornAtAnyByteIsReportedAndHarmsNoOther() throws IOException {
    String whole = AuditLine.of(1, lookUp("first")).encode(LEVEL) + "\n";
    String torn = AuditLine.of(2, lookUp("torn")).encode(LEVEL);
    for (int length = 1; length < torn.length(); length++) {
      Files.writeString(
          folder.resolve("0000000000000001.jsonl"), whole + torn.substring(0, length));
      try (AuditTrail trail = open()) {
        trail.append(lookUp("next"), LEVEL);
        assertEquals(List.of("first", "next"), accounts(trail.read(0, 9)));
        assertEquals(1, trail.read(0, 9).damaged());
      }
    }
  }

  @Test
  void damageAtTheEndGivesNoNumberTwice() throws IOException {
    Path file = folder.resolve("0000000000000001.jsonl");
    try (AuditTrail trail = open()) {
      for (int i = 0; i < 4; i++) trail.append(lookUp("a" + i), LEVEL);
    }
    byte[] whole = Files.readAllBytes(file);
    for (int from = 0; from < whole.length; from += 7) {
      byte[] damaged = whole.clone();
      Arrays.fill(damaged, from, whole.length, (byte) 0);
      Files.write(file, damaged);
      try (AuditTrail trail = open()) {
        trail.append(lookUp("next"), LEVEL);
        assertEquals(List.of("next"), accounts(trail.read(4, 9)));
      }
    }
  }

  @Test
  void anAlteredLineOrAnotherVersionIsNotBelieved() {
    String line = AuditLine.of(1, lookUp("007")).encode(LEVEL);
    assertEquals(Optional.empty(), AuditLine.decode(line.replace("ann", "bob")));
    String later = new AuditLine(2, 1, lookUp("007")).encode(LEVEL);
    assertThrows(FormatException.class, () -> AuditLine.decode(later));
  }

  @Test
  void linesFromManyThreadsAreNumberedWithoutGaps() throws IOException {
    try (AuditTrail trail = new AuditTrail(folder, () -> 0, 20_000, 100, Duration.ZERO)) {
      IntStream.range(0, 2000)
          .parallel()
          .forEach(i -> {
            try {
              trail.append(lookUp("a" + i), LEVEL);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
      AuditTrail.Excerpt all = trail.read(0, 9999);
      assertEquals(LongStream.rangeClosed(1, 2000).boxed().toList(), numbers(all));
      assertEquals(2000, Set.copyOf(accounts(all)).size());
      assertEquals(Optional.of(lookUp("a7")), trail.newest(entry -> "a7".equals(entry.account())));
    }
  }
}
