package org.crosscut.spectral.sparsify;

import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;

/**
 * Parallel loops whose body is one vertex. A round runs each loop only a few times, and the JIT
 * compiles a short body that is called often far sooner than a long loop that is entered once.
 */
final class Sweep {
  static final int GRAIN = 1 << 12;

  /** For a loop that reads nothing at its rows' far ends. */
  static final Parallel.Range NO_PREFETCH = (from, to) -> {};

  private Sweep() {}

  static void upTo(int count, IntConsumer body) {
    Parallel.forRange(count, GRAIN, (from, to) -> run(from, to, NO_PREFETCH, body));
  }

  /** Visits the owned vertices. */
  static void rows(Graph graph, IntConsumer row) {
    upTo(graph.owned(), row);
  }

  /** Visits the owned vertices, calling {@code prefetch} ahead of each run of them. */
  static void rows(Graph graph, Parallel.Range prefetch, IntConsumer row) {
    Parallel.forRange(graph.owned(), GRAIN, (from, to) -> run(from, to, prefetch, row));
  }

  /** Visits the owned vertices, and returns the edges that they add, in their order. */
  static List<EdgeList> edges(
      Graph graph, int expectedARow, Parallel.Range prefetch, ObjIntConsumer<EdgeList> row) {
    return Parallel.map(
        Math.ceilDiv(graph.owned(), GRAIN),
        chunk -> {
          EdgeList edges = new EdgeList(expectedARow * GRAIN);
          int from = chunk * GRAIN;
          run(from, Math.min(graph.owned(), from + GRAIN), prefetch, v -> row.accept(edges, v));
          return edges;
        });
  }

  /** One thread's part of a loop. */
  static void run(int from, int to, Parallel.Range prefetch, IntConsumer body) {
    for (int first = from; first < to; first += Prefetch.ROWS) {
      int end = Math.min(to, first + Prefetch.ROWS);
      prefetch.run(first, end);
      for (int i = first; i < end; i++) {
        body.accept(i);
      }
    }
  }
}
