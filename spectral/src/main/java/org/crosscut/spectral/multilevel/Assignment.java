package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.refine.Refinement;
import org.crosscut.spectral.refine.Tally;

/** The cluster of each node of a graph that one rank holds whole, and the clusters' totals. */
final class Assignment {
  /** Beyond this share of a cluster's volume, what a node would leave behind is rounding error. */
  private static final double MOST_SHARE_OF_CLUSTER = 0.999;

  /**
   * A node may worsen a cluster only if its weight to it is this share of that to its own. The
   * lowest sum would otherwise sacrifice one community as a dump for every other's scraps.
   */
  private static final double LEAST_SHARE_OF_OWN_LINK = 0.25;

  private static final double LEAST_GAIN = 1e-9;
  private static final int MOST_SWEEPS = 8;

  private final Aggregates nodes;
  private final int[] label;
  private final double[] accounts;
  private final double[] volume;
  private final double[] cut;

  Assignment(Aggregates nodes, int[] label, int k) {
    this.nodes = nodes;
    this.label = label;
    this.accounts = new double[k];
    this.volume = new double[k];
    this.cut = new double[k];
    Graph graph = nodes.graph();
    for (int node = 0; node < label.length; node++) {
      double leaving = nodes.faint()[node];
      for (int e = graph.start()[node]; e < graph.start()[node + 1]; e++) {
        leaving += label[graph.target()[e]] == label[node] ? 0 : graph.weight()[e];
      }
      add(label[node], node, 1, leaving);
    }
  }

  int[] labels() {
    return label;
  }

  int count() {
    return cut.length;
  }

  double accounts(int cluster) {
    return accounts[cluster];
  }

  double largest() {
    return Arrays.stream(accounts).max().orElseThrow();
  }

  double[] sortedConductances() {
    return IntStream.range(0, cut.length).mapToDouble(this::conductance).sorted().toArray();
  }

  double conductance(int cluster) {
    return cut[cluster] / volume[cluster];
  }

  /** Whether the node's cluster would still be one without it. */
  private boolean canLeave(int node) {
    return nodes.accounts()[node] < accounts[label[node]]
        && nodes.volume()[node] < MOST_SHARE_OF_CLUSTER * volume[label[node]];
  }

  private void add(int cluster, int node, int sign, double moreCut) {
    accounts[cluster] += sign * nodes.accounts()[node];
    volume[cluster] += sign * nodes.volume()[node];
    cut[cluster] += moreCut;
  }

  /** Moves one node at a time while that lowers the sum of cut / volume. */
  void polish(int closed, double cap) {
    try (Tally weights = new Tally.Pool(cut.length).take()) {
      boolean moved = true;
      for (int sweep = 0; moved && sweep < MOST_SWEEPS; sweep++) {
        moved = false;
        for (int node = closed; node < label.length; node++) {
          moved |= canLeave(node) && move(node, weights, cap);
        }
      }
    }
  }

  private boolean move(int node, Tally weights, double cap) {
    Graph graph = nodes.graph();
    double degree = nodes.faint()[node];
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
      boolean welcome =
          gain > 0 || weights.sum(other) >= LEAST_SHARE_OF_OWN_LINK * weights.sum(own);
      if (other != own && welcome && gain > bestGain && accounts[other] + size <= cap) {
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
