package org.crosscut.graph;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class ColumnTest {
  @Property(seed = "1", tries = 8000)
  void anyRangeOfAnyNumbersIsReadBack(
      @ForAll long seed,
      @ForAll boolean isPlain,
      @ForAll @IntRange(min = 4, max = 40) int farOneIn,
      @ForAll @IntRange(max = 400) int count,
      @ForAll @IntRange(max = 31) int unused,
      @ForAll @IntRange(max = 31) int unusedInWindow,
      @ForAll @IntRange(max = 12) int zeros) {
    SplittableRandom random = new SplittableRandom(seed);
    int base = random.nextInt() >>> unused;
    int[] values = new int[count];
    for (int i = 0; i < count; i++) {
      int near = base + (random.nextInt() >>> unusedInWindow);
      values[i] = (random.nextInt(farOneIn) == 0 ? random.nextInt() >>> unused : near) << zeros;
    }
    Column.Coder coder = new Column.Coder();
    Column column = isPlain ? coder.writePlain(values, 0, count) : coder.write(values, 0, count);
    int from = random.nextInt(count + 1);
    int to = random.nextInt(from, count + 1);
    int[] expected = new int[to - from + 2];
    System.arraycopy(values, from, expected, 1, to - from);
    int[] read = new int[expected.length];
    coder.read(column, from, to, read, 1);
    assertArrayEquals(expected, read);
  }

  @Test
  void plainCodesTakeAboutAByteThoughAFewAreSums() {
    SplittableRandom random = new SplittableRandom(1);
    int[] codes = random.ints(43_000, 10, 60).map(EntryCode::ofStep).toArray();
    for (int i = 0; i < codes.length; i += 100) codes[i] = EntryCode.sum(codes[i] | 1, codes[i]);
    long bytes = new Column.Coder().writePlain(codes, 0, codes.length).bytes().byteSize();
    assertTrue(bytes < 1.2 * codes.length, "took " + bytes);
  }

  @Test
  void aFullSizeGraphsTargetsTakeUnderThreeBytes() {
    SplittableRandom random = new SplittableRandom(1);
    int[] slots = new int[43_000];
    Arrays.setAll(
        slots,
        _ ->
            random.nextInt(100) < 27
                ? random.nextInt(220_000_000)
                : 50_000_000 + random.nextInt(220_000));
    long bytes = new Column.Coder().write(slots, 0, slots.length).bytes().byteSize();
    assertTrue(bytes < 2.9 * slots.length, "took " + bytes);
  }
}
