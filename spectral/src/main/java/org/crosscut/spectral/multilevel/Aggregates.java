package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import org.crosscut.graph.Graph;

/**
 * A graph whose nodes are sets of accounts. One rank holds it whole.
 *
 * @param graph the heaviest links of each node
 * @param faint by node, the weight of its other links; it counts as cut wherever the node goes
 * @param volume by node, the weight between its accounts and all that are in any node
 * @param squares by node, the squares of its accounts' degrees
 * @param accounts by node
 */
@SuppressWarnings("ArrayRecordComponent")
record Aggregates(
    Graph graph, double[] faint, double[] volume, double[] squares, double[] accounts) {
  /** Above this conductance in {@link Votes}, a set is no community. */
  static final double WEAK_CONDUCTANCE = 0.6;

  private static final double FEWEST_EFFECTIVE_ACCOUNTS = 4;

  int count() {
    return volume.length;
  }

  /** Whether a few accounts hold nearly all of the volume, as the ends of one payment would. */
  boolean isDominated(int node) {
    return volume[node] * volume[node] < FEWEST_EFFECTIVE_ACCOUNTS * squares[node];
  }

  double allAccounts() {
    return Arrays.stream(accounts).sum();
  }

  /** By node, all the weight that leaves it. */
  double[] cuts() {
    double[] cut = graph.degrees();
    Arrays.setAll(cut, node -> cut[node] + faint[node]);
    return cut;
  }

  /**
   * By node, whether it is clearly a community. A large one must cut less, as any large set does.
   */
  boolean[] crisp() {
    double[] cut = cuts();
    double all = allAccounts();
    boolean[] crisp = new boolean[count()];
    for (int node = 0; node < crisp.length; node++) {
      double rest = 1 - accounts[node] / all;
      crisp[node] = cut[node] < WEAK_CONDUCTANCE * rest * rest * volume[node];
    }
    return crisp;
  }

  Aggregates withVolumes(double[] newVolume) {
    return new Aggregates(graph, faint, newVolume, squares, accounts);
  }

  /**
   * Merges the vertices that share a label below {@code count}, and drops those with a negative
   * one. Ranks other than 0 get no nodes. Collective.
   *
   * @param label by slot
   * @param accounts by owned vertex
   */
  static Aggregates of(Graph fine, int[] label, int count, int[] accounts) {
    int[] start = fine.start();
    float[] weight = fine.weight();
    return Contraction.of(
        fine,
        label,
        count,
        (v, sums) -> {
          double degree = 0;
          for (int e = start[v]; e < start[v + 1]; e++) {
            degree += weight[e];
          }
          sums.addTotal(NodeRow.SQUARES, degree * degree);
          sums.addTotal(NodeRow.ACCOUNTS, accounts[v]);
        });
  }

  /** The volume on links is left to {@link Contraction}, which adds that of every edge. */
  Aggregates merged(Numbering joins) {
    double[] linked = graph.degrees();
    return Contraction.of(
        graph,
        joins.number(),
        joins.count(),
        (node, sums) -> {
          sums.addTotal(NodeRow.FAINT, faint[node]);
          sums.addTotal(NodeRow.VOLUME, volume[node] - linked[node]);
          sums.addTotal(NodeRow.SQUARES, squares[node]);
          sums.addTotal(NodeRow.ACCOUNTS, accounts[node]);
        });
  }
}
