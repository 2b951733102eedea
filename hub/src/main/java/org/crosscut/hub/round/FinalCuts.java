package org.crosscut.hub.round;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Neighbours;
import org.crosscut.spectral.refine.ClusterTotals;

/** The clusters' cuts in the merged graph once the banks have moved a few accounts. */
final class FinalCuts {
  /** A cut that falls below this share of its volume may be rounding, and is summed anew. */
  private static final double LEAST_SHARE = 1e-6;

  private FinalCuts() {}

  /** By label. The totals are those {@code before}, and both labels are by slot. Collective. */
  static double[] after(Graph graph, ClusterTotals totals, int[] before, int[] after) {
    int k = totals.k();
    long[] moved = Marks.where(graph.owned(), v -> before[v] != after[v]);
    double[] own =
        Neighbours.sums(graph, moved, k + 1, (rows, sums) -> add(rows, before, after, sums));
    double[] cuts = Arrays.copyOf(Collectives.sum(graph.team(), own), k);
    Arrays.setAll(cuts, c -> cuts[c] + totals.cut(c));
    if (IntStream.range(0, k)
        .anyMatch(c -> cuts[c] != totals.cut(c) && cuts[c] < LEAST_SHARE * totals.volume(c))) {
      Arrays.setAll(cuts, ClusterTotals.measure(graph, after, k)::cut);
    }
    return cuts;
  }

  /** The last sum is that of all islands. */
  private static void add(Neighbours rows, int[] before, int[] after, double[] change) {
    int k = change.length - 1;
    int[] target = rows.target();
    float[] weight = rows.weight();
    for (int i = 0; i < rows.count(); i++) {
      int v = rows.vertices()[i];
      for (int e = rows.start()[i]; e < rows.start()[i + 1]; e++) {
        int u = target[e];
        // An edge between two moved vertices is met twice.
        double share = before[u] == after[u] ? weight[e] : weight[e] / 2.0;
        if (before[v] != before[u]) {
          change[Math.min(k, before[v])] -= share;
          change[Math.min(k, before[u])] -= share;
        }
        if (after[v] != after[u]) {
          change[Math.min(k, after[v])] += share;
          change[Math.min(k, after[u])] += share;
        }
      }
    }
  }
}
