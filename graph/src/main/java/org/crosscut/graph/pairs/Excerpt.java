package org.crosscut.graph.pairs;

import java.util.function.ObjIntConsumer;

/** Makes {@link Pairs} from some entries of others on the same tiles, which needs no sorting. */
public record Excerpt(TileWriter writer) {
  /** As {@link Pairs#write}. */
  public static Pairs write(Tiles tiles, ObjIntConsumer<Excerpt> body) {
    return Pairs.write(tiles, (tile, out) -> body.accept(new Excerpt(out), tile));
  }

  /** Adds the first entries in a tile's arrays. */
  public void add(Tile tile, int size) {
    writer.add(tile.kind(), size, tile.near, tile.far, tile.weight);
  }
}
