package org.crosscut.spectral.refine;

import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Parallel;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;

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
   * A class for each owned vertex. Collective.
   *
   * @param label by slot
   * @param paid the edges by which other banks pay this rank's vertices, from the payer's slot to
   *     the payee's; each payee's edges stand together in one list
   */
  public static byte[] measure(Graph merged, int[] label, int k, List<EdgeList> paid) {
    byte[] hold = new byte[merged.owned()];
    Arrays.stream(Pins.of(merged, label, k, _ -> true)).forEach(v -> hold[v] = PINNED);
    Parallel.forEach(paid.size(), i -> classify(merged, label, paid.get(i), hold));
    return hold;
  }

  private static void classify(Graph merged, int[] label, EdgeList paid, byte[] hold) {
    int[] payer = paid.from();
    int[] payee = paid.to();
    // A loop of its own lets the reads of payers' labels, which miss the cache, overlap.
    float[] fromCluster = new float[paid.size()];
    for (int i = 0; i < fromCluster.length; i++) {
      fromCluster[i] = ClusterTotals.ifSame(label[payee[i]], label[payer[i]], paid.weight()[i]);
    }
    for (int i = 0; i < fromCluster.length; ) {
      int v = payee[i];
      int first = i;
      double all = 0;
      double inside = 0;
      for (; i < fromCluster.length && payee[i] == v; i++) {
        all += paid.weight()[i];
        inside += fromCluster[i];
      }
      if (i - first >= PAYERS_OF_PROCESSOR && 2 * (all - inside) > degree(merged, v)) {
        hold[v] = PINNED;
      } else if (inside > 0 && hold[v] != PINNED) {
        double ratio = inside / Math.max(degree(merged, v) - all, 0);
        int nearestPower = Math.getExponent(ratio * Math.sqrt(2));
        hold[v] = (byte) Math.clamp(nearestPower + CLASS_OF_EQUAL_WEIGHT, 0, PINNED - 1);
      }
    }
  }

  private static double degree(Graph graph, int v) {
    double degree = 0;
    for (int e = graph.start()[v], end = graph.start()[v + 1]; e < end; e++) {
      degree += graph.weight()[e];
    }
    return degree;
  }

  /** The unseen weight that a class stands for, as a multiple of the weight seen. */
  static double ratio(byte hold) {
    return hold == 0 ? 0 : Math.scalb(1.0, hold - CLASS_OF_EQUAL_WEIGHT);
  }
}
