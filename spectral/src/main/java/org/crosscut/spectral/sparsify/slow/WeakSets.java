package org.crosscut.spectral.sparsify.slow;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/**
 * The sets of the hierarchy whose cuts a measurement should sum. They are nested, and numbered from
 * 1 so that a set comes after all that hold it. Zero stands for none.
 */
public final class WeakSets {
  /** A search by vectors finds the faults of a set with a higher conductance. */
  private static final double MOST_CONDUCTANCE = 0.15;

  /** A cut that weighs as much as this many of its set's pairs averages out. */
  private static final double MOST_CUT_PAIRS = 1000;

  private final Nodes nodes;
  private final int[] firstSet;
  private final int[] ofFirstSet;
  private final IntArrayList parents = IntArrayList.of(0);
  private final DoubleArrayList cuts = DoubleArrayList.of(0);

  WeakSets(Nodes nodes, int[] firstSet, List<Sets> levels) {
    int[] above = new int[1];
    for (Sets sets : levels.reversed()) {
      int[] smallest = new int[sets.count()];
      for (int set = Hierarchy.NONE + 1; set < smallest.length; set++) {
        smallest[set] = above[sets.parent()[set]];
        double conductance = sets.cut()[set] / sets.volume()[set];
        if (conductance > 0
            && conductance < MOST_CONDUCTANCE
            && conductance * sets.entries()[set] < MOST_CUT_PAIRS
            && !sets.isBulk(set)) {
          parents.add(smallest[set]);
          cuts.add(sets.cut()[set]);
          smallest[set] = count() - 1;
        }
      }
      above = smallest;
    }
    this.nodes = nodes;
    this.firstSet = firstSet;
    this.ofFirstSet = above;
  }

  /** One more than the last set's number. */
  public int count() {
    return parents.size();
  }

  /** The smallest set that holds an own account. */
  public int of(int account) {
    return ofFirstSet[firstSet[nodes.of(account)]];
  }

  /** The smallest other set that holds this one. */
  public int parent(int set) {
    return parents.getInt(set);
  }

  /** About the weight that leaves a set. It is exact but for the routes through ghosts. */
  public double cut(int set) {
    return cuts.getDouble(set);
  }
}
