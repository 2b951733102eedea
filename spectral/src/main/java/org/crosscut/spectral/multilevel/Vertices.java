package org.crosscut.spectral.multilevel;

import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;

/** Parallel loops that make one array from a function of each index. */
final class Vertices {
  private static final int GRAIN = 1 << 15;

  private Vertices() {}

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

  /** The sum of a function over all ranks' vertices. Collective. */
  static long sum(Graph graph, IntUnaryOperator ofOwned) {
    Parallel.RangeSum part =
        (from, to) -> IntStream.range(from, to).mapToLong(ofOwned::applyAsInt).sum();
    return (long) Collectives.sum(graph.team(), Parallel.sum(graph.owned(), GRAIN, part));
  }

  /** By label below {@code count}, the sum of a weight over all ranks' vertices. Collective. */
  static double[] sizes(
      Graph graph, IntUnaryOperator label, int count, IntToDoubleFunction weight) {
    double[] own = new double[count];
    for (int v = 0; v < graph.owned(); v++) {
      int of = label.applyAsInt(v);
      if (of >= 0) {
        own[of] += weight.applyAsDouble(v);
      }
    }
    return Collectives.sum(graph.team(), own);
  }

  /** The new label for each old one, and -1 for a negative one. */
  static int[] relabel(int[] label, int[] newOfOld) {
    int[] values = new int[label.length];
    Parallel.forRange(
        label.length,
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            values[v] = label[v] < 0 ? -1 : newOfOld[label[v]];
          }
        });
    return values;
  }
}
