package org.crosscut.spectral.search;

import static org.crosscut.spectral.search.Dendrogram.NONE;

/**
 * The disjoint sets of a {@link Dendrogram} that are worth most, if each costs the least price of a
 * label. They may be more than k. A higher price would leave whole communities unchosen, and those
 * would all join the largest.
 */
final class BestSets {
  private BestSets() {}

  /**
   * By set, the chosen one that it lies in, or {@link Dendrogram#NONE}. Upwards, a set is chosen if
   * it beats the best of its parts. Downwards, the highest wins.
   */
  static int[] of(Dendrogram tree, Objective objective) {
    double[] inParts = new double[tree.sets()];
    int[] owner = new int[tree.sets()];
    for (int set = 0; set < owner.length; set++) {
      double gain = objective.worth(tree.body(set)) - objective.leastPrice();
      owner[set] = gain > inParts[set] ? set : NONE;
      if (tree.parent(set) != NONE) {
        inParts[tree.parent(set)] += Math.max(inParts[set], gain);
      }
    }
    for (int set = owner.length - 1; set >= 0; set--) {
      int parent = tree.parent(set);
      owner[set] = parent != NONE && owner[parent] != NONE ? owner[parent] : owner[set];
    }
    return owner;
  }
}
