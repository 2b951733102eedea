package org.crosscut.graph.pairs;

import java.util.Arrays;

/**
 * All pairs of each vertex of a tile, sorted by their other ends.
 *
 * @param start vertex v has the entries from {@code start[v - from]} to {@code start[v - from + 1]}
 */
public record TileRows(int from, int[] start, int[] target, float[] weight) {
  static TileRows of(Tile tile) {
    int from = tile.from();
    int vertices = tile.to() - from;
    int[] start = new int[vertices + 1];
    for (tile.rewind(); tile.next(); ) {
      count(tile.size(), tile.near, from, start);
      count(tile.isInside() ? tile.size() : 0, tile.far, from, start);
    }
    for (int v = 0; v < vertices; v++) {
      start[v + 1] += start[v];
    }
    TileRows rows = new TileRows(from, start, new int[start[vertices]], new float[start[vertices]]);
    int[] next = Arrays.copyOf(start, vertices);
    for (int kinds : new int[] {Tile.EARLIER, Tile.ONCE}) {
      for (tile.rewind(); tile.next(kinds); ) {
        rows.place(tile.isInside() ? tile.size() : 0, tile.far, tile.near, tile.weight, next);
        rows.place(tile.size(), tile.near, tile.far, tile.weight, next);
      }
    }
    tile.rewind();
    return rows;
  }

  private static void count(int size, int[] row, int from, int[] start) {
    for (int i = 0; i < size; i++) {
      start[row[i] - from + 1]++;
    }
  }

  private void place(int size, int[] row, int[] other, float[] weights, int[] next) {
    for (int i = 0; i < size; i++) {
      int at = next[row[i] - from]++;
      target[at] = other[i];
      weight[at] = weights[i];
    }
  }
}
