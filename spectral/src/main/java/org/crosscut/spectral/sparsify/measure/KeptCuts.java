package org.crosscut.spectral.sparsify.measure;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Indices;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.hierarchy.Hierarchy;
import org.crosscut.spectral.sparsify.hierarchy.Sets;

/**
 * A sample's error on the cut of every weak set in the {@link Hierarchy}. An {@link ErrorProbe}
 * needs more steps the weaker a set is, but such a cut can simply be summed.
 */
final class KeptCuts {
  /** The probe finds the faults of a set with a higher conductance. */
  private static final double MOST_CONDUCTANCE = 0.15;

  /** A cut that weighs as much as this many of its set's edges averages out. */
  private static final double MOST_CUT_EDGES = 1000;

  private final Graph share;
  private final Hierarchy exact;

  /** The owned vertices of weak sets. */
  private final int[] members;

  /**
   * By round and set, the relative change of its indicator's energy; zero unless all its rows were
   * read.
   */
  private final List<double[]> change = new ArrayList<>();

  private final double[] errors;

  /** {@code exact} has been weighed, and the share has so many entries. Collective. */
  KeptCuts(Comparison comparison, Hierarchy exact, long entries) {
    this.share = comparison.exact();
    this.exact = exact;
    boolean[] isInWeakSet = inWeakSets(exact, entries);
    this.members = Indices.where(share.owned(), v -> isInWeakSet[exact.firstSet()[v]]);
    // A set's volume stands for its ground here.
    Hierarchy kept = exact.unweighed();
    kept.weigh(share.withWeights(comparison.kept()), members, v -> comparison.ground()[v]);
    for (int round = 0; round < exact.rounds().size(); round++) {
      Sets before = exact.rounds().get(round);
      Sets after = kept.rounds().get(round);
      double[] ofSet = new double[before.count()];
      for (int set = 0; set < ofSet.length; set++) {
        if (after.entries(set) == before.entries(set) && before.cut(set) > 0) {
          ofSet[set] = (after.cut(set) - before.cut(set)) / (before.cut(set) + after.volume(set));
        }
      }
      change.add(ofSet);
    }
    this.errors = Collectives.reduce(share.team(), extremes(), Math::max);
  }

  /** By set of the first round, whether it or a set above it is weak and not the bulk. */
  private static boolean[] inWeakSets(Hierarchy hierarchy, long entries) {
    boolean[] above = new boolean[0];
    for (int round = hierarchy.rounds().size() - 1; round >= 0; round--) {
      Sets sets = hierarchy.rounds().get(round);
      int[] parent = hierarchy.parents().get(round);
      boolean[] weak = new boolean[sets.count()];
      for (int set = 0; set < weak.length; set++) {
        double conductance = sets.cut(set) / sets.volume(set);
        weak[set] =
            (above.length > 0 && above[parent[set]])
                || (conductance > 0
                    && conductance < MOST_CONDUCTANCE
                    && conductance * sets.entries(set) < MOST_CUT_EDGES
                    && 2 * sets.entries(set) <= entries);
      }
      above = weak;
    }
    return above;
  }

  /** By side, the size of the largest error. */
  double[] errors() {
    return errors;
  }

  private double[] extremes() {
    double low = 0;
    double high = 0;
    for (double[] ofSet : change) {
      for (double error : ofSet) {
        low = Math.min(low, error);
        high = Math.max(high, error);
      }
    }
    return new double[] {-low, high};
  }

  /** The owned members of the sets that err by more than this to one side, ascending. */
  int[] beyond(int side, double error) {
    return Arrays.stream(members).filter(v -> errs(v, 2 * side - 1, error)).toArray();
  }

  /** By owned vertex, equal parts of one for the vertices {@link #beyond} a limit. Collective. */
  double[] blame(int side, double limit) {
    int[] blamed = beyond(side, limit);
    double part = 1.0 / Collectives.sum(share.team(), (long) blamed.length);
    double[] parts = new double[share.owned()];
    for (int v : blamed) {
      parts[v] = part;
    }
    return parts;
  }

  private boolean errs(int v, int sign, double limit) {
    for (int round = 0, set = exact.firstSet()[v]; round < change.size(); round++) {
      if (sign * change.get(round)[set] > limit) {
        return true;
      }
      set = exact.parents().get(round)[set];
    }
    return false;
  }
}
