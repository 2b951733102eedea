package org.crosscut.spectral.search;

import static org.crosscut.spectral.search.Dendrogram.NONE;

import java.util.Arrays;
import java.util.stream.IntStream;

/** The disjoint sets of a {@link Dendrogram} that are worth most, if each costs a price. */
final class BestSets {
  private static final int BISECTIONS = 32;

  private BestSets() {}

  /**
   * By set, the chosen one that it lies in, or {@link Dendrogram#NONE}. The price is the highest
   * that still leaves k chosen, but at least the objective's least.
   */
  static int[] of(Dendrogram tree, Objective objective, int k) {
    double[] worth = new double[tree.sets()];
    Arrays.setAll(worth, set -> objective.worth(tree.body(set)));
    double low = objective.leastPrice();
    double high = Math.max(low, Arrays.stream(worth).max().orElseThrow());
    for (int step = 0; step < BISECTIONS; step++) {
      double price = (low + high) / 2;
      int[] owner = owners(tree, worth, price);
      if (IntStream.range(0, owner.length).filter(set -> owner[set] == set).count() >= k) {
        low = price;
      } else {
        high = price;
      }
    }
    return owners(tree, worth, low);
  }

  /** Upwards, a set is chosen if it beats the best of its parts. Downwards, the highest wins. */
  private static int[] owners(Dendrogram tree, double[] worth, double price) {
    double[] inParts = new double[worth.length];
    int[] owner = new int[worth.length];
    for (int set = 0; set < worth.length; set++) {
      owner[set] = worth[set] - price > inParts[set] ? set : NONE;
      if (tree.parent(set) != NONE) {
        inParts[tree.parent(set)] += Math.max(inParts[set], worth[set] - price);
      }
    }
    for (int set = worth.length - 1; set >= 0; set--) {
      int parent = tree.parent(set);
      owner[set] = parent != NONE && owner[parent] != NONE ? owner[parent] : owner[set];
    }
    return owner;
  }
}
