package org.crosscut.spectral.sparsify.rows;

import java.util.List;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;

/**
 * Reads one tile of several files that share no pair, as if they were one. It copies runs, and so
 * is fastest if one file has most entries.
 */
public final class Union implements AutoCloseable {
  public final int[] near = new int[Tile.CHUNK];
  public final int[] far = new int[Tile.CHUNK];
  public final float[] weight = new float[Tile.CHUNK];

  private final Tile[] tiles;

  // By file: its next entry in its chunk, and that entry's place in the order.
  private final int[] place;
  private final long[] head;

  private int kind;
  private int size;

  /** The first entry of the chunk that is not before the last one asked for. */
  private int asked;

  public Union(List<Pairs> files, int tile) {
    this.tiles = new Tile[files.size()];
    this.place = new int[tiles.length];
    this.head = new long[tiles.length];
    for (int file = 0; file < tiles.length; file++) {
      tiles[file] = files.get(file).open(tile);
      moveTo(file, 0);
    }
  }

  public int kind() {
    return kind;
  }

  public int size() {
    return size;
  }

  /** Fills the arrays with the next entries of one kind and strip, if there are any. */
  public boolean next() {
    size = 0;
    while (size < Tile.CHUNK) {
      int first = -1;
      long least = Long.MAX_VALUE;
      long second = Long.MAX_VALUE;
      for (int file = 0; file < head.length; file++) {
        second = Math.min(second, Math.max(least, head[file]));
        first = head[file] < least ? file : first;
        least = Math.min(least, head[file]);
      }
      if (first < 0 || (size > 0 && !continues(tiles[first]))) {
        break;
      }
      copyRun(first, second);
    }
    return size > 0;
  }

  private boolean continues(Tile tile) {
    return tile.kind() == kind && (tile.near[0] ^ near[0]) < Tile.STRIP;
  }

  private void copyRun(int file, long limit) {
    Tile tile = tiles[file];
    int from = place[file];
    int to = from + 1;
    int end = Math.min(tile.size(), from + Tile.CHUNK - size);
    for (int step = 1; step > 0; ) {
      int last = to + step - 1;
      boolean isInRun = last < end && Tile.order(tile.near[last], tile.far[last]) < limit;
      to += isInRun ? step : 0;
      step = isInRun ? 2 * step : step / 4;
    }
    while (to < end && Tile.order(tile.near[to], tile.far[to]) < limit) {
      to++;
    }
    System.arraycopy(tile.near, from, near, size, to - from);
    System.arraycopy(tile.far, from, far, size, to - from);
    System.arraycopy(tile.weight, from, weight, size, to - from);
    size += to - from;
    kind = tile.kind();
    moveTo(file, to);
  }

  private void moveTo(int file, int entry) {
    Tile tile = tiles[file];
    place[file] = entry < tile.size() ? entry : 0;
    boolean exists = entry < tile.size() || tile.next();
    head[file] =
        exists ? Tile.order(tile.near[place[file]], tile.far[place[file]]) : Long.MAX_VALUE;
  }

  /** Reads on as far as an entry. They must be asked for in the order in which a tile has them. */
  public boolean has(int itsNear, int itsFar) {
    long wanted = Tile.order(itsNear, itsFar);
    do {
      for (; asked < size; asked++) {
        long key = Tile.order(near[asked], far[asked]);
        if (key >= wanted) {
          return key == wanted;
        }
      }
      asked = 0;
    } while (next());
    return false;
  }

  @Override
  public void close() {
    for (Tile tile : tiles) {
      tile.close();
    }
  }
}
