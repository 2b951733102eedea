package org.crosscut.spectral.sparsify.slow;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Tile;

/**
 * Tells how many levels of a {@link Hierarchy} part two accounts, in two lookups for each.
 *
 * <p>A first set's <em>path</em> has, from the top level down, the place of each set that holds it
 * among its siblings. The highest bit in which two paths differ gives the level. Where the places
 * do not fit one long, the upper levels have paths of their own.
 */
final class Paths {
  private final int[] firstSet;
  private final List<Run> runs = new ArrayList<>();

  /** Some consecutive levels. {@code apart} is by the leading zeros of two paths' difference. */
  private record Run(long[] path, int[] apart) {}

  /** The levels before {@code firstLevel} are not counted. */
  Paths(Hierarchy hierarchy, int firstLevel) {
    this.firstSet = hierarchy.into(0);
    for (int top = hierarchy.levels() - 1; top >= firstLevel; ) {
      long[] path = new long[top + 1 < hierarchy.levels() ? hierarchy.count(top + 1) : 1];
      int[] apart = new int[Long.SIZE + 1];
      int used = 0;
      for (int level = top; level >= 0; level--) {
        int[] parent = hierarchy.parents(level);
        int[] children = new int[path.length];
        long[] place = new long[parent.length];
        int most = 0;
        for (int set = 0; set < parent.length; set++) {
          place[set] = children[parent[set]]++;
          most |= (int) place[set];
        }
        int bits = Integer.SIZE - Integer.numberOfLeadingZeros(most);
        long unit = 0;
        if (level == top && level >= firstLevel && used + bits <= Long.SIZE) {
          Arrays.fill(apart, used, used + bits, level - firstLevel + 1);
          used += bits;
          unit = 1L << -used;
          top--;
        }
        for (int set = 0; set < parent.length; set++) {
          place[set] = path[parent[set]] | place[set] * unit;
        }
        path = place;
      }
      runs.add(new Run(path, apart));
    }
  }

  /** For each of a chunk's entries. The last two arrays are scratch. */
  void count(Tile tile, int[] apart, int[] nearSet, int[] farSet) {
    int size = tile.size();
    Hierarchy.lookUp(size, firstSet, tile.near, nearSet);
    Hierarchy.lookUp(size, firstSet, tile.far, farSet);
    Arrays.fill(apart, 0, size, 0);
    for (Run run : runs) {
      raise(size, nearSet, farSet, run.path, run.apart, apart);
    }
  }

  private static void raise(
      int size, int[] near, int[] far, long[] path, int[] levels, int[] apart) {
    Hoist.arrays(near, far, path, levels, apart);
    for (int i = 0; i < size; i++) {
      apart[i] =
          Math.max(apart[i], levels[Long.numberOfLeadingZeros(path[near[i]] ^ path[far[i]])]);
    }
  }
}
