package org.crosscut.base;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.Comparator;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HashOrderTest {
  @Test
  void evenSkewedAndEqualHashesSortAsAComparisonWould() {
    for (long mask : new long[] {-1, 0xffff_ffffL, 0xff00_0000_0000_00ffL, 0}) {
      for (int count : new int[] {0, 1, 77, 50_000}) {
        long[] hashes = new Random(count).longs(count).map(hash -> hash & mask).toArray();
        Comparator<Integer> byHash = (a, b) -> Long.compareUnsigned(hashes[a], hashes[b]);
        int[] expected =
            IntStream.range(0, count)
                .boxed()
                .sorted(byHash.thenComparing(Comparator.reverseOrder()))
                .mapToInt(Integer::intValue)
                .toArray();
        assertArrayEquals(
            expected, HashOrder.sort(hashes, (a, b) -> Integer.compare(b, a)), mask + ", " + count);
      }
    }
  }
}
