package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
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
              if (isStrong(graph, degree, v, e)) {
                strong[e] = graph.weight()[e];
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

  /**
   * Whether an owned vertex is at most one edge from where a chain's amounts change. A path with
   * one is a chance stretch of a longer chain, and would keep that from being cut well. Collective.
   */
  static IntPredicate nearUnevenLinks(Graph graph, float[] degree, Votes votes) {
    int[] target = graph.target();
    int[] uneven =
        Indices.where(
            graph.owned(),
            v ->
                votes.isLink(v)
                    && row(graph, v)
                        .anyMatch(e -> votes.isLink(target[e]) && !isStrong(graph, degree, v, e)));
    int[] isUneven = new int[graph.slots()];
    Arrays.stream(uneven).forEach(v -> isUneven[v] = 1);
    graph.refreshChanged(isUneven, Arrays.stream(uneven)::forEach);
    return v -> votes.isLink(v) && row(graph, v).anyMatch(e -> isUneven[target[e]] > 0);
  }

  private static IntStream row(Graph graph, int v) {
    return IntStream.range(graph.start()[v], graph.start()[v + 1]);
  }

  private static boolean isStrong(Graph graph, float[] degree, int v, int entry) {
    float weight = graph.weight()[entry];
    return weight > TUNING.pathShare() * degree[v]
        && weight > TUNING.pathShare() * degree[graph.target()[entry]];
  }
}
