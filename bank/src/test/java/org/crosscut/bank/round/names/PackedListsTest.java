package org.crosscut.bank.round.names;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PackedListsTest {
  @Test
  void listsOfAnyLengthAndWidthComeBack() {
    SplittableRandom random = new SplittableRandom(1);
    for (int size : new int[] {0, 1, 255, 256, 257, 5000}) {
      for (int bound : new int[] {1, 2, 77, 1 << 27, Integer.MAX_VALUE}) {
        int[] values = random.ints(size, 0, bound).toArray();
        assertComesBack(PackedLists.ANY, values);
        Arrays.sort(values);
        assertComesBack(PackedLists.RISING, values);
      }
    }
  }

  private static void assertComesBack(PackedLists kind, int[] values) {
    int[] read = new int[values.length];
    kind.unpack(kind.pack(values, 0, values.length), read, 0, read.length);
    assertArrayEquals(values, read);
  }
}
