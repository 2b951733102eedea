package org.crosscut.spectral.refine;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.crosscut.base.Parallel;
import org.crosscut.graph.Graph;

/**
 * What other banks' accounts pay a share's owned vertices, summed by the payers' bank and cluster.
 * With these a bank can refine as if it saw every edge.
 *
 * @param start by owned vertex, where its pulls begin, and then their number
 * @param payers so many equal payments would be as much evidence
 */
@SuppressWarnings("ArrayRecordComponent")
public record Pulls(int[] start, int[] label, float[] weight, int[] payers) {
  private static final int GRAIN = 1 << 12;

  /** Hears of a ghost's pulls, strongest first. Several threads call it. */
  public interface Listener {
    void pulled(int ghost, int rank, int label, double weight, double payers);
  }

  /**
   * Sums what the share's own accounts pay each owned ghost, and tells of the {@code most} clusters
   * with most evidence. Collective.
   *
   * @param isOwn by slot, whether it is the bank's own account and not a ghost
   * @param label by slot
   */
  public static void onGhosts(
      Graph share,
      IntPredicate isOwn,
      int[] label,
      ClusterTotals totals,
      int most,
      Listener listener) {
    int[] processors = Processors.of(share, label, totals);
    int[] isQuiet = new int[share.slots()];
    Arrays.stream(processors).forEach(v -> isQuiet[v] = 1);
    share.refreshChanged(isQuiet, Arrays.stream(processors)::forEach);
    Tally.Pool tallies = new Tally.Pool(totals.k());
    Parallel.forRange(
        share.owned(),
        GRAIN,
        (from, to) -> {
          try (Tally weights = tallies.take();
              Tally evidence = tallies.take()) {
            for (int v = from; v < to; v++) {
              if (isOwn.test(v) || label[v] >= totals.k()) {
                continue;
              }
              weights.clear();
              evidence.clear();
              for (int e = share.start()[v]; e < share.start()[v + 1]; e++) {
                int payer = share.target()[e];
                if (label[payer] < totals.k()) {
                  double weight =
                      share.weight()[e] * (isQuiet[payer] > 0 ? Refinement.QUIET_SHARE : 1);
                  weights.add(label[payer], weight);
                  evidence.add(label[payer], Math.sqrt(weight));
                }
              }
              tellStrongest(v, weights, evidence, most, listener);
            }
          }
        });
  }

  private static void tellStrongest(
      int ghost, Tally weights, Tally evidence, int most, Listener listener) {
    long[] order = new long[evidence.size()];
    Arrays.setAll(
        order,
        place -> {
          int label = evidence.label(place);
          return (long) -Float.floatToIntBits((float) evidence.sum(label)) << Integer.SIZE | label;
        });
    Arrays.sort(order);
    for (int rank = 0; rank < Math.min(most, order.length); rank++) {
      int label = (int) order[rank];
      double weight = weights.sum(label);
      listener.pulled(
          ghost, rank, label, weight, evidence.sum(label) * evidence.sum(label) / weight);
    }
  }
}
