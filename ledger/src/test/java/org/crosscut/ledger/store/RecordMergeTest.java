package org.crosscut.ledger.store;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordMergeTest {
  @TempDir Path folder;

  /** The keys have the bits of a mask, and so many in ten are one key, which then fills blocks. */
  @ParameterizedTest
  @CsvSource({
    "1, 0, 0x1ffffffffffff, 0",
    "3, 1, 0x1ffffffffffff, 0",
    "64, 3000, 0x1ffffffffffff, 0",
    "9, 20000, 0x100000003ffff, 0",
    "9, 30000, 0x1fe000ff1ffff, 7",
    "2, 90000, 0, 0"
  })
  void givesEveryRecordOnceInOrder(int count, int each, long mask, int sameInTen)
      throws IOException {
    SplittableRandom random = new SplittableRandom(mask + each);
    Scratch scratch = new Scratch(folder.resolve("scratch"));
    long[] keys = new long[count * each];
    long same = random.nextLong() & mask;
    List<RecordFile> files = new ArrayList<>();
    for (int id = 0; files.size() < count; ) {
      RecordTable table = new RecordTable(0);
      for (; table.size() < each; id++) {
        keys[id] = random.nextInt(10) < sameInTen ? same : random.nextLong() & mask;
        table.add(keys[id], (1L << 56) - 1 - id, -id);
      }
      files.add(RecordFile.of(table, scratch));
      files.getLast().save();
    }

    long[] found = new long[keys.length];
    long[] inOrder = new long[keys.length];
    int seen = 0;
    for (Records all = new RecordMerge(files); all.next(); seen++) {
      int id = (int) -all.value();
      found[id] += all.note() == (1L << 56) - 1 - id ? all.key() : -1;
      inOrder[seen] = all.key();
    }
    files.forEach(RecordFile::close);

    assertEquals(keys.length, seen);
    assertArrayEquals(keys, found);
    assertArrayEquals(Arrays.stream(keys).sorted().toArray(), inOrder);
  }
}
