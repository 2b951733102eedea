package org.crosscut.spectral.sparsify.slow;

import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.components.DisjointSets;

/**
 * Joins the ends of all pairs inside one tile. A mark that spreads from one account soon reaches
 * most of them, and passing it along a pair costs a tenth of a union.
 */
final class Flood {
  /** Spreading goes on while a sweep reaches one in so many of the tile's accounts. */
  private static final int ACCOUNTS_A_REACHED_ONE = 4;

  private final int from;
  private final byte[] isReached;
  private final int[] places = new int[Tile.CHUNK];
  private int spring = -1;

  private Flood(int from, int to) {
    this.from = from;
    this.isReached = new byte[to - from];
  }

  static void join(Layers graph, int index, DisjointSets sets) {
    Flood flood = new Flood(graph.tiles().from(index), graph.tiles().to(index));
    int accounts = flood.isReached.length;
    for (int sweep = 0, before = 0, reached = 0;
        sweep < 2
            || (reached - before > accounts / ACCOUNTS_A_REACHED_ONE
                && accounts - reached > accounts / ACCOUNTS_A_REACHED_ONE);
        sweep++) {
      graph.read(index, Tile.INSIDE, flood::spread);
      before = reached;
      reached = flood.reached();
    }
    graph.read(
        index,
        Tile.INSIDE,
        tile -> {
          flood.spread(tile);
          flood.joinUnreached(tile, sets);
        });
    for (int place = 0; place < accounts; place++) {
      if (flood.isReached[place] != 0) sets.union(flood.spring, flood.from + place);
    }
  }

  private int reached() {
    int count = 0;
    for (byte one : isReached) count += one;
    return count;
  }

  private void spread(Tile tile) {
    if (spring < 0) {
      spring = tile.far[tile.size() - 1];
      isReached[spring - from] = 1;
    }
    spread(tile.size(), tile.near, tile.far, from, isReached, places);
  }

  /** Flags the pairs that the mark has not come to. */
  private static void spread(int size, int[] near, int[] far, int from, byte[] marks, int[] flags) {
    Hoist.arrays(near, far, marks, flags);
    for (int i = 0; i < size; i++) {
      byte either = (byte) (marks[near[i] - from] | marks[far[i] - from]);
      marks[near[i] - from] = either;
      marks[far[i] - from] = either;
      flags[i] = either ^ 1;
    }
  }

  private void joinUnreached(Tile tile, DisjointSets sets) {
    for (int i = 0, count = Columns.listInPlace(tile.size(), places); i < count; i++) {
      sets.union(tile.near[places[i]], tile.far[places[i]]);
    }
  }
}
