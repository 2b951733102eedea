package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.List;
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
   */
  static Aggregates of(Graph fine, int[] label, int count) {
    return Contraction.of(List.of(weighting(fine)), label, count).getFirst();
  }

  /** Each vertex is one account. */
  static Contraction.Layer weighting(Graph fine) {
    return new Contraction.Layer(
        fine, (_, from, to, sums) -> sums.addTotal(NodeRow.ACCOUNTS, to - from));
  }

  /** The accounts are by owned vertex. */
  static Contraction.Layer weighting(Graph fine, IntToDoubleFunction accounts) {
    return new Contraction.Layer(
        fine,
        (vertices, from, to, sums) -> {
          for (int at = from; at < to; at++) {
            sums.addTotal(NodeRow.ACCOUNTS, accounts.applyAsDouble(vertices[at]));
          }
        });
  }

  /** The volume on links is left to {@link Contraction}, which adds that of every edge. */
  Aggregates merged(Numbering joins) {
    double[] linked = graph.degrees();
    Contraction.Summand totals =
        (nodes, from, to, sums) -> {
          for (int at = from; at < to; at++) {
            int node = nodes[at];
            sums.addTotal(NodeRow.FAINT, faint[node]);
            sums.addTotal(NodeRow.VOLUME, volume[node] - linked[node]);
            sums.addTotal(NodeRow.ACCOUNTS, accounts[node]);
          }
        };
    return Contraction.of(
            List.of(new Contraction.Layer(graph, totals)), joins.number(), joins.count())
        .getFirst();
  }
}
