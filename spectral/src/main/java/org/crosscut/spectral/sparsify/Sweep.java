package org.crosscut.spectral.sparsify;

import java.util.List;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;

/**
 * Parallel loops over runs of vertices. A body that reads rows calls a method for each: a round
 * runs each loop only a few times, and the JIT compiles a short method that is called often far
 * sooner than a long loop that is entered once.
 */
final class Sweep {
  static final int GRAIN = 1 << 12;

  private Sweep() {}

  /** Visits the owned vertices. */
  static void rows(Graph graph, Parallel.Range body) {
    Parallel.forRange(graph.owned(), GRAIN, body);
  }

  /** Visits the owned vertices and the halo. */
  static void slots(Graph graph, Parallel.Range body) {
    Parallel.forRange(graph.slots(), GRAIN, body);
  }

  /** Visits the owned vertices, and returns what each run of {@link #GRAIN} gives, in order. */
  static <T> List<T> map(Graph graph, Parallel.RangeMap<T> body) {
    return Parallel.mapRanges(graph.owned(), GRAIN, body);
  }
}
