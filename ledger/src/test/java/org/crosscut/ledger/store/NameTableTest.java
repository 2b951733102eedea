package org.crosscut.ledger.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Unavailable;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.Disk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NameTableTest {
  private record Value(int bin, String hex) {}

  @TempDir Path folder;
  private final List<Throwable> damage = new ArrayList<>();

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4})
  void itAnswersAsAMapDoesThroughCorrectionsMergesForgettingAndRestarts(int seed)
      throws IOException {
    Random random = new Random(seed);
    int memtable = 2 << 2 * seed;
    int[] all = IntStream.range(0, 5000).toArray();
    List<Integer> bins = new ArrayList<>(IntStream.range(0, seed * seed * 12).boxed().toList());
    int nextBin = bins.size();
    Map<Integer, Value> model = new HashMap<>();
    NameTable table = new NameTable(scratch(), memtable);
    for (int step = 0; step < 400; step++) {
      for (int puts = random.nextInt(60); puts > 0; puts--) {
        int key = random.nextInt(random.nextBoolean() ? 200 : all.length);
        int bin = bins.get(random.nextInt(bins.size()));
        byte[] value = new byte[random.nextInt(random.nextInt(10) == 0 ? 256 : 34)];
        random.nextBytes(value);
        put(table, key, model.containsKey(key), bin, value);
        model.put(key, new Value(bin, HexFormat.of().formatHex(value)));
      }
      if (random.nextInt(4) == 0) {
        int gone = bins.set(random.nextInt(bins.size()), nextBin++);
        table.forget(gone);
        model.values().removeIf(value -> value.bin == gone);
      } else if (random.nextInt(40) == 0) {
        table = restart(table, memtable);
      }
      assertEquals(model, find(table, all), "step " + step);
    }
    table.close();
  }

  @Test
  void aForgottenCorrectionDoesNotBringTheOriginalBack() throws IOException {
    try (NameTable table = new NameTable(scratch(), 16)) {
      for (int key = 0; key < 1024; key++) put(table, key, false, 0, new byte[1]);
      settle(table);
      put(table, 7, true, 1, new byte[2]);
      for (int key = 2000; key < 2063; key++) put(table, key, false, 1, new byte[1]);
      table.forget(1);
      settle(table);
      assertEquals(List.of(1), List.copyOf(find(table, 7, 8, 2000).keySet()));
    }
  }

  @Test
  void aSteadyFeedTakesASteadyDiskInFewFiles() throws IOException {
    int aBin = 40_000;
    try (NameTable table = new NameTable(scratch(), 256)) {
      for (int bin = 0; bin < 30; bin++) {
        for (int key = bin * aBin; key < (bin + 1) * aBin; key++) {
          put(table, key, false, bin, new byte[13]);
        }
        if (bin >= 8) table.forget(bin - 8);
        settle(table);
        assertTrue(Disk.list(Disk.list(folder.resolve("scratch")).getFirst()).size() < 20);
        assertTrue(Disk.bytesUnder(folder) < 2 * 25 * 8 * aBin);
      }
      IntStream.range(0, 30).forEach(table::forget);
      settle(table);
      assertTrue(Disk.list(Disk.list(folder.resolve("scratch")).getFirst()).isEmpty());
    }
  }

  /** Merges that end out of order leave such files. */
  @Test
  void smallFilesBetweenLargeOnesAreMerged() throws IOException {
    try (NameTable table = new NameTable(scratch(), 4)) {
      Path checkpoint = Files.createDirectory(folder.resolve("checkpoint"));
      ByteWriter manifest = new ByteWriter();
      try (NameTable unmerged = new NameTable(new Scratch(folder.resolve("full"), () -> 0), 999)) {
        int[] sizes = {400, 4, 40, 4, 40, 4};
        for (int file = 0, key = 0; file < 6 * sizes.length; file++) {
          for (int left = sizes[file % sizes.length]; left > 0; left--)
            put(unmerged, key++, false, 0, new byte[1]);
          unmerged.checkpoint(Files.createTempDirectory(folder, "saved"), new ByteWriter());
        }
        unmerged.checkpoint(checkpoint, manifest);
      }

      table.restore(checkpoint, new ByteReader(manifest.toArray()));
      settle(table);
      assertTrue(files() < 12, files() + " files");
    }
  }

  @Test
  void theWriterMergesIfNoOtherThreadDoes() throws IOException {
    Thread writer = Thread.currentThread();
    LongSupplier room = () -> Thread.currentThread().equals(writer) ? Long.MAX_VALUE : 0;
    int[] keys = IntStream.range(0, 4000).toArray();
    try (NameTable table = new NameTable(new Scratch(folder.resolve("scratch"), room), 4)) {
      for (int key : keys) {
        put(table, key, false, 0, new byte[1]);
        assertTrue(files() <= 48);
      }
      assertEquals(keys.length, find(table, keys).size());
    }
  }

  private int files() throws IOException {
    return Disk.list(Disk.list(folder.resolve("scratch")).getFirst()).size();
  }

  @Test
  void namesThatCouldNotBeWrittenAreFoundAndSavedLater() throws IOException {
    NameTable table = new NameTable(scratch(), 600);
    Path home = Disk.list(folder.resolve("scratch")).getFirst();
    Files.delete(home);
    int[] keys = IntStream.range(0, 1500).toArray();
    for (int put = 0; put < 2000; put++) {
      put(table, put % keys.length, put >= keys.length, 0, new byte[put / keys.length]);
    }
    Map<Integer, Value> known = find(table, keys);
    assertEquals(keys.length, known.size());
    assertEquals(new Value(0, "00"), known.get(499));
    Files.createDirectory(home);
    try (NameTable restarted = restart(table, 600)) {
      assertEquals(known, find(restarted, keys));
    }
  }

  @Test
  void closingDeletesNothing() throws IOException {
    Scratch scratch = scratch();
    try (NameTable table = new NameTable(scratch, 16)) {
      for (int key = 0; key < 16; key++) put(table, key, false, 0, new byte[1]);
    }
    try (Stream<Path> files = Files.walk(folder)) {
      assertEquals(1, files.filter(Files::isRegularFile).count());
    }
  }

  @Test
  void noChangedByteGivesAWrongAnswer() throws IOException {
    int[] keys = IntStream.range(0, 300).toArray();
    try (NameTable table = new NameTable(scratch(), keys.length)) {
      for (int key : keys) put(table, key, false, key % 5, new byte[] {(byte) key});
      Map<Integer, Value> sound = find(table, keys);
      Path path = Disk.list(Disk.list(folder.resolve("scratch")).getFirst()).getFirst();
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        for (long at = 0; at < file.length(); at += 7) {
          flip(file, at);
          assertThrows(FormatException.class, () -> Scratch.verify(path), "byte " + at);
          damage.clear();
          try {
            assertEquals(sound, find(table, keys), "byte " + at);
          } catch (Unavailable e) {
            assertFalse(damage.isEmpty());
          }
          flip(file, at);
        }
      }
      Scratch.verify(path);
    }
  }

  private static void flip(RandomAccessFile file, long at) throws IOException {
    file.seek(at);
    int old = file.read();
    file.seek(at);
    file.write(old ^ 1 << at % Byte.SIZE);
  }

  private Scratch scratch() throws IOException {
    return new Scratch(folder.resolve("scratch")).reportingTo(damage::add);
  }

  private NameTable restart(NameTable table, int memtable) throws IOException {
    Path checkpoint = Files.createTempDirectory(folder, "checkpoint");
    ByteWriter manifest = new ByteWriter();
    table.checkpoint(checkpoint, manifest);
    table.close();
    NameTable restored = new NameTable(scratch(), memtable);
    restored.restore(checkpoint, new ByteReader(manifest.toArray()));
    Disk.deleteTree(checkpoint);
    return restored;
  }

  private static void settle(NameTable table) {
    while (!table.isTidy()) LockSupport.parkNanos(1_000_000);
  }

  private static void put(NameTable table, int key, boolean known, int bin, byte[] value) {
    table.put(high(key), low(key), known, bin, value, 0, value.length);
  }

  /** By place among the keys. */
  private static Map<Integer, Value> find(NameTable table, int... keys) throws IOException {
    Map<Integer, Value> found = new HashMap<>();
    table.findAll(
        Arrays.stream(keys).map(NameTableTest::high).toArray(),
        Arrays.stream(keys).mapToLong(NameTableTest::low).toArray(),
        keys.length,
        (index, bin, bytes, from, to) ->
            found.put(index, new Value(bin, HexFormat.of().formatHex(bytes, from, to))));
    return found;
  }

  private static int high(int key) {
    return new SplittableRandom(key).nextInt();
  }

  /** Each two keys differ only in their last bits. */
  private static long low(int key) {
    return new SplittableRandom(key / 2).nextLong();
  }
}
