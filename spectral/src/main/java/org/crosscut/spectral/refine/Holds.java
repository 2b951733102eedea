package org.crosscut.spectral.refine;

import java.util.Arrays;
import java.util.List;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.Remote;

/**
 * How firmly an account is held in its cluster by edges that its bank does not own.
 *
 * <p>A bank owns only the cross-bank payments that its accounts make. Blind to those that they
 * receive, it would pull an account out of a cluster that pays it from elsewhere. The hub therefore
 * sends each account a class. Class c from 1 to 14 says that other banks' members of its cluster
 * pay it about 2^(c - 2) times the weight that its own bank sees; 0 says that they pay it little.
 * One account of each cluster has class 15 and stays, so the banks together cannot empty a cluster.
 */
public final class Holds {
  /** Classes are below this. */
  public static final int CLASSES = 16;

  /** The class of a vertex that must stay. */
  public static final byte PINNED = CLASSES - 1;

  private static final int CLASS_OF_EQUAL_WEIGHT = 2;
  private static final int GRAIN = 1 << 14;

  private Holds() {}

  /**
   * A class for each owned vertex. Collective.
   *
   * @param label by slot
   * @param boundary the cross-bank edges of {@code merged}, from payer to payee in global ids; any
   *     rank may give any edge
   */
  public static byte[] measure(Graph merged, int[] label, int k, List<EdgeList> boundary) {
    float[] paid = paidByOtherBanks(merged, label, boundary);
    double[] degree = merged.degrees();
    byte[] hold = pins(merged, label, k);
    Parallel.forRange(
        merged.owned(),
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            if (hold[v] != PINNED && paid[2 * v + 1] > 0) {
              double ratio = paid[2 * v + 1] / Math.max(degree[v] - paid[2 * v], 0);
              int nearestPower = Math.getExponent(ratio * Math.sqrt(2));
              hold[v] = (byte) Math.clamp(nearestPower + CLASS_OF_EQUAL_WEIGHT, 0, PINNED - 1);
            }
          }
        });
    return hold;
  }

  /** The unseen weight that a class stands for, as a multiple of the weight seen. */
  static double ratio(byte hold) {
    return hold == 0 ? 0 : Math.scalb(1.0, hold - CLASS_OF_EQUAL_WEIGHT);
  }

  /** Pins the last vertex of each cluster, and holds no other. Collective. */
  static byte[] pins(Graph graph, int[] label, int k) {
    long[] last = new long[k];
    Arrays.fill(last, -1);
    for (int v = 0; v < graph.owned(); v++) {
      if (label[v] >= 0 && label[v] < k) {
        last[label[v]] = graph.globalId(v);
      }
    }
    byte[] hold = new byte[graph.owned()];
    for (long id : Collectives.reduce(graph.team(), last, Math::max)) {
      int v = (int) id - graph.first();
      if (v >= 0 && v < hold.length) {
        hold[v] = PINNED;
      }
    }
    return hold;
  }

  /** For each owned vertex, all that other banks pay it, then the part from its own cluster. */
  private static float[] paidByOtherBanks(Graph merged, int[] label, List<EdgeList> boundary) {
    int edges = boundary.stream().mapToInt(EdgeList::size).reduce(0, Math::addExact);
    int[] payer = new int[edges];
    int[] payee = new int[edges];
    float[] weight = new float[edges];
    int next = 0;
    for (EdgeList list : boundary) {
      System.arraycopy(list.from(), 0, payer, next, list.size());
      System.arraycopy(list.to(), 0, payee, next, list.size());
      System.arraycopy(list.weight(), 0, weight, next, list.size());
      next += list.size();
    }
    Remote payees = new Remote(merged.team(), merged.partition(), payee);
    int[] payeeLabel = payees.fetch(label);
    int[] payerLabel = new Remote(merged.team(), merged.partition(), payer).fetch(label);
    float[] rows = new float[2 * edges];
    for (int i = 0; i < edges; i++) {
      rows[2 * i] = weight[i];
      rows[2 * i + 1] = payerLabel[i] == payeeLabel[i] ? weight[i] : 0;
    }
    float[] paid = new float[2 * merged.owned()];
    payees.addTo(paid, 2, rows);
    return paid;
  }
}
