package org.crosscut.spectral.sparsify.slow;

import java.util.Arrays;
import java.util.List;

/**
 * The sets whose cuts a measurement should sum. They are nested, and numbered from 1 so that a set
 * comes after all that hold it. Zero stands for none.
 *
 * @param members the own accounts that are in any, rising
 * @param setOf by member, the smallest set that holds it
 */
public record WeakSets(int[] members, int[] setOf, int[] parents, double[] cuts) {
  /** A search by vectors finds the faults of a set with a higher conductance. */
  private static final double MOST_CONDUCTANCE = 0.15;

  /** A cut that weighs as much as this many of its set's pairs averages out. */
  private static final double MOST_CUT_PAIRS = 1000;

  static boolean isWeak(double cut, double volume, double entries) {
    double conductance = cut / volume;
    return conductance > 0
        && conductance < MOST_CONDUCTANCE
        && conductance * entries < MOST_CUT_PAIRS;
  }

  /**
   * Adds a hierarchy's weak sets to a forest, and its small components, which may go on beyond the
   * border. Returns the smallest of them that holds each set of the first level.
   */
  static int[] choose(List<Sets> levels, Forest into) {
    int[] above = new int[1];
    for (Sets sets : levels.reversed()) {
      int[] smallest = new int[sets.count()];
      for (int set = Hierarchy.NONE + 1; set < smallest.length; set++) {
        smallest[set] = above[sets.parent()[set]];
        double cut = sets.cut()[set];
        if ((cut == 0 || isWeak(cut, sets.volume()[set], sets.entries()[set]))
            && !sets.isBulk(set)) {
          smallest[set] = into.add(smallest[set], cut, cut > 0);
        }
      }
      above = smallest;
    }
    return above;
  }

  /** One more than the last set's number. */
  public int count() {
    return parents.length;
  }

  /** The smallest set that holds an own account. */
  public int of(int account) {
    int place = Arrays.binarySearch(members, account);
    return place < 0 ? 0 : setOf[place];
  }

  /** The smallest other set that holds this one. */
  public int parent(int set) {
    return parents[set];
  }

  /** About the weight that leaves a set, but for routes through ghosts and across the border. */
  public double cut(int set) {
    return cuts[set];
  }
}
