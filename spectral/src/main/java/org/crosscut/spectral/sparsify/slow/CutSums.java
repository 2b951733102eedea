package org.crosscut.spectral.sparsify.slow;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * Sums the cuts of many levels of a {@link Hierarchy} in one pass. Only positive weights are added,
 * so nothing cancels: a cut of 1e-15 is found as surely as any other.
 */
final class CutSums {
  /** A sum keeps 10 bits of its significand, which the order of the ranks' parts does not reach. */
  private static final long KEPT_BITS = -1L << 42;

  private final Layers graph;
  private final Hierarchy hierarchy;
  private final int firstLevel;
  private final int levels;

  /** Tiles that wait for their turn to be added, so that the threads' order changes no sum. */
  private final Map<Integer, Rows> waiting = new HashMap<>();

  private int nextTile;

  private CutSums(Layers graph, Hierarchy hierarchy, int firstLevel) {
    this.graph = graph;
    this.hierarchy = hierarchy;
    this.firstLevel = firstLevel;
    this.levels = hierarchy.levels() - firstLevel;
    this.nextTile = graph.tiles().team().rank();
  }

  /**
   * Sums all levels so far and each account's row. Returns the pairs between the last level's sets.
   * Collective.
   */
  static Pairs begin(Layers graph, Hierarchy hierarchy, RowSums rowSums) {
    CutSums sums = new CutSums(graph, hierarchy, 0);
    return graph.excerpt((out, index) -> {
      Rows rows = sums.new Rows(index);
      graph.read(
          index,
          tile -> {
            rows.add(tile);
            out.add(tile, rows.keepApartInPlace(tile.size(), tile.near, tile.far, tile.weight));
          });
      rows.accumulateInPlace();
      rows.describe(rowSums);
      sums.addInTurn(index, rows);
    });
  }

  /** Sums the later levels from those pairs, and adds up the ranks' parts of all. Collective. */
  static void finish(Layers between, Hierarchy hierarchy, int firstLevel) {
    CutSums sums = new CutSums(between, hierarchy, firstLevel);
    between.forEachTile(index -> {
      Rows rows = sums.new Rows(index);
      between.read(index, rows::add);
      rows.accumulateInPlace();
      sums.addInTurn(index, rows);
    });
    for (int level = 0; level < hierarchy.levels(); level++) {
      double[] cuts = hierarchy.cuts(level);
      Slices.sumInPlace(between.tiles().team(), cuts);
      Arrays.setAll(
          cuts, s -> Double.longBitsToDouble(Double.doubleToRawLongBits(cuts[s]) & KEPT_BITS));
    }
  }

  private synchronized void addInTurn(int index, Rows rows) {
    waiting.put(index, rows);
    for (Rows next; (next = waiting.remove(nextTile)) != null; ) {
      next.addToSets();
      nextTile += graph.tiles().team().size();
    }
  }

  /** The sums of one tile's accounts. */
  private final class Rows {
    private final int from;
    private final int to;
    private final int width = levels + 2;

    /** For each account, its weight by the number of levels that part the ends, and its pairs. */
    private final float[] sums;

    private final int[] nearSet = new int[Tile.CHUNK];
    private final int[] farSet = new int[Tile.CHUNK];
    private final int[] apart = new int[Tile.CHUNK];

    Rows(int index) {
      this.from = graph.tiles().from(index);
      this.to = graph.tiles().to(index);
      this.sums = new float[(to - from) * width];
    }

    void add(Tile tile) {
      int size = tile.size();
      Arrays.fill(apart, 0, size, 0);
      for (int level = 0; level < hierarchy.levels(); level++) {
        Hierarchy.lookUp(size, hierarchy.into(level), level == 0 ? tile.near : nearSet, nearSet);
        Hierarchy.lookUp(size, hierarchy.into(level), level == 0 ? tile.far : farSet, farSet);
        countApart(level < firstLevel ? 0 : size, nearSet, farSet, apart);
      }
      add(size, tile.near, tile.weight);
      add(tile.isInside() ? size : 0, tile.far, tile.weight);
    }

    private static void countApart(int size, int[] near, int[] far, int[] apart) {
      Hoist.arrays(near, far, apart);
      for (int i = 0; i < size; i++) {
        apart[i] += -(near[i] ^ far[i]) >>> 31;
      }
    }

    private void add(int size, int[] end, float[] weight) {
      Hoist.arrays(end, weight, sums, apart);
      for (int i = 0; i < size; i++) {
        int row = (end[i] - from) * width;
        sums[row + apart[i]] += weight[i];
        sums[row + width - 1]++;
      }
    }

    /** Moves the entries whose ends no level joins to the front, and returns their number. */
    int keepApartInPlace(int size, int[] near, int[] far, float[] weight) {
      int count = 0;
      for (int i = 0; i < size; i++) {
        if (apart[i] == levels) {
          near[count] = near[i];
          far[count] = far[i];
          weight[count++] = weight[i];
        }
      }
      return count;
    }

    /** Leaves the weight that at least so many levels part. */
    void accumulateInPlace() {
      for (int row = 0; row < sums.length; row += width) {
        for (int at = sums[row + width - 1] > 0 ? row + levels : row; at > row; at--) {
          sums[at - 1] += sums[at];
        }
      }
    }

    void describe(RowSums rowSums) {
      for (int v = from, row = 0; v < to; v++, row += width) {
        rowSums.set(v, sums[row], sums[row + width - 1]);
      }
    }

    void addToSets() {
      int[] row = farSet;
      for (int v = from; v < to; ) {
        int count = 0;
        for (; v < to && count < Tile.CHUNK; v++) {
          nearSet[count] = v;
          row[count] = (v - from) * width;
          count += Magnitudes.oneIfBelow(0, sums[row[count] + 1]);
        }
        for (int level = 0; level < hierarchy.levels(); level++) {
          Hierarchy.lookUp(count, hierarchy.into(level), nearSet, nearSet);
          addToSets(
              level < firstLevel ? 0 : count, row, level - firstLevel + 1, hierarchy.cuts(level));
        }
      }
    }

    private void addToSets(int count, int[] row, int column, double[] cuts) {
      Hoist.arrays(row, cuts, nearSet, sums);
      for (int i = 0; i < count; i++) {
        cuts[nearSet[i]] += sums[row[i] + column];
      }
    }
  }
}
