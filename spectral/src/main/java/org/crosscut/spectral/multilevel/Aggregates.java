package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.search.Search;

/**
 * A graph whose nodes are sets of accounts. One rank holds it whole.
 *
 * @param graph the heaviest links of each node
 * @param faint by node, the weight of its other links; it counts as cut wherever the node goes
 * @param volume by node, the weight between its accounts and all that are in any node
 * @param accounts by node
 */
@SuppressWarnings("ArrayRecordComponent")
record Aggregates(Graph graph, double[] faint, double[] volume, double[] accounts) {
  int count() {
    return volume.length;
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

  Search.Layer layer() {
    return new Search.Layer(graph, accounts, volume, cuts());
  }

  /**
   * Merges the vertices that share a label below {@code count}, and drops those with a negative
   * one. Ranks other than 0 get no nodes. Collective.
   *
   * @param label by slot
   * @param accounts by owned vertex
   */
  static Aggregates of(Graph fine, int[] label, int count, IntToDoubleFunction accounts) {
    return Contraction.of(
        fine,
        label,
        count,
        (v, sums) -> sums.addTotal(NodeRow.ACCOUNTS, accounts.applyAsDouble(v)));
  }

  /** The same for single accounts, but with the weights of one row in {@code stride} only. */
  static Aggregates sampled(Graph fine, int[] label, int count, int stride) {
    return Contraction.of(
        fine, label, count, stride, (_, sums) -> sums.addTotal(NodeRow.ACCOUNTS, stride));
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
          sums.addTotal(NodeRow.ACCOUNTS, accounts[node]);
        });
  }
}
