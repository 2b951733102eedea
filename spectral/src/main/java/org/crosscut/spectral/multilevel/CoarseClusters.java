package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.spectral.components.DisjointSets;
import org.crosscut.spectral.eigen.SpectralClustering;

/**
 * The k clusters of a graph of aggregates that one rank holds whole.
 *
 * <p>They come from its bottom k eigenvectors and k-means. On many real graphs that gives k - 1
 * fringes and one giant, which has a low conductance and no use. So when a cluster is oversized,
 * its aggregates and the other clusters are also merged down to k under a cap on size. That result
 * is taken if the giant held most accounts, or if its conductances are about as good. A looser rule
 * would cut through a large true community at the hub and not in the centralized run.
 *
 * @param clusters by node; all k are used
 * @param capped whether they are the result under the cap
 */
record CoarseClusters(Numbering clusters, boolean capped) {
  /** What the other ranks have. */
  static final CoarseClusters NONE = new CoarseClusters(new Numbering(new int[0], 0), false);

  private static final double OVERSIZED_SHARE = 0.19;

  /**
   * The clusters that rings leave have room for this many times all accounts. With less, nodes
   * would overflow into the rings.
   */
  private static final double LEAST_ROOM = 1.5;

  /** With fewer clusters than this, that share is no unusual size. */
  private static final int FEWEST_TO_BALANCE = 10;

  /** About as good: rank by rank, at most this many times the conductance, plus the slack. */
  private static final double TOLERATED_FACTOR = 1.4;

  private static final double TOLERATED_SLACK = 0.05;

  /**
   * A dominated node gets no credit for its inner weight if it is smaller than a ring. That size is
   * kept between these shares of the mean cluster.
   */
  private static final double SMALL_SHARE = 0.03;

  private static final double MOST_SMALL_SHARE = 0.1;

  /** At this share, any node gets half. */
  private static final double DOUBTED_SHARE = 0.01;

  /** The first {@code closed} nodes are heavy groups. */
  static CoarseClusters of(Aggregates nodes, int closed, int k) {
    return spectralOrCapped(withLessCreditForScraps(nodes, closed, k), closed, k);
  }

  private static CoarseClusters of(Assignment assignment, boolean capped) {
    return new CoarseClusters(new Numbering(assignment.labels(), assignment.count()), capped);
  }

  private static CoarseClusters spectralOrCapped(Aggregates nodes, int groups, int k) {
    int[] label = SpectralClustering.coarse(nodes.graph(), nodes.cuts(), nodes.volume(), k);
    Assignment spectral = new Assignment(nodes, label, k);
    int closed = worthClusters(nodes, groups, spectral);
    double cap = Math.max(OVERSIZED_SHARE, LEAST_ROOM / (k - closed)) * nodes.allAccounts();
    boolean balancing = k >= FEWEST_TO_BALANCE;
    spectral.polish(groups, balancing ? Math.max(cap, spectral.largest()) : nodes.allAccounts());
    boolean oversized = spectral.largest() > cap;
    // If rings take most eigenvectors, k-means deals the communities out among the rings at random.
    boolean crowded = 2 * closed >= k;
    if (!balancing || !(oversized || crowded)) {
      return of(spectral, false);
    }
    Numbering kept = clustersUpTo(crowded ? 0 : cap, spectral, closed);
    Numbering merged = Merging.toExactly(nodes.merged(kept), closed, k, cap);
    if (merged == null) {
      return of(spectral, false);
    }
    Assignment capped = new Assignment(nodes, kept.then(merged).number(), k);
    capped.polish(closed, cap);
    boolean useless = 2 * spectral.largest() > nodes.allAccounts() || (crowded && oversized);
    return useless || isAboutAsGood(capped, spectral) ? of(capped, true) : of(spectral, false);
  }

  /**
   * The number of heavy groups, which come best first, up to the last one that has won a cluster or
   * beats the cluster that it is in.
   */
  private static int worthClusters(Aggregates nodes, int groups, Assignment clusters) {
    double[] cut = nodes.cuts();
    for (int group = groups - 1; group >= 0; group--) {
      int cluster = clusters.labels()[group];
      if (2 * nodes.accounts()[group] > clusters.accounts(cluster)
          || cut[group] < clusters.conductance(cluster) * nodes.volume()[group]) {
        return group + 1;
      }
    }
    return 0;
  }

  /**
   * Joins the nodes of each cluster of at most so many accounts. Heavy groups keep their numbers.
   */
  private static Numbering clustersUpTo(double accounts, Assignment clusters, int closed) {
    int[] label = clusters.labels();
    DisjointSets sets = new DisjointSets(label.length);
    int[] first = new int[clusters.count()];
    Arrays.fill(first, -1);
    for (int node = 0; node < label.length; node++) {
      if (first[label[node]] < 0) {
        first[label[node]] = node;
      } else if (node >= closed && clusters.accounts(label[node]) <= accounts) {
        sets.union(first[label[node]], node);
      }
    }
    return Numbering.of(sets, label.length);
  }

  /** The weight inside a node of few accounts is likely to be one large payment. */
  private static Aggregates withLessCreditForScraps(Aggregates nodes, int closed, int k) {
    double meanAccounts = nodes.allAccounts() / k;
    double fewest =
        Math.clamp(
            HeavyLinkage.FEWEST_MEMBERS,
            SMALL_SHARE * meanAccounts,
            MOST_SMALL_SHARE * meanAccounts);
    double[] cut = nodes.cuts();
    double[] volume = new double[nodes.count()];
    for (int node = 0; node < volume.length; node++) {
      double share = nodes.accounts()[node] / meanAccounts;
      boolean small = nodes.accounts()[node] < fewest;
      double credit = small && nodes.isDominated(node) ? 0 : share / (share + DOUBTED_SHARE);
      boolean trusted = node < closed || cut[node] == 0;
      double inside = Math.max(0, nodes.volume()[node] - cut[node]);
      volume[node] = cut[node] + (trusted ? inside : credit * inside);
    }
    return nodes.withVolumes(volume);
  }

  private static boolean isAboutAsGood(Assignment one, Assignment other) {
    double[] ours = one.sortedConductances();
    double[] theirs = other.sortedConductances();
    return Arrays.stream(ours).sum() <= Arrays.stream(theirs).sum()
        || IntStream.range(0, ours.length)
            .allMatch(rank -> ours[rank] <= TOLERATED_FACTOR * theirs[rank] + TOLERATED_SLACK);
  }
}
