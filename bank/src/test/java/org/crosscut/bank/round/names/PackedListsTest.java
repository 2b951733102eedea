package org.crosscut.bank.round.names;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.crosscut.bank.round.HeapShelf;
import org.junit.jupiter.api.Test;

class PackedListsTest {
  @Test
  void listsOfAnyLengthAndWidthComeBack() {
    SplittableRandom random = new SplittableRandom(1);
    for (int size : new int[] {0, 1, 255, 256, 257, 5000, (1 << 21) + 3}) {
      for (int bound : new int[] {1, 2, 77, 1 << 27, Integer.MAX_VALUE}) {
        int[] values = random.ints(size, 0, bound).toArray();
        HeapShelf shelf = new HeapShelf();
        PackedLists.ANY.put(shelf, "any", values);
        assertArrayEquals(values, PackedLists.ANY.get(shelf, "any"));
        Arrays.sort(values);
        PackedLists.RISING.put(shelf, "rising", values);
        assertArrayEquals(values, PackedLists.RISING.get(shelf, "rising"));
      }
    }
  }
}
