package org.crosscut.spectral.search;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** A list of links to other nodes, each with its votes and its money. */
final class Links {
  static final Links NONE = new Links(new int[0], new double[0], 0);

  private final int[] other;
  private final double[] weights;
  private int size;

  private Links(int[] other, double[] weights, int size) {
    this.other = other;
    this.weights = weights;
    this.size = size;
  }

  int size() {
    return size;
  }

  int other(int link) {
    return other[link];
  }

  double votes(int link) {
    return weights[2 * link];
  }

  double money(int link) {
    return weights[2 * link + 1];
  }

  /** The link with most votes, or -1 if there is none. */
  int heaviest() {
    int best = size - 1;
    for (int link = 0; link < size; link++) {
      best = votes(link) > votes(best) ? link : best;
    }
    return best;
  }

  private void add(int node, double votes, double money) {
    other[size] = node;
    weights[2 * size] = votes;
    weights[2 * size++ + 1] = money;
  }

  /** Sums links by the node that they lead to. One thread uses it, for one list after another. */
  static final class Summer {
    /** By node, its place in {@link #sums}, if that place leads to it. */
    private final int[] place;

    private final Links sums;

    Summer(int nodes) {
      this.place = new int[nodes];
      this.sums = new Links(new int[nodes], new double[2 * nodes], 0);
    }

    void add(int node, double votes, double money) {
      int at = find(node);
      if (at >= 0) {
        sums.weights[2 * at] += votes;
        sums.weights[2 * at + 1] += money;
      } else {
        place[node] = sums.size;
        sums.add(node, votes, money);
      }
    }

    /** Adds each link under a new name for its node, unless that is negative. */
    Summer addAll(Links links, IntUnaryOperator rename) {
      for (int link = 0; link < links.size; link++) {
        int node = rename.applyAsInt(links.other[link]);
        if (node >= 0) {
          add(node, links.votes(link), links.money(link));
        }
      }
      return this;
    }

    /** The place of the link to this node among the sums so far, or -1. */
    int find(int node) {
      return place[node] < sums.size && sums.other[place[node]] == node ? place[node] : -1;
    }

    /** The sums so far. The next start from nothing. */
    Links take() {
      Links taken =
          new Links(
              Arrays.copyOf(sums.other, sums.size),
              Arrays.copyOf(sums.weights, 2 * sums.size),
              sums.size);
      sums.size = 0;
      return taken;
    }
  }
}
