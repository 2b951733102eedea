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

  private Sweep() {}

  /** Visits the owned vertices. */
  static void rows(Graph graph, IntConsumer row) {
    upTo(graph.owned(), row);
  }

  static void upTo(int count, IntConsumer body) {
    Parallel.forRange(
        count,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            body.accept(i);
          }
        });
  }

  /** Visits the owned vertices, and returns the edges that they add, in their order. */
  static List<EdgeList> edges(Graph graph, ObjIntConsumer<EdgeList> row) {
    return Parallel.map(
        Math.ceilDiv(graph.owned(), GRAIN),
        chunk -> {
          EdgeList edges = new EdgeList(GRAIN);
          for (int v = chunk * GRAIN; v < Math.min(graph.owned(), (chunk + 1) * GRAIN); v++) {
            row.accept(edges, v);
          }
          return edges;
        });
  }
}
