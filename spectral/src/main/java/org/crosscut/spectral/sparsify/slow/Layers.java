package org.crosscut.spectral.sparsify.slow;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.TileWriter;
import org.crosscut.graph.pairs.Tiles;

/**
 * A graph on a share's own accounts: the sum of some files on its tiles, less any ghosts' pairs.
 */
record Layers(List<Pairs> files) {
  Layers(Pairs... files) {
    this(List.of(files));
  }

  Tiles tiles() {
    return files.getFirst().tiles();
  }

  /** The most own accounts in a tile. */
  int largestTile() {
    Tiles tiles = tiles();
    return IntStream.range(0, tiles.count())
        .map(tile -> Math.min(tiles.to(tile), tiles.own()) - tiles.from(tile))
        .max()
        .orElse(0);
  }

  /** Runs this rank's tiles of own accounts in parallel. */
  void forEachTile(IntConsumer body) {
    tiles()
        .forEachMine(index -> {
          if (tiles().from(index) < tiles().own()) {
            body.accept(index);
          }
        });
  }

  /** The same, for a body that keeps some entries. Collective. */
  Pairs write(BiConsumer<Integer, TileWriter> body) {
    return Pairs.write(
        tiles(),
        (index, out) -> {
          if (tiles().from(index) < tiles().own()) {
            body.accept(index, out);
          }
        });
  }

  /** Writes the first entries in a tile's arrays. */
  static void copy(Tile tile, int size, TileWriter out) {
    out.add(tile.kind(), size, tile.near, tile.far, tile.weight);
  }

  /** Shows each chunk of a tile, but for an own account's boundary pairs. */
  void read(int index, Consumer<Tile> chunk) {
    read(index, Tile.ALL & ~Tile.GHOSTS, chunk);
  }

  void read(int index, int kinds, Consumer<Tile> chunk) {
    for (Pairs file : files) {
      try (Tile tile = file.open(index)) {
        while (tile.next(kinds)) {
          chunk.accept(tile);
        }
      }
    }
  }
}
