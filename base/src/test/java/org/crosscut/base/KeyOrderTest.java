package org.crosscut.base;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyOrderTest {
  @Test
  void itAgreesWithAStableSortWhicheverBitsDiffer() {
    Random random = new Random(1);
    long[] masks = {0, 1, Long.MIN_VALUE, -1, 0x7ff, 0xfff, 0xf000_0001_0000_0300L};
    for (long mask : masks) {
      for (int size : new int[] {0, 1, 2, 1000, 140_000}) {
        long[] keys = random.longs(size).map(key -> key & mask ^ 0x5555).toArray();
        int[] expected =
            IntStream.range(0, size)
                .boxed()
                .sorted(Comparator.comparingLong(i -> keys[i]))
                .mapToInt(i -> i)
                .toArray();
        long[] sorted = keys.clone();
        assertArrayEquals(expected, KeyOrder.sortInPlace(sorted));
        assertArrayEquals(Arrays.stream(keys).sorted().toArray(), sorted);
      }
    }
  }
}
