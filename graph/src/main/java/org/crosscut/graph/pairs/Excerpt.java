package org.crosscut.graph.pairs;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.crosscut.base.Hoist;

/** Makes {@link Pairs} from some entries of others on the same tiles, which needs no sorting. */
public final class Excerpt {
  private final TileWriter writer;
  private final long[] entries = new long[Tile.CHUNK];
  private final List<Chunk> chunks = new ArrayList<>();

  private Excerpt(TileWriter writer) {
    this.writer = writer;
  }

  /**
   * The body is given each of this rank's tiles, and must treat a pair's two copies alike. Chunks
   * are later read in the order in which it adds them. Collective.
   */
  public static Pairs write(Tiles tiles, ObjIntConsumer<Excerpt> body) {
    Pages pages = new Pages();
    List<List<Chunk>> byTile = new ArrayList<>(Collections.nCopies(tiles.count(), List.of()));
    try {
      tiles.forEachMine(tile -> {
        Excerpt excerpt = new Excerpt(new TileWriter(tiles, pages));
        body.accept(excerpt, tile);
        excerpt.writer.flush(excerpt.chunks);
        byTile.set(tile, excerpt.chunks);
      });
      return new Pairs(tiles, pages, byTile);
    } catch (RuntimeException e) {
      pages.close();
      throw e;
    }
  }

  /**
   * Adds the first entries in a tile's arrays. They are some of its present chunk's, in their order
   * and with any positive weights.
   */
  public void add(Tile tile, int size) {
    if (size > 0) {
      encode(size, tile.near, tile.far, tile.weight, tile.from(), entries);
      int base = tile.far[0] >> Lane.SPAN_BITS << Lane.SPAN_BITS;
      writer.append(
          tile.kind(), base, Chunk.nearBits(tile.to() - tile.from()), entries, 0, size, chunks);
    }
  }

  private static void encode(
      int size, int[] near, int[] far, float[] weight, int from, long[] into) {
    Hoist.arrays(near, far, weight, into);
    for (int i = 0; i < size; i++) {
      into[i] = Lane.entry(near[i] - from, far[i], Pairs.codeOf(weight[i]));
    }
  }
}
