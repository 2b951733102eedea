package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Neighbours;
import org.crosscut.spectral.pass.Survey;
import org.crosscut.spectral.rings.HeavyEdges;

/**
 * The paths and cycles along which accounts pass on most of their money, however little that is.
 *
 * <p>Whether an edge is among the heaviest depends on the sample, in which light edges grow. Its
 * share of its two ends' money does not, and a sparsifier keeps every edge with a large one. So a
 * round and the centralized run find the same paths.
 *
 * @param share a <em>strong</em> edge has over this share of the money at both of its ends
 */
record Paths(Graph graph, Survey survey, float share) {
  /**
   * Their edges, at rank 0. Collective.
   *
   * @param allowed marks the owned vertices that may be on one
   */
  HeavyEdges edges(long[] allowed) {
    long[] ends = Marks.none(graph.owned());
    double[] bins =
        Neighbours.sums(
            graph,
            Marks.filter(survey.mayHaveShare(share), v -> Marks.has(allowed, v)),
            Survey.BINS,
            (rows, sums) -> markEnds(rows, ends, sums));
    float least = HeavyEdges.threshold(Collectives.sum(graph.team(), bins), Long.MAX_VALUE);
    return HeavyEdges.gatherLinked(
        graph, ends, (v, u, weight) -> weight >= least && isStrong(v, u, weight));
  }

  /**
   * Also counts, as two entries, each strong edge that meets another. Lone ones are not gathered.
   */
  private void markEnds(Neighbours rows, long[] ends, double[] bins) {
    int[] target = rows.target();
    float[] weight = rows.weight();
    for (int i = 0; i < rows.count(); i++) {
      int v = rows.vertices()[i];
      for (int e = rows.start()[i], end = rows.start()[i + 1], last = -1; e < end; e++) {
        if (isStrong(v, target[e], weight[e])) {
          Marks.set(ends, v);
          if (last >= 0) {
            bins[Float.floatToRawIntBits(weight[last]) >>> Survey.BIN_SHIFT] += 2;
            bins[Float.floatToRawIntBits(weight[e]) >>> Survey.BIN_SHIFT] += 2;
          }
          last = e;
        }
      }
    }
  }

  /**
   * Marks the owned vertices that are at most one edge from where a chain's amounts change. A path
   * with one is a chance stretch of a longer chain, and would keep that from being cut well.
   * Collective.
   */
  long[] nearUnevenLinks(Votes votes) {
    long[] uneven = linksWith(votes, (v, u, weight) -> votes.isLink(u) && !isStrong(v, u, weight));
    byte[] isUneven = new byte[graph.slots()];
    Arrays.stream(Marks.list(uneven)).forEach(v -> isUneven[v] = 1);
    graph.refreshChanged(isUneven, uneven);
    return linksWith(votes, (_, u, _) -> isUneven[u] > 0);
  }

  /** Marks the owned vertices in chains that have such an edge. */
  private long[] linksWith(Votes votes, HeavyEdges.Test edge) {
    long[] found = Marks.none(graph.owned());
    Neighbours.forEach(
        graph,
        votes.inChain(),
        rows -> {
          for (int i = 0; i < rows.count(); i++) {
            for (int e = rows.start()[i]; e < rows.start()[i + 1]; e++) {
              if (edge.passes(rows.vertices()[i], rows.target()[e], rows.weight()[e])) {
                Marks.set(found, rows.vertices()[i]);
              }
            }
          }
        });
    return found;
  }

  private boolean isStrong(int v, int u, float weight) {
    return weight > share * survey.degree(v) && weight > share * survey.degree(u);
  }
}
