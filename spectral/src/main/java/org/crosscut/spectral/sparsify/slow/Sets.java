package org.crosscut.spectral.sparsify.slow;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import org.crosscut.base.Parallel;

/**
 * The sets of one level of a finished {@link Hierarchy}. An <em>entry</em> is an end of a pair.
 *
 * @param parent by set, its number in the next level
 */
record Sets(int[] parent, double[] cut, double[] volume, double[] entries, double allEntries) {
  /** All levels, from the first. */
  static List<Sets> of(Hierarchy hierarchy, RowSums rows) {
    List<Sets> levels = new ArrayList<>();
    IntToDoubleFunction[] below = {rows::degree, rows::pairs};
    for (int height = 0; height < hierarchy.levels(); height++) {
      int level = height;
      List<double[]> totals = Parallel.map(below.length, i -> hierarchy.totals(level, below[i]));
      double[] volume = totals.getFirst();
      double[] entries = totals.getLast();
      levels.add(
          new Sets(
              hierarchy.parents(level),
              hierarchy.cuts(level),
              volume,
              entries,
              level == 0 ? Arrays.stream(entries).sum() : levels.getFirst().allEntries));
      below[0] = set -> volume[set];
      below[1] = set -> entries[set];
    }
    return levels;
  }

  int count() {
    return cut.length;
  }

  boolean isBulk(int set) {
    return 2 * entries[set] > allEntries;
  }
}
