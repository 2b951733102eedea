package org.crosscut.graph.pairs;

import java.util.Arrays;
import org.crosscut.base.Hoist;

/**
 * Takes one tile's entries in {@linkplain Tile#order order}, any number at a time, and cuts them
 * into the very chunks that a {@link PairsBuilder} would. Samples are drawn by chunk.
 */
public final class OrderedWriter {
  /** Sees each chunk's ends. */
  public interface Witness {
    void see(boolean isInside, int size, int[] near, int[] far);
  }

  private final Tiles tiles;
  private final int tile;
  private final TileWriter out;
  private final Witness witness;
  private final int[] near = new int[Tile.CHUNK];
  private final int[] far = new int[Tile.CHUNK];
  private final float[] weight = new float[Tile.CHUNK];
  private int size;
  private int kind;

  /** The first order that is of another strip, span or kind. */
  private long limit;

  public OrderedWriter(Tiles tiles, int tile, TileWriter out, Witness witness) {
    this.tiles = tiles;
    this.tile = tile;
    this.out = out;
    this.witness = witness;
  }

  /** The orders rise, also from call to call, and the weights are positive. */
  public void add(int count, long[] orders, float[] weights) {
    for (int first = 0, end; first < count; first = end) {
      if (orders[first] >= limit) begin(orders[first]);
      end = Math.min(count, first + Tile.CHUNK - size);
      if (orders[end - 1] >= limit) {
        int found = Arrays.binarySearch(orders, first, end, limit);
        end = found < 0 ? ~found : found;
      }
      nearEnds(orders, first, end - first, near, size);
      farEnds(orders, first, end - first, far, size);
      System.arraycopy(weights, first, weight, size, end - first);
      size += end - first;
      if (size == Tile.CHUNK) flush();
    }
  }

  /** Call it after the last entry. */
  public void flush() {
    witness.see(kind == Tile.INSIDE, size, near, far);
    out.add(kind, size, near, far, weight);
    size = 0;
  }

  private void begin(long order) {
    flush();
    int farEnd = farOf(order);
    int[] ends = {tiles.from(tile), tiles.to(tile), tiles.own(), tiles.vertices()};
    int at = 0;
    while (farEnd >= ends[at]) at++;
    kind = Tile.EARLIER << at;
    int last = Math.min(ends[at] - 1, farEnd | (1 << Lane.SPAN_BITS) - 1);
    limit = Tile.order(nearOf(order) | Tile.STRIP - 1, last) + 1;
  }

  /** Undoes {@link Tile#order}. */
  public static int nearOf(long order) {
    return (int) (order >>> Integer.SIZE - 1) & -Tile.STRIP | (int) order & Tile.STRIP - 1;
  }

  /** The same for the other end. */
  public static int farOf(long order) {
    return (int) (order >>> Tile.STRIP_BITS) & Integer.MAX_VALUE;
  }

  private static void nearEnds(long[] orders, int first, int count, int[] into, int at) {
    Hoist.arrays(orders, into);
    for (int i = 0; i < count; i++) into[at + i] = nearOf(orders[first + i]);
  }

  private static void farEnds(long[] orders, int first, int count, int[] into, int at) {
    Hoist.arrays(orders, into);
    for (int i = 0; i < count; i++) into[at + i] = farOf(orders[first + i]);
  }
}
