package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.eigen.SpectralClustering;
import org.crosscut.spectral.refine.Refinement;
import org.crosscut.spectral.refine.Tally;

/**
 * The k clusters of a graph of aggregates that one rank holds whole.
 *
 * <p>They come from its bottom k eigenvectors and k-means. On many real graphs that gives k - 1
 * fringes and one giant, which has a low conductance and no use. So when a cluster is oversized,
 * the aggregates are also merged down to k under a cap on size. That result is taken if the giant
 * held most accounts, or if its conductances are about as good. A looser rule would cut through a
 * large true community at the hub and not in the centralized run.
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

  /** Beyond this share of a cluster's volume, what a node would leave behind is rounding error. */
  private static final double MOST_SHARE_OF_CLUSTER = 0.999;

  private static final double LEAST_GAIN = 1e-9;
  private static final int MOST_SWEEPS = 8;

  private final Aggregates nodes;
  private final int[] label;
  private final double[] accounts;
  private final double[] volume;
  private final double[] cut;

  private CoarseClusters(Aggregates nodes, int[] label, int k) {
    this.nodes = nodes;
    this.label = label;
    this.accounts = new double[k];
    this.volume = new double[k];
    this.cut = new double[k];
    Graph graph = nodes.graph();
    for (int node = 0; node < label.length; node++) {
      double leaving = 0;
      for (int e = graph.start()[node]; e < graph.start()[node + 1]; e++) {
        leaving += label[graph.target()[e]] == label[node] ? 0 : graph.weight()[e];
      }
      add(label[node], node, 1, leaving);
    }
  }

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
    double cap = OVERSIZED_SHARE * nodes.allAccounts();
    CoarseClusters spectral =
        new CoarseClusters(nodes, SpectralClustering.coarse(nodes.graph(), nodes.volume(), k), k);
    boolean balancing = k >= FEWEST_TO_BALANCE;
    spectral.polish(closed, balancing ? Math.max(cap, spectral.largest()) : nodes.allAccounts());
    // If rings take most eigenvectors, k-means deals the communities out among the rings at random.
    boolean suspect = spectral.largest() > cap || 2 * closed > k;
    int[] merged = balancing && suspect ? Merging.toExactly(nodes, closed, k, cap) : null;
    if (merged == null) {
      return spectral.label;
    }
    CoarseClusters capped = new CoarseClusters(nodes, merged, k);
    capped.polish(closed, cap);
    boolean majority = 2 * spectral.largest() > nodes.allAccounts();
    return majority || capped.isAboutAsGoodAs(spectral) ? capped.label : spectral.label;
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

  private double largest() {
    return Arrays.stream(accounts).max().orElseThrow();
  }

  private double[] sortedConductances() {
    return IntStream.range(0, cut.length).mapToDouble(c -> cut[c] / volume[c]).sorted().toArray();
  }

  private boolean isAboutAsGoodAs(CoarseClusters other) {
    double[] ours = sortedConductances();
    double[] theirs = other.sortedConductances();
    return Arrays.stream(ours).sum() <= Arrays.stream(theirs).sum()
        || IntStream.range(0, ours.length)
            .allMatch(rank -> ours[rank] <= TOLERATED_FACTOR * theirs[rank] + TOLERATED_SLACK);
  }

  private void add(int cluster, int node, int sign, double moreCut) {
    accounts[cluster] += sign * nodes.accounts()[node];
    volume[cluster] += sign * nodes.volume()[node];
    cut[cluster] += moreCut;
  }

  /** Moves one node at a time while that lowers the sum of cut / volume. */
  private void polish(int closed, double cap) {
    try (Tally weights = new Tally.Pool(cut.length).take()) {
      boolean moved = true;
      for (int sweep = 0; moved && sweep < MOST_SWEEPS; sweep++) {
        moved = false;
        for (int node = closed; node < label.length; node++) {
          int own = label[node];
          boolean leavesEnough =
              nodes.accounts()[node] < accounts[own]
                  && nodes.volume()[node] < MOST_SHARE_OF_CLUSTER * volume[own];
          moved |= leavesEnough && move(node, weights, cap);
        }
      }
    }
  }

  private boolean move(int node, Tally weights, double cap) {
    Graph graph = nodes.graph();
    double degree = 0;
    weights.clear();
    for (int e = graph.start()[node]; e < graph.start()[node + 1]; e++) {
      weights.add(label[graph.target()[e]], graph.weight()[e]);
      degree += graph.weight()[e];
    }
    int own = label[node];
    double size = nodes.accounts()[node];
    double moreCutLeft = 2 * weights.sum(own) - degree;
    double bestGain =
        LEAST_GAIN
            + Merging.SCRAP_CHARGE * (1 / (accounts[own] - size) - 1 / accounts[own])
            - Refinement.gain(cut[own], volume[own], moreCutLeft, -nodes.volume()[node]);
    int best = own;
    for (int place = 0; place < weights.size(); place++) {
      int other = weights.label(place);
      double moreCut = degree - 2 * weights.sum(other);
      double gain = Refinement.gain(cut[other], volume[other], moreCut, nodes.volume()[node]);
      if (other != own && gain > bestGain && accounts[other] + size <= cap) {
        bestGain = gain;
        best = other;
      }
    }
    if (best != own) {
      add(own, node, -1, moreCutLeft);
      add(best, node, 1, degree - 2 * weights.sum(best));
      label[node] = best;
    }
    return best != own;
  }
}
