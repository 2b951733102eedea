package org.crosscut.spectral.refine;

import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Rows;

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

  /** A class for each owned vertex, and the totals, which the same pass gives. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Measured(byte[] hold, ClusterTotals totals) {}

  private Holds() {}

  /** The labels are by slot. Collective. */
  public static Measured measure(Graph merged, int[] label, int k) {
    return measure(merged, label, k, (rows, _, _) -> rows.paid());
  }

  static Measured measure(Graph merged, int[] label, int k, Graph.MappingPass<float[]> paid) {
    byte[] hold = new byte[merged.owned()];
    Arrays.stream(Pins.of(merged, label, k, _ -> true)).forEach(v -> hold[v] = PINNED);
    Graph.Pass classes =
        (rows, from, to) -> classify(rows, from, to, paid.run(rows, from, to), label, hold);
    return new Measured(hold, ClusterTotals.measure(merged, label, k, classes));
  }

  private static void classify(
      Rows rows, int from, int to, float[] paid, int[] label, byte[] hold) {
    int[] start = rows.start();
    int[] heard = rows.target();
    float[] weight = rows.weight();
    Hoist.arrays(start, heard, weight, paid, label);
    for (int v = from; v < to; v++) {
      int payers = 0;
      double degree = 0;
      double all = 0;
      double inside = 0;
      for (int e = start[v - from], end = start[v - from + 1]; e < end; e++) {
        payers += -Float.floatToRawIntBits(paid[e]) >>> 31;
        degree += weight[e];
        all += paid[e];
        inside += ClusterTotals.ifSame(label[v], heard[e], paid[e]);
      }
      if (payers >= PAYERS_OF_PROCESSOR && 2 * (all - inside) > degree) {
        hold[v] = PINNED;
      } else if (inside > 0 && hold[v] != PINNED) {
        int nearestPower = Math.getExponent(inside / Math.max(degree - all, 0) * Math.sqrt(2));
        hold[v] = (byte) Math.clamp(nearestPower + CLASS_OF_EQUAL_WEIGHT, 0, PINNED - 1);
      }
    }
  }

  /** The unseen weight that a class stands for, as a multiple of the weight seen. */
  static double ratio(byte hold) {
    return hold == 0 ? 0 : Math.scalb(1.0, hold - CLASS_OF_EQUAL_WEIGHT);
  }
}
