package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.function.IntPredicate;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.rings.HeavyEdges;

/**
 * The paths and cycles along which accounts pass on most of their money, however little that is.
 *
 * <p>Whether an edge is among the heaviest depends on the sample, in which light edges grow. Its
 * share of its two ends' money does not, and a sparsifier keeps every edge with a large one. So a
 * round and the centralized run find the same paths.
 */
final class Paths {
  private static final int GRAIN = 1 << 12;

  private Paths() {}

  /**
   * Their edges, at rank 0. Collective.
   *
   * @param degree by slot
   * @param allowed whether an owned vertex may be on one
   */
  static HeavyEdges of(Graph graph, float[] degree, IntPredicate allowed) {
    float[] strong = new float[graph.entries()];
    double[] ownDegree = new double[graph.owned()];
    Parallel.RangeSum keep =
        (from, to) -> {
          int kept = 0;
          for (int v = from; v < to; v++) {
            ownDegree[v] = degree[v];
            for (int e = graph.start()[v]; e < graph.start()[v + 1]; e++) {
              float weight = graph.weight()[e];
              if (weight > TUNING.pathShare() * degree[v]
                  && weight > TUNING.pathShare() * degree[graph.target()[e]]) {
                strong[e] = weight;
                kept++;
              }
            }
          }
          return kept;
        };
    double entries = Collectives.sum(graph.team(), Parallel.sum(graph.owned(), GRAIN, keep));
    return HeavyEdges.gatherLinked(
        graph.withWeights(strong), ownDegree, (long) entries / 2, allowed);
  }
}
