package org.crosscut.spectral.sparsify.slow;

import java.util.HashMap;
import java.util.Map;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * Sums the cuts of many levels of a {@link Hierarchy} in one pass. Only positive weights are added,
 * so nothing cancels: a cut of 1e-15 is found as surely as any other.
 */
final class CutSums {
  private final Layers graph;
  private final Hierarchy hierarchy;
  private final Paths paths;
  private final int firstLevel;
  private final int levels;

  /** Tiles that wait for their turn to be added, so that the threads' order changes no sum. */
  private final Map<Integer, Rows> waiting = new HashMap<>();

  private int nextTile;

  private CutSums(Layers graph, Hierarchy hierarchy, int firstLevel) {
    this.graph = graph;
    this.hierarchy = hierarchy;
    this.paths = new Paths(hierarchy, firstLevel);
    this.firstLevel = firstLevel;
    this.levels = hierarchy.levels() - firstLevel;
    // In falling order, all tiles would wait in the heap for the first.
    graph.tiles().rewind();
  }

  /**
   * Sums all levels so far and each account's row. Returns the pairs between the last level's sets.
   */
  static Pairs begin(Layers graph, Hierarchy hierarchy, RowSums rowSums) {
    CutSums sums = new CutSums(graph, hierarchy, 0);
    return graph.write((index, out) -> {
      Rows rows = sums.new Rows(index);
      graph.read(
          index,
          tile -> {
            rows.add(tile);
            Layers.copy(
                tile, rows.keepApartInPlace(tile.size(), tile.near, tile.far, tile.weight), out);
          });
      rows.accumulateInPlace();
      rows.describe(rowSums);
      sums.addInTurn(index, rows);
    });
  }

  /** Sums the later levels from those pairs. */
  static void finish(Pairs between, Hierarchy hierarchy, int firstLevel) {
    if (between.count() > 0 && firstLevel < hierarchy.levels()) {
      CutSums sums = new CutSums(new Layers(between), hierarchy, firstLevel);
      sums.graph.forEachTile(index -> {
        Rows rows = sums.new Rows(index);
        sums.graph.read(index, rows::add);
        rows.accumulateInPlace();
        sums.addInTurn(index, rows);
      });
    }
  }

  private synchronized void addInTurn(int index, Rows rows) {
    waiting.put(index, rows);
    for (Rows next; (next = waiting.remove(nextTile)) != null; ) {
      next.addToSets();
      nextTile++;
    }
  }

  /** The sums of one tile's accounts. */
  private final class Rows {
    private final int from;
    private final int to;
    private final int width = levels + 1;

    /** For each account, its weight by the number of levels that part the ends. */
    private final float[] sums;

    private final int[] pairs;

    private final Paths.Counter counter = paths.new Counter();
    private final int[] nearSet = new int[Tile.CHUNK];
    private final int[] farSet = new int[Tile.CHUNK];
    private final int[] apart = new int[Tile.CHUNK];

    Rows(int index) {
      this.from = graph.tiles().from(index);
      this.to = graph.tiles().to(index);
      this.sums = new float[(to - from) * width];
      this.pairs = new int[to - from];
    }

    void add(Tile tile) {
      int size = tile.size();
      counter.count(tile, apart);
      add(size, tile.near, tile.weight);
      add(tile.isInside() ? size : 0, tile.far, tile.weight);
    }

    private void add(int size, int[] end, float[] weight) {
      int[] place = nearSet;
      Hoist.arrays(end, place, pairs, apart);
      for (int i = 0; i < size; i++) {
        place[i] = (end[i] - from) * width + apart[i];
        pairs[end[i] - from]++;
      }

      Hoist.arrays(weight, sums);
      for (int i = 0; i < size; i++) {
        sums[place[i]] += weight[i];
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
      for (int i = 0, row = 0; i < pairs.length; i++, row += width) {
        for (int at = pairs[i] > 0 ? row + levels : row; at > row; at--) {
          sums[at - 1] += sums[at];
        }
      }
    }

    void describe(RowSums rowSums) {
      for (int v = from, row = 0; v < to; v++, row += width) {
        rowSums.set(v, sums[row], pairs[v - from]);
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
          Columns.lookUp(count, hierarchy.into(level), nearSet, nearSet);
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
