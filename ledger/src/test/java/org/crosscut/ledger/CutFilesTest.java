package org.crosscut.ledger;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.codec.Envelope;
import org.crosscut.ledger.store.StoredPage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CutFilesTest {
  private final AtomicInteger calls = new AtomicInteger();

  @TempDir Path folder;
  private LocalLedger own;
  private LocalLedger other;
  private byte[] list;
  private List<Path> segments;
  private ShardSource voters;
  private List<List<Shards.Total>> expected;

  @BeforeEach
  void loadTwoVoters() throws IOException {
    own = load("own");
    other = load("other");
    list = own.cut().files();
    try (Stream<Path> files = Files.walk(folder.resolve("own"))) {
      segments = files.filter(file -> file.toString().endsWith(".segment")).toList();
    }
    assertFalse(segments.isEmpty());
    Snapshot cut = other.cut();
    expected = pairs(cut);
    voters =
        (shard, request) -> {
          calls.incrementAndGet();
          return cut.answer(shard, request);
        };
  }

  /** One shard is long enough to come in pieces. */
  private LocalLedger load(String name) {
    LocalLedger ledger = new LocalLedger(folder.resolve(name), List.of("a", "b"), 0);
    for (int i = 0; i < 90_000; i++) {
      ledger.add("a", i < 3000 ? "payer" + i : "employer", "b", "payee" + i, i + "12345678.91");
    }
    return ledger;
  }

  @AfterEach
  void close() {
    own.close();
    other.close();
  }

  @Test
  void namesComeFromTheirFileOrElseNotAtAll() throws IOException {
    Snapshot cut = own.cut();
    byte[] place = cut.accounts().pageOrPlace(0);
    while (place.length > 1000) {
      LockSupport.parkNanos(1_000_000);
      place = cut.accounts().pageOrPlace(0);
    }
    assertArrayEquals(cut.namePage(0), NamePage.fetch(place).orElseThrow());
    assertArrayEquals(cut.namePage(1), NamePage.fetch(cut.accounts().pageOrPlace(1)).orElseThrow());

    Path file = StoredPage.read(Envelope.read("crosscut.names-place", 1, place)).file();
    try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
      bytes.writeLong(-1);
    }
    assertTrue(NamePage.fetch(place).isEmpty());
    Files.delete(file);
    assertTrue(NamePage.fetch(place).isEmpty());
  }

  @Test
  void soundFilesNeedNoCallEvenOnceTheyAreDeleted() throws IOException {
    try (CutFiles files = new CutFiles(list, voters)) {
      for (Path segment : segments) Files.delete(segment);
      assertTrue(expected.equals(pairs(files)));
      assertEquals(0, calls.get());
    }
  }

  @Test
  void aRankThatCannotOpenThemCallsTheVoters() throws IOException {
    Files.delete(segments.getLast());
    for (byte[] given : List.of(list, new byte[0])) {
      try (CutFiles files = new CutFiles(given, voters)) {
        assertAnsweredByVoters(files);
      }
    }
  }

  @Test
  void aBitThatFlipsBeforeOrAfterTheFirstReadingChangesNoSum() throws IOException {
    Random random = new Random(1);
    for (int trial = 0; trial < 6; trial++) {
      try (CutFiles files = new CutFiles(list, voters)) {
        if (trial % 2 == 1) assertTrue(expected.equals(pairs(files)));
        long place = random.nextLong(Files.size(segments.getFirst()) * 9 / 10);
        flip(place);
        assertAnsweredByVoters(files);
        flip(place);
      }
    }
  }

  @Test
  void aFileThatIsCutShortChangesNoSum() throws IOException {
    try (CutFiles files = new CutFiles(list, voters);
        RandomAccessFile file = new RandomAccessFile(segments.getFirst().toFile(), "rw")) {
      file.setLength(file.length() / 2);
      assertAnsweredByVoters(files);
    }
  }

  private void flip(long place) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(segments.getFirst().toFile(), "rw")) {
      file.seek(place);
      int flipped = file.read() ^ 2;
      file.seek(place);
      file.write(flipped);
    }
  }

  private void assertAnsweredByVoters(CutFiles files) {
    calls.set(0);
    assertTrue(expected.equals(pairs(files)));
    assertTrue(calls.get() > 0);
  }

  private static List<List<Shards.Total>> pairs(ShardSource source) {
    return IntStream.range(0, Snapshot.SHARDS)
        .mapToObj(shard -> Shards.paidBy(source.shard(shard), Shards.Wanted.ALL))
        .toList();
  }
}
