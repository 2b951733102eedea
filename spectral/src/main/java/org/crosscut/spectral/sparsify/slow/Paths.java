package org.crosscut.spectral.sparsify.slow;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Tile;

/**
 * Tells how many levels of a {@link Hierarchy} part two accounts, mostly in one lookup for each.
 *
 * <p>A first set's <em>path</em> has, from the top level down, the place of each set that holds it
 * among its siblings. The highest bit in which two paths differ gives the level. Where the places
 * do not fit one long, the lower levels have paths of their own, which few pairs need.
 */
final class Paths {
  private final int[] firstSet;
  private final List<Run> runs = new ArrayList<>();

  /** By account, its path in the first run. */
  private final long[] upper;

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
    this.upper = new long[firstSet.length];
    long[] path = runs.getFirst().path;
    Parallel.forRange(
        upper.length,
        1 << 16,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            upper[v] = path[firstSet[v]];
          }
        });
  }

  /** One thread's scratch space. */
  final class Counter {
    private final long[] nearPath = new long[Tile.CHUNK];
    private final long[] farPath = new long[Tile.CHUNK];
    private final int[] places = new int[Tile.CHUNK];
    private final int[] found = new int[Tile.CHUNK];

    /** For each of a chunk's entries. */
    void count(Tile tile, int[] apart) {
      Columns.lookUp(tile.size(), upper, tile.near, nearPath);
      Columns.lookUp(tile.size(), upper, tile.far, farPath);
      int count = compare(tile.size(), runs.getFirst().apart, apart);
      for (int run = 1; run < runs.size(); run++) {
        read(count, tile.near, runs.get(run).path, nearPath);
        read(count, tile.far, runs.get(run).path, farPath);
        raise(count, runs.get(run).apart, apart);
      }
    }

    /** Also lists the entries that no level of the run parts, and returns their number. */
    private int compare(int size, int[] levels, int[] apart) {
      Hoist.arrays(nearPath, farPath, levels, apart, places);
      int count = 0;
      for (int i = 0; i < size; i++) {
        int zeros = Long.numberOfLeadingZeros(nearPath[i] ^ farPath[i]);
        apart[i] = levels[zeros];
        places[count] = i;
        count += zeros >>> 6;
      }
      return count;
    }

    private void read(int count, int[] end, long[] path, long[] into) {
      Columns.lookUp(count, end, places, found);
      Columns.lookUp(count, firstSet, found, found);
      Columns.lookUp(count, path, found, into);
    }

    private void raise(int count, int[] levels, int[] apart) {
      for (int i = 0; i < count; i++) {
        int level = levels[Long.numberOfLeadingZeros(nearPath[i] ^ farPath[i])];
        apart[places[i]] = Math.max(apart[places[i]], level);
      }
    }
  }
}
