package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.refine.Tally;

/**
 * Reduces k clusters to the communities behind them, which may be fewer.
 *
 * <p>With labels to spare, k-means cuts through some communities and collects leftovers from
 * several. Which ones is chance, and differs between a sampled graph and the whole. So {@link
 * Reunion} joins the pieces, and the leftovers are dissolved. Both are judged by {@link Votes}, in
 * which a large payment cannot make a scrap look like a community.
 */
final class Communities {
  /** A cluster with a conductance this low on the true weights is one, whatever the votes say. */
  private static final double UNDOUBTED_CONDUCTANCE = 0.2;

  /** With fewer accounts than this in crisp communities, the graph has none to go by. */
  private static final double LEAST_CRISP_SHARE = 0.6;

  /** See {@link #strong}. */
  private static final double MANY_SPARE_SHARE = 0.05;

  private static final double LEAST_SHARE_OF_USUAL = 0.8;

  /** A piece cuts more than this: half of a community without structure cuts over a half. */
  private static final double WHOLE_CONDUCTANCE = 0.3;

  /** Below this share of the mean accounts, a cluster may owe its conductance to one payment. */
  private static final double SMALL_SHARE = 0.05;

  private Communities() {}

  /**
   * Whether the true weights show each cluster to be a community, so that votes need not be summed.
   */
  static boolean areAllWhole(Aggregates nodes, Numbering clusters) {
    Assignment totals = new Assignment(nodes, clusters.number(), clusters.count());
    double small = SMALL_SHARE * nodes.allAccounts() / clusters.count();
    return IntStream.range(0, clusters.count())
        .allMatch(c ->
            totals.conductance(c)
                < (totals.accounts(c) < small ? UNDOUBTED_CONDUCTANCE : WHOLE_CONDUCTANCE));
  }

  /**
   * Each node's community, below k.
   *
   * @param nodes with the true weights; the first {@code closed} are heavy groups
   * @param votes a node for each of the k clusters
   * @param grouped whether the vertices are groups of accounts
   */
  static int[] of(
      Aggregates nodes, int closed, Numbering clusters, Aggregates votes, boolean grouped) {
    Aggregates weights = nodes.merged(clusters);
    double[] cut = weights.cuts();
    boolean[] standsAlone = new boolean[clusters.count()];
    for (int cluster = 0; cluster < standsAlone.length; cluster++) {
      standsAlone[cluster] = cut[cluster] < UNDOUBTED_CONDUCTANCE * weights.volume()[cluster];
    }
    IntStream.range(0, closed).forEach(group -> standsAlone[clusters.number()[group]] = true);

    Numbering reunited = Reunion.of(votes, standsAlone);
    Aggregates communities = reunited.count() < votes.count() ? votes.merged(reunited) : votes;
    boolean[] crisp = communities.crisp();
    double inCrisp =
        IntStream.range(0, crisp.length)
            .mapToDouble(c -> crisp[c] ? communities.accounts()[c] : 0)
            .sum();
    if (inCrisp < LEAST_CRISP_SHARE * communities.allAccounts()) {
      return clusters.number();
    }
    boolean[] lasting = strong(communities, weights.merged(reunited), clusters.count(), grouped);
    boolean[] undoubted = reunited.any(standsAlone);
    for (int c = 0; c < lasting.length; c++) {
      lasting[c] |= undoubted[c];
    }
    // The second step is for nodes whose neighbours were all dissolved too.
    int[] community = clusters.then(reunited).number();
    return dissolved(nodes.graph(), dissolved(nodes.graph(), community, lasting), lasting);
  }

  /**
   * By community, whether it keeps enough of its votes. Once many labels have proved spare, k-means
   * has had room for every true one, and one that is small, or weak on the true weights, must also
   * be nearly as good as the usual. With groups that always holds, as they make poor small
   * clusters.
   */
  private static boolean[] strong(
      Aggregates communities, Aggregates weights, int k, boolean grouped) {
    double[] trueCut = weights.cuts();
    double[] cut = communities.cuts();
    double[] volume = communities.volume();
    double usualKept = 1 - Arrays.stream(cut).sum() / Arrays.stream(volume).sum();
    boolean manySpare = k - communities.count() >= MANY_SPARE_SHARE * k;
    double small = communities.allAccounts() / communities.count() / 2;
    boolean[] strong = new boolean[communities.count()];
    for (int c = 0; c < strong.length; c++) {
      boolean weak = trueCut[c] > Aggregates.WEAK_CONDUCTANCE * weights.volume()[c];
      boolean doubted = (manySpare || grouped) && (weak || communities.accounts()[c] < small);
      double most =
          Math.min(Aggregates.WEAK_CONDUCTANCE, doubted ? 1 - LEAST_SHARE_OF_USUAL * usualKept : 1);
      strong[c] = cut[c] < most * volume[c];
    }
    return strong;
  }

  /**
   * Each node of a community that does not last goes to the lasting one that it has most weight to.
   */
  private static int[] dissolved(Graph graph, int[] community, boolean[] lasting) {
    int[] next = community.clone();
    try (Tally weights = new Tally.Pool(lasting.length).take()) {
      for (int node = 0; node < next.length; node++) {
        for (int e = graph.start()[node];
            !lasting[community[node]] && e < graph.start()[node + 1];
            e++) {
          int other = community[graph.target()[e]];
          if (lasting[other]) {
            weights.add(other, graph.weight()[e]);
            next[node] = weights.sum(other) > weights.sum(next[node]) ? other : next[node];
          }
        }
        weights.clear();
      }
    }
    return next;
  }
}
