package org.crosscut.spectral.sparsify.slow;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/**
 * Nested sets of a district's own accounts. A set that is a whole component ends there, and its
 * members are in {@link #NONE} at the levels above.
 */
final class Hierarchy {
  /** Each level's first number, which is no set. An account with no pair is in it throughout. */
  static final int NONE = 0;

  /** From the accounts to the sets of level 0, and then from each level to the next. */
  private final List<int[]> steps = new ArrayList<>();

  private final List<double[]> cuts = new ArrayList<>();

  void add(int[] step, int sets) {
    steps.add(step);
    cuts.add(new double[sets]);
  }

  int levels() {
    return steps.size();
  }

  /** The numbers of a level, with {@link #NONE}. */
  int count(int level) {
    return cuts.get(level).length;
  }

  /** By set of the level below, or for level 0 by account, its set at this one. */
  int[] into(int level) {
    return steps.get(level);
  }

  /** By set, its number in the next level. The last level's sets all have {@link #NONE}. */
  int[] parents(int level) {
    return level + 1 < levels() ? into(level + 1) : new int[count(level)];
  }

  /** By set, what {@link CutSums} have found. */
  double[] cuts(int level) {
    return cuts.get(level);
  }

  /** By set of a level, the sums of numbers by set of the level below. */
  double[] totals(int level, IntToDoubleFunction below) {
    int[] step = into(level);
    double[] totals = new double[count(level)];
    for (int s = 0; s < step.length; s++) {
      totals[step[s]] += below.applyAsDouble(s);
    }
    totals[NONE] = 0;
    return totals;
  }
}
