package org.crosscut.ledger.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Unavailable;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.Disk;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DictionaryTest {
  private static final List<String> STEMS =
      List.of("", "0", "AC", "/", ":", "\0", "ÿ9", "x".repeat(110));
  private static final int RECENT = 3000;

  @TempDir Path folder;
  private final List<Throwable> reported = new CopyOnWriteArrayList<>();
  private Dictionary dictionary;

  @BeforeEach
  void open() throws IOException {
    Scratch scratch = new Scratch(folder.resolve("scratch")).reportingTo(reported::add);
    dictionary = new Dictionary(scratch, RECENT);
  }

  @AfterEach
  void close() {
    dictionary.close();
  }

  @Test
  void recordsOfEveryShapeAreNumberedAsAMapWouldThroughRestores() throws IOException {
    Random random = new Random(1);
    Map<String, Integer> expected = new LinkedHashMap<>();
    while (expected.size() < 3 * Page.RECORDS + 100) {
      List<String> batch =
          Stream.generate(() -> record(random)).limit(random.nextInt(9000)).toList();
      assertArrayEquals(
          batch.stream()
              .mapToInt(one -> expected.computeIfAbsent(one, _ -> expected.size()))
              .toArray(),
          intern(batch));
      if (random.nextInt(8) == 0) restore();
    }
    assertHolds(List.copyOf(expected.keySet()));
    restore();
    assertHolds(List.copyOf(expected.keySet()));
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2})
  void sweptNumbersAreGivenOutAgainWhateverTheFilesHaveCaughtUpWith(int seed) throws IOException {
    Random random = new Random(seed);
    Map<String, Integer> live = new LinkedHashMap<>();
    int most = 0;
    try (Dictionary twin = new Dictionary(new Scratch(folder.resolve("twin")), 1 << 20)) {
      for (int night = 0; night < 14; night++) {
        for (int batches = night == 0 ? 30 : 4; batches > 0; batches--) {
          List<String> batch = Stream.generate(() -> record(random)).limit(8000).toList();
          int[] numbers = intern(batch);
          assertArrayEquals(numbers, twin.intern(bytes(batch), ranges(batch), batch.size()));
          for (int i = 0; i < numbers.length; i++) {
            assertEquals(numbers[i], live.merge(batch.get(i), numbers[i], (known, _) -> known));
          }
          if (random.nextInt(6) == 0) restoreAtOnce();
        }
        most = Math.max(most, live.size());
        // One page loses too few to be filled again.
        int calm = random.nextInt(3);
        live.values()
            .removeIf(number -> random.nextInt(number / Page.RECORDS == calm ? 50 : 4) == 0);
        BitSet inUse = new BitSet();
        live.values().forEach(inUse::set);
        dictionary.sweep(inUse, new BitSet());
        twin.sweep(inUse, new BitSet());
        if (random.nextBoolean()) restoreAtOnce();
        assertEquals(live.size(), dictionary.records());
      }
    }
    Map<String, Integer> paged = new LinkedHashMap<>();
    for (int page = 0; page * Page.RECORDS < dictionary.extent().size(); page++) {
      int first = page * Page.RECORDS;
      dictionary
          .image(page, dictionary.extent())
          .forEach((at, bytes, from, to) ->
              paged.put(new String(bytes, from, to - from, ISO_8859_1), first + at));
    }
    assertEquals(live, paged);
    var _ = restore();
    for (int page = 0; page * Page.RECORDS < dictionary.extent().size(); page++) {
      byte[] place = dictionary.stored(page, dictionary.extent()).orElseThrow().encode();
      PageImage read = StoredPage.read(new ByteReader(place)).image();
      PageImage served = dictionary.image(page, dictionary.extent());
      assertArrayEquals(served.cells(), read.cells());
      assertArrayEquals(served.stems(), read.stems());
    }
    assertTrue(dictionary.extent().size() <= most * 8L / 7);

    dictionary.sweep(new BitSet(), new BitSet());
    assertTrue(Disk.bytesUnder(restore()) < 9L * dictionary.extent().size(), "only holes are left");
  }

  @Test
  @Timeout(60)
  void aMemoGivesTheFilesNumbersAndNoneFromBeforeASweep() {
    Random random = new Random(3);
    List<String> all = Stream.generate(() -> record(random)).distinct().limit(30_000).toList();
    intern(all.subList(0, 20_000));
    Prefix first = dictionary.prefix();
    assertMemoAgrees(all, first);
    assertMemoAgrees(all, new Prefix(100, 0));

    BitSet inUse = new BitSet();
    inUse.set(9_000, 20_000);
    dictionary.sweep(inUse, new BitSet());
    assertFalse(dictionary.hasMemo());
    assertMemoAgrees(all, first);
    intern(all.subList(20_000, 30_000));
    assertMemoAgrees(all, dictionary.prefix());
  }

  @Test
  void itsFilesAreKeptCachedIfTheyFitAlsoWhileTheyAreReplaced() throws IOException {
    List<String> records = numbered(0, 2 * Page.RECORDS);
    AtomicBoolean isOver = new AtomicBoolean();
    Dictionary changing = dictionary;
    CompletableFuture<?> keeper =
        CompletableFuture.runAsync(() -> {
          while (!isOver.get()) changing.keepCached(Long.MAX_VALUE);
        });
    for (int from = 0; from < records.size(); from += 4096)
      intern(records.subList(from, from + 4096));
    while (!dictionary.isTidy()) LockSupport.parkNanos(1_000_000);
    isOver.set(true);
    keeper.join();

    long stored = Disk.bytesUnder(restore());
    long touched = dictionary.keepCached(stored);
    assertTrue(touched > 0.9 * stored && touched <= stored, touched + " of " + stored);
    assertEquals(0, dictionary.keepCached(touched - 1));
    assertEquals(List.of(), reported);
  }

  private void assertMemoAgrees(List<String> records, Prefix prefix) {
    int[] expected = find(records, Math.min(prefix.cursor(), dictionary.extent().cursor()));
    byte[] bytes = bytes(records);
    int[] ranges = ranges(records);
    for (int withMemo = 0; withMemo < 3; withMemo += dictionary.hasMemo() ? 1 : 0) {
      IntStream.range(0, 4)
          .parallel()
          .forEach(_ -> {
            int[] found = dictionary.findMost(bytes, ranges, records.size(), prefix);
            int[] others =
                IntStream.range(0, found.length)
                    .filter(i -> found[i] != expected[i])
                    .map(i -> found[i])
                    .toArray();
            assertTrue(IntStream.of(others).allMatch(number -> number == -1));
            assertTrue(others.length < found.length / 20);
          });
    }
  }

  @Test
  void aFullMemoForgetsSomeRecordsAndConfusesNone() {
    List<String> records = numbered(0, 4000);
    int[] ranges = ranges(records);
    Map<Integer, Integer> byStart = new HashMap<>();
    for (int id = 0; id < records.size(); id++) byStart.put(ranges[2 * id], id);
    List<Integer> asked = new ArrayList<>();
    Memo.Finder finder =
        (some, count) -> {
          asked.add(count);
          return IntStream.range(0, count)
              .map(i -> byStart.getOrDefault(some[2 * i], -1))
              .toArray();
        };
    try (Memo memo = new Memo(2000 * Memo.ENTRY_BYTES, Holes.NONE)) {
      for (int pass = 0; pass < 3; pass++) {
        assertArrayEquals(
            IntStream.range(0, 4000).toArray(),
            memo.find(bytes(records), ranges, 4000, new Extent(Holes.NONE, 4000), finder));
      }
    }
    assertEquals(4000, asked.getFirst());
    assertEquals(2050, asked.getLast(), 50);
  }

  @Test
  void aPageOfTheLongestRecordsWithNothingInCommonIsReadBack() throws IOException {
    List<String> records =
        IntStream.range(0, Page.RECORDS)
            .mapToObj(id -> (id + "x".repeat(254)).substring(0, 254))
            .toList();
    intern(records);
    restore();
    intern(List.of("next"));
    restore();
    assertHolds(Stream.concat(records.stream(), Stream.of("next")).toList());
  }

  @Test
  void aReaderIsUndisturbedByMergesAndIsToldOfTheEnd() {
    List<String> first = numbered(0, 10_000);
    int[] numbers = intern(first);
    CompletableFuture<Void> adding =
        CompletableFuture.runAsync(() ->
            IntStream.range(10, 300).forEach(i -> intern(numbered(1000 * i, 1000 * i + 1000))));
    while (!adding.isDone()) {
      assertArrayEquals(numbers, find(first, numbers.length));
    }
    adding.join();
    dictionary.close();
    assertThrows(Aborted.class, () -> dictionary.get(0));
  }

  /** Above all, an account that is known must never be numbered again. */
  @ParameterizedTest
  @ValueSource(strings = {PageFile.EXTENSION, HashFile.EXTENSION})
  void damageInUseIsReportedAndGivesNoWrongAnswer(String kind) throws IOException {
    List<String> records = numbered(0, Page.RECORDS + 1);
    int[] numbers = intern(records);
    Path file =
        Disk.list(restore()).stream()
            .filter(one -> one.toString().endsWith(kind) && one.toFile().length() > 100_000)
            .findFirst()
            .orElseThrow();
    Random random = new Random(2);
    int noticed = 0;
    try (RandomAccessFile inPlace = new RandomAccessFile(file.toFile(), "rw")) {
      for (int trial = 0; trial < 20; trial++) {
        long at = random.nextLong(inPlace.length());
        int bit = 1 << random.nextInt(8);
        flip(inPlace, at, bit);
        assertThrows(FormatException.class, () -> Scratch.verify(file));
        reported.clear();
        try {
          assertArrayEquals(numbers, intern(records));
          assertHolds(records);
        } catch (Unavailable damaged) {
          assertFalse(reported.isEmpty());
          noticed++;
        }
        flip(inPlace, at, bit);
      }
    }
    assertTrue(noticed >= 10, noticed + " of 20");
    assertHolds(records);
  }

  private static void flip(RandomAccessFile file, long at, int bit) throws IOException {
    file.seek(at);
    int before = file.read();
    file.seek(at);
    file.write(before ^ bit);
  }

  private void assertHolds(List<String> records) {
    assertEquals(records.size(), dictionary.extent().size());
    int half = records.size() / 2;
    assertArrayEquals(
        IntStream.range(0, records.size()).map(id -> id < half ? id : -1).toArray(),
        find(records, half));
    assertArrayEquals(IntStream.range(0, records.size()).toArray(), find(records, records.size()));
    for (int id = 0; id < records.size(); id++) {
      assertEquals(records.get(id), new String(dictionary.get(id), ISO_8859_1));
    }
    List<String> paged = new ArrayList<>();
    for (int page = 0; paged.size() < records.size(); page++) {
      dictionary
          .image(page, dictionary.extent())
          .forEach(
              (_, bytes, from, to) -> paged.add(new String(bytes, from, to - from, ISO_8859_1)));
    }
    assertEquals(records, paged);
  }

  private Path restore() throws IOException {
    while (!dictionary.isTidy()) LockSupport.parkNanos(1_000_000);
    return restoreAtOnce();
  }

  private Path restoreAtOnce() throws IOException {
    Path checkpoint = Files.createTempDirectory(folder, "checkpoint");
    ByteWriter manifest = new ByteWriter();
    dictionary.checkpoint(checkpoint, manifest);
    dictionary.close();
    open();
    dictionary.restore(checkpoint, new ByteReader(manifest.toArray()));
    return checkpoint;
  }

  private int[] intern(List<String> records) {
    return dictionary.intern(bytes(records), ranges(records), records.size());
  }

  private int[] find(List<String> records, int limit) {
    return dictionary.find(
        bytes(records), ranges(records), records.size(), dictionary.extent().at(limit));
  }

  private static List<String> numbered(int from, int to) {
    return IntStream.range(from, to).mapToObj(id -> id % 7 == 0 ? id + "x" : "AC" + id).toList();
  }

  /** Short ones repeat often, and many differ only in their leading zeros. */
  private static String record(Random random) {
    StringBuilder record = new StringBuilder(STEMS.get(random.nextInt(STEMS.size())));
    for (int left = 1 + random.nextInt(14); left > 0; left--) {
      record.append(
          random.nextInt(40) == 0 ? 'e' : (char) ('0' + Math.max(0, random.nextInt(-5, 10))));
    }
    return record.toString();
  }

  private static byte[] bytes(List<String> records) {
    return String.join("", records).getBytes(ISO_8859_1);
  }

  private static int[] ranges(List<String> records) {
    int[] ranges = new int[2 * records.size()];
    for (int i = 0, end = 0; i < records.size(); i++) {
      ranges[2 * i] = end;
      end += records.get(i).length();
      ranges[2 * i + 1] = end;
    }
    return ranges;
  }
}
