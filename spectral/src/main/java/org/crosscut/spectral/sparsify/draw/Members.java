package org.crosscut.spectral.sparsify.draw;

import java.util.List;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;

/** Says which entries of a share's tile are in some other files, by reading those beside it. */
final class Members implements AutoCloseable {
  private final Tile[] tiles;

  /** By file, the first entry of its chunk that is not before the last one asked for. */
  private final int[] place;

  Members(List<Pairs> files, int tile) {
    this.tiles = files.stream().map(file -> file.open(tile)).toArray(Tile[]::new);
    this.place = new int[tiles.length];
  }

  /** Entries must be asked for in the order in which a tile has them. */
  boolean has(int near, int far) {
    long wanted = key(near, far);
    boolean found = false;
    for (int file = 0; file < tiles.length; file++) {
      found |= advance(file, wanted) == wanted;
    }
    return found;
  }

  private long advance(int file, long wanted) {
    Tile tile = tiles[file];
    while (place[file] >= 0) {
      for (int i = place[file], size = tile.size(); i < size; i++) {
        long key = key(tile.near[i], tile.far[i]);
        if (key >= wanted) {
          place[file] = i;
          return key;
        }
      }
      place[file] = tile.next() ? 0 : -1;
    }
    return Long.MAX_VALUE;
  }

  private static long key(int near, int far) {
    return (long) far << Integer.SIZE | near;
  }

  @Override
  public void close() {
    for (Tile tile : tiles) {
      tile.close();
    }
  }
}
