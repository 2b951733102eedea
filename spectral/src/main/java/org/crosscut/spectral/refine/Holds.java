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

  /** A class for each owned vertex. The labels are by slot. Collective. */
  public static byte[] measure(Graph merged, int[] label, int k) {
    return measure(merged, label, k, (rows, _, _) -> rows.paid());
  }

  static byte[] measure(Graph merged, int[] label, int k, Graph.MappingPass<float[]> paid) {
    byte[] hold = new byte[merged.owned()];
    Arrays.stream(Pins.of(merged, label, k, _ -> true)).forEach(v -> hold[v] = PINNED);
    merged.forRows(
        (rows, from, to) -> classify(rows, from, to, paid.run(rows, from, to), label, hold));
    return hold;
  }

  private static void classify(
      Rows rows, int from, int to, float[] paid, int[] label, byte[] hold) {
    int[] start = rows.start();
    float[] insides = paidInside(rows, from, to, paid, label);
    for (int v = from; v < to; v++) {
      int first = start[v - from];
      int end = start[v - from + 1];
      float inside = insides[v - from];
      if (inside == 0 && end - first < PAYERS_OF_PROCESSOR) continue;
      float[] weight = rows.weight();
      double degree = 0;
      float all = 0;
      for (int e = first; e < end; e++) {
        degree += weight[e];
        all += paid[e];
      }
      if (end - first >= PAYERS_OF_PROCESSOR
          && 2 * (all - inside) > degree
          && payers(paid, first, end) >= PAYERS_OF_PROCESSOR) {
        hold[v] = PINNED;
      } else if (inside > 0 && hold[v] != PINNED) {
        int nearestPower = Math.getExponent(inside / Math.max(degree - all, 0) * Math.sqrt(2));
        hold[v] = (byte) Math.clamp(nearestPower + CLASS_OF_EQUAL_WEIGHT, 0, PINNED - 1);
      }
    }
  }

  /** By row, what its own cluster pays it. Few entries are paid, and only their labels are read. */
  private static float[] paidInside(Rows rows, int from, int to, float[] paid, int[] label) {
    int[] start = rows.start();
    int[] payer = rows.target();
    int[] place = new int[rows.size() + 1];
    int[] rowsBegun = new int[place.length];
    Hoist.arrays(start, payer, paid, label);
    for (int row = 1; row < to - from; row++) rowsBegun[start[row]] = row;
    int count = 0;
    for (int e = 0, row = 0, size = rows.size(); e < size; e++) {
      row = Math.max(row, rowsBegun[e]);
      rowsBegun[count] = row;
      place[count] = e;
      count += -Float.floatToRawIntBits(paid[e]) >>> 31;
    }
    for (int i = 0; i < count; i++) payer[i] = payer[place[i]];
    int[] heard = Neighbours.lookUpInPlace(payer, count, label);
    float[] inside = new float[to - from];
    for (int i = 0; i < count; i++) {
      int row = rowsBegun[i];
      inside[row] += ClusterTotals.ifSame(label[from + row], heard[i], paid[place[i]]);
    }
    return inside;
  }

  private static long payers(float[] paid, int from, int to) {
    return IntStream.range(from, to).filter(e -> paid[e] > 0).count();
  }

  /** The unseen weight that a class stands for, as a multiple of the weight seen. */
  static double ratio(byte hold) {
    return hold == 0 ? 0 : Math.scalb(1.0, hold - CLASS_OF_EQUAL_WEIGHT);
  }
}
