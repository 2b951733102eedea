package org.crosscut.spectral.refine;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;

/** One vertex of each cluster, which stays so that the cluster is never emptied. */
public final class Pins {
  /** Stands above an id. */
  private static final long PREFERRED = 1L << Integer.SIZE;

  private static final int GRAIN = 1 << 18;

  private Pins() {}

  /**
   * The owned ones among each cluster's last vertex that is preferred, or else its last.
   * Collective.
   */
  public static int[] of(Graph graph, int[] label, int k, IntPredicate preferred) {
    long[] last = new long[k];
    Arrays.fill(last, -1);
    Parallel.RangeMap<long[]> lastAmong =
        (from, to) -> {
          long[] keys = last.clone();
          // From the back, so that a cluster's first preferred vertex settles it.
          for (int v = to - 1; v >= from; v--) {
            if (label[v] >= 0 && label[v] < k && keys[label[v]] < PREFERRED) {
              long key = (preferred.test(v) ? PREFERRED : 0) | (graph.first() + v);
              keys[label[v]] = Math.max(keys[label[v]], key);
            }
          }
          return keys;
        };
    int grain = (int) Math.clamp(16L * k, GRAIN, Integer.MAX_VALUE);
    for (long[] keys : Parallel.mapRanges(graph.owned(), grain, lastAmong)) {
      Arrays.setAll(last, cluster -> Math.max(last[cluster], keys[cluster]));
    }
    return Arrays.stream(Collectives.reduce(graph.team(), last, Math::max))
        .mapToInt(key -> (int) key - graph.first())
        .filter(v -> v >= 0 && v < graph.owned())
        .toArray();
  }
}
