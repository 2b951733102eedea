package org.crosscut.spectral.sparsify.rows;

import java.util.List;
import org.crosscut.base.Parallel;
import org.crosscut.graph.Graph;

/**
 * Parallel loops over runs of vertices. A body that reads rows calls a method for each: a round
 * runs each loop only a few times, and the JIT compiles a short method that is called often far
 * sooner than a long loop that is entered once.
 */
public final class Sweep {
  public static final int GRAIN = 1 << 12;

  private Sweep() {}

  /** Visits the owned vertices. */
  public static void rows(Graph graph, Parallel.Range body) {
    Parallel.forRange(graph.owned(), GRAIN, body);
  }

  /** A new list of the owned vertices. */
  public static int[] allRows(Graph graph) {
    int[] rows = new int[graph.owned()];
    for (int v = 0; v < rows.length; v++) {
      rows[v] = v;
    }
    return rows;
  }

  /** Visits the owned vertices and the halo. */
  public static void slots(Graph graph, Parallel.Range body) {
    Parallel.forRange(graph.slots(), GRAIN, body);
  }

  /** Visits the owned vertices, and returns what each run of {@link #GRAIN} gives, in order. */
  public static <T> List<T> map(Graph graph, Parallel.RangeMap<T> body) {
    return Parallel.mapRanges(graph.owned(), GRAIN, body);
  }
}
