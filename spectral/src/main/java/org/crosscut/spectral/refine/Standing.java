package org.crosscut.spectral.refine;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.graph.Graph;

/**
 * A partition into k clusters, in the terms of the Quality promise.
 *
 * @param conductance by cluster; infinite for one without accounts
 * @param grain the mean over accounts of the share of an account's money that stays in its cluster,
 *     times the bits that its label tells
 */
@SuppressWarnings("ArrayRecordComponent")
public record Standing(ClusterTotals totals, double[] conductance, double grain) {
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
