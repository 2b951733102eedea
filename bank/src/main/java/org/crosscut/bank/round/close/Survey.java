package org.crosscut.bank.round.close;

import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Tile;

/**
 * What a {@link Sieve} needs of a tile's vertices. It is made while the hub solves. The arrays go
 * by place in the tile.
 *
 * @param weight of all a vertex's pairs
 * @param length their number
 * @param outside the weight that it is known to have outside its cluster, which is none at first
 */
@SuppressWarnings("ArrayRecordComponent")
record Survey(float[] weight, int[] length, float[] outside) {
  static Survey of(Tile tile) {
    int vertices = tile.to() - tile.from();
    Survey survey = new Survey(new float[vertices], new int[vertices], new float[vertices]);
    while (tile.next()) {
      add(tile.size(), tile.near, tile.from(), tile.weight, survey.weight, survey.length);
      if (tile.isInside()) {
        add(tile.size(), tile.far, tile.from(), tile.weight, survey.weight, survey.length);
      }
    }
    tile.rewind();
    return survey;
  }

  private static void add(
      int size, int[] end, int from, float[] weight, float[] sums, int[] counts) {
    Hoist.arrays(end, sums, counts, weight);
    for (int i = 0; i < size; i++) {
      sums[end[i] - from] += weight[i];
      counts[end[i] - from]++;
    }
  }
}
