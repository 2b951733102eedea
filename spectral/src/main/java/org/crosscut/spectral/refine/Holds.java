package org.crosscut.spectral.refine;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.Hoist;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Rows;
import org.crosscut.spectral.pass.Neighbours;

/**
 * How firmly an account is held in its cluster by edges that its bank does not own.
 *
 * <p>A bank owns only the cross-bank payments that its accounts make. Blind to those that they
 * receive, it would pull an account out of a cluster that pays it from elsewhere. The hub therefore
 * sends each account a class. Class c from 1 to 14 says that other banks' members of its cluster
 * pay it about 2^(c - 2) times the weight that its own bank sees; 0 says that they pay it little.
 * One account of each cluster has class 15 and stays, so the banks together cannot empty a cluster.
 * So does a processor, which its bank would pull into a cluster of its own customers.
 */
public final class Holds {
  /** Classes are below this. */
  public static final int CLASSES = 16;

  /** The class of a vertex that must stay. */
  public static final byte PINNED = CLASSES - 1;

  private static final int CLASS_OF_EQUAL_WEIGHT = 2;

  /** An account that other banks pay this often, and mostly from other clusters, is a processor. */
  static final int PAYERS_OF_PROCESSOR = 32;

  private Holds() {}

  /**
   * What one pass over the merged graph tells the banks.
   *
   * @param hold a class for each owned vertex
   * @param totals exact
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Measured(byte[] hold, ClusterTotals totals) {}

  /** The labels are by slot. Collective. */
  public static Measured measure(Graph merged, int[] label, int k) {
    return measure(merged, label, k, (rows, _, _) -> rows.paid());
  }

  static Measured measure(Graph merged, int[] label, int k, Graph.MappingPass<float[]> paid) {
    byte[] hold = new byte[merged.owned()];
    double[] own =
        merged.sumRows(
            ClusterTotals.FIELDS * k,
            (rows, from, to, sums) ->
                classify(rows, from, to, paid.run(rows, from, to), label, hold, sums));
    Arrays.stream(Pins.of(merged, label, k, _ -> true)).forEach(v -> hold[v] = PINNED);
    return new Measured(hold, ClusterTotals.ofRanks(merged, own));
  }

  private static void classify(
      Rows rows, int from, int to, float[] paid, int[] label, byte[] hold, double[] sums) {
    int[] start = rows.start();
    float[] weight = rows.weight();
    int[] heard = Neighbours.lookUpInPlace(rows.target(), rows.size(), label);
    Hoist.arrays(start, weight, heard, paid);
    for (int v = from; v < to; v++) {
      int first = start[v - from];
      int end = start[v - from + 1];
      int own = label[v];
      double degree = 0;
      double cut = 0;
      float all = 0;
      float outside = 0;
      for (int e = first; e < end; e++) {
        float differs = ((heard[e] ^ own) | -(heard[e] ^ own)) >>> 31;
        degree += weight[e];
        cut += differs * weight[e];
        all += paid[e];
        outside += differs * paid[e];
      }
      float inside = all - outside;
      if (own >= 0 && own < sums.length / ClusterTotals.FIELDS)
        ClusterTotals.addRow(own, degree, cut, sums);
      if (end - first >= PAYERS_OF_PROCESSOR
          && 2 * outside > degree
          && payers(paid, first, end) >= PAYERS_OF_PROCESSOR) {
        hold[v] = PINNED;
      } else if (inside > 0) {
        int nearestPower = Math.getExponent(inside / Math.max(degree - all, 0) * Math.sqrt(2));
        hold[v] = (byte) Math.clamp(nearestPower + CLASS_OF_EQUAL_WEIGHT, 0, PINNED - 1);
      }
    }
  }

  private static long payers(float[] paid, int from, int to) {
    return IntStream.range(from, to).filter(e -> paid[e] > 0).count();
  }

  /** The unseen weight that a class stands for, as a multiple of the weight seen. */
  static double ratio(byte hold) {
    return hold == 0 ? 0 : Math.scalb(1.0, hold - CLASS_OF_EQUAL_WEIGHT);
  }
}
