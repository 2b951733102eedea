package org.crosscut.spectral.multilevel;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.crosscut.graph.Parallel;

/** Parallel loops that make one array from a test or a function of each index. */
final class Vertices {
  private static final int GRAIN = 1 << 15;

  private Vertices() {}

  /** The indices below n that pass the test, ascending. */
  static int[] select(int n, IntPredicate test) {
    List<IntArrayList> chunks = Parallel.map(Math.ceilDiv(n, GRAIN), c -> selectChunk(n, c, test));
    int[] selected = new int[chunks.stream().mapToInt(IntArrayList::size).sum()];
    int next = 0;
    for (IntArrayList chunk : chunks) {
      chunk.getElements(0, selected, next, chunk.size());
      next += chunk.size();
    }
    return selected;
  }

  static int[] map(int n, IntUnaryOperator function) {
    int[] values = new int[n];
    Parallel.forRange(
        n,
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            values[v] = function.applyAsInt(v);
          }
        });
    return values;
  }

  private static IntArrayList selectChunk(int n, int chunk, IntPredicate test) {
    IntArrayList selected = new IntArrayList();
    for (int v = chunk * GRAIN, end = (int) Math.min(n, (chunk + 1L) * GRAIN); v < end; v++) {
      if (test.test(v)) {
        selected.add(v);
      }
    }
    return selected;
  }
}
