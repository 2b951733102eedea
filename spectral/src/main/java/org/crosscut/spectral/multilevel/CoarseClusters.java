package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.spectral.eigen.SpectralClustering;

/**
 * The k clusters of a graph of aggregates that one rank holds whole.
 *
 * <p>They come from its bottom k eigenvectors and k-means. On many real graphs that gives k - 1
 * fringes and one giant, which has a low conductance and no use. So when a cluster is oversized,
 * the aggregates are also merged down to k under a cap on size. That result is taken if the giant
 * held most accounts, or if its conductances are about as good. A looser rule would cut through a
 * large true community at the hub and not in the centralized run. Either result then goes through
 * {@link Reunion}.
 */
final class CoarseClusters {
  private static final double OVERSIZED_SHARE = 0.19;

  /** With fewer clusters than this, that share is no unusual size. */
  private static final int FEWEST_TO_BALANCE = 10;

  /** About as good: rank by rank, at most this many times the conductance, plus the slack. */
  private static final double TOLERATED_FACTOR = 1.4;

  private static final double TOLERATED_SLACK = 0.05;

  /** Below this share of the mean cluster, a dominated node gets no credit for its inner weight. */
  private static final double SMALL_SHARE = 0.03;

  /** At this share, any node gets half. */
  private static final double DOUBTED_SHARE = 0.01;

  private CoarseClusters() {}

  /** Each node's cluster; all k are used. The first {@code closed} nodes are heavy groups. */
  static int[] of(Aggregates nodes, int closed, int k) {
    double inChains =
        IntStream.range(0, nodes.count())
            .filter(nodes::isChain)
            .mapToDouble(node -> nodes.accounts()[node])
            .sum();
    // Where chains hold most accounts, there is nothing better to cluster.
    if (inChains == 0 || 2 * inChains > nodes.allAccounts()) {
      return cluster(withLessCreditForScraps(nodes, closed, k), closed, k);
    }
    int[] number = Merging.withoutChains(nodes, closed, k);
    Aggregates rest = nodes.merged(number, Arrays.stream(number).max().orElseThrow() + 1);
    int[] label = cluster(withLessCreditForScraps(rest, closed, k), closed, k);
    return Vertices.map(number.length, node -> label[number[node]]);
  }

  private static int[] cluster(Aggregates nodes, int closed, int k) {
    Assignment first = spectralOrCapped(nodes, closed, k);
    double cap = Math.max(OVERSIZED_SHARE * nodes.allAccounts(), first.largest());
    return Reunion.of(first, cap).labels();
  }

  private static Assignment spectralOrCapped(Aggregates nodes, int closed, int k) {
    double cap = OVERSIZED_SHARE * nodes.allAccounts();
    Assignment spectral =
        new Assignment(nodes, SpectralClustering.coarse(nodes.graph(), nodes.volume(), k), k);
    boolean balancing = k >= FEWEST_TO_BALANCE;
    spectral.polish(closed, balancing ? Math.max(cap, spectral.largest()) : nodes.allAccounts());
    // If rings take most eigenvectors, k-means deals the communities out among the rings at random.
    boolean suspect = spectral.largest() > cap || 2 * closed > k;
    int[] merged = balancing && suspect ? Merging.toExactly(nodes, closed, k, cap) : null;
    if (merged == null) {
      return spectral;
    }
    Assignment capped = new Assignment(nodes, merged, k);
    capped.polish(closed, cap);
    boolean majority = 2 * spectral.largest() > nodes.allAccounts();
    return majority || isAboutAsGood(capped, spectral) ? capped : spectral;
  }

  /** The weight inside a node of few accounts is likely to be one large payment. */
  private static Aggregates withLessCreditForScraps(Aggregates nodes, int closed, int k) {
    double meanAccounts = nodes.allAccounts() / k;
    double[] cut = nodes.graph().degrees();
    double[] volume = new double[nodes.count()];
    for (int node = 0; node < volume.length; node++) {
      double share = nodes.accounts()[node] / meanAccounts;
      double credit =
          share < SMALL_SHARE && nodes.isDominated(node) ? 0 : share / (share + DOUBTED_SHARE);
      boolean trusted = node < closed || cut[node] == 0;
      double inside = Math.max(0, nodes.volume()[node] - cut[node]);
      volume[node] = cut[node] + (trusted ? inside : credit * inside);
    }
    return new Aggregates(nodes.graph(), volume, nodes.squares(), nodes.accounts(), nodes.links());
  }

  private static boolean isAboutAsGood(Assignment one, Assignment other) {
    double[] ours = one.sortedConductances();
    double[] theirs = other.sortedConductances();
    return Arrays.stream(ours).sum() <= Arrays.stream(theirs).sum()
        || IntStream.range(0, ours.length)
            .allMatch(rank -> ours[rank] <= TOLERATED_FACTOR * theirs[rank] + TOLERATED_SLACK);
  }
}
