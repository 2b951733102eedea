package org.crosscut.spectral.refine;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Vertices;

/**
 * A partition into k clusters, in the terms of the Quality promise.
 *
 * @param conductance by cluster; infinite for one without accounts
 * @param grain the mean over accounts of the share of an account's money that stays in its cluster,
 *     times the bits that its label tells
 */
@SuppressWarnings("ArrayRecordComponent")
public record Standing(ClusterTotals totals, double[] conductance, double grain) {
  // As the promise defines scraps.
  private static final int TINY = 5;
  private static final double GRAIN_WITH_GIANT = 0.8;

  // As it defines fusing.
  private static final int FEWEST_NEIGHBOURS = 3;
  private static final int FEWEST_CLUSTERS = 3;
  private static final double FUSED_SHARE = 0.9;

  /**
   * Collective. Vertices whose label is not from 0 to k - 1 are left out.
   *
   * @param label by slot
   */
  public static Standing measure(Graph graph, int[] label, int k) {
    double[] staying = new double[k];
    ClusterTotals totals = ClusterTotals.measure(graph, label, k, staying);
    double all = totals.allAccounts();
    double nats =
        IntStream.range(0, k)
            .filter(c -> staying[c] > 0)
            .mapToDouble(c -> staying[c] * StrictMath.log(all / totals.accounts(c)))
            .sum();
    return new Standing(totals, conductances(totals), nats / all / StrictMath.log(2));
  }

  /** The conductances, ascending. */
  public double[] ranks() {
    return Arrays.stream(conductance).sorted().toArray();
  }

  /**
   * Whether a textbook run is no reference: it has a tiny cluster, or a giant that leaves too
   * little of the wanted grain.
   */
  public boolean isScraps(double wantedGrain) {
    double all = totals.allAccounts();
    double[] size = IntStream.range(0, totals.k()).mapToDouble(totals::accounts).sorted().toArray();
    double largest = size[size.length - 1];
    double nats = Arrays.stream(size).map(s -> s / all * StrictMath.log(all / s)).sum();
    boolean hasGiant = largest > Math.max(0.5, 1.5 / size.length) * all;
    return (size[0] < TINY && largest >= TINY)
        || (hasGiant && nats / StrictMath.log(2) < GRAIN_WITH_GIANT * wantedGrain);
  }

  /**
   * Whether a textbook run is no reference for another cause: one cluster has nearly all accounts
   * that lie in no chain, so the others tell nothing of the communities. Collective.
   */
  public static boolean fusesCommunities(Graph graph, int[] label, int k) {
    double[] linked =
        Vertices.sizes(graph, label, k, v -> graph.length(v) >= FEWEST_NEIGHBOURS ? 1 : 0);
    return k >= FEWEST_CLUSTERS
        && Arrays.stream(linked).max().orElseThrow() > FUSED_SHARE * Arrays.stream(linked).sum();
  }

  private static double[] conductances(ClusterTotals totals) {
    double all = IntStream.range(0, totals.k()).mapToDouble(totals::volume).sum();
    return IntStream.range(0, totals.k())
        .mapToDouble(c -> {
          double smaller = Math.min(totals.volume(c), all - totals.volume(c));
          double ratio = totals.cut(c) == 0 ? 0 : totals.cut(c) / Math.max(totals.cut(c), smaller);
          return totals.accounts(c) > 0 ? ratio : Double.POSITIVE_INFINITY;
        })
        .toArray();
  }
}
