package org.crosscut.spectral.sparsify.slow;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.Tiles;

/**
 * The accounts among which {@link Cores} are searched for: a tile, or the few that a large block
 * has been cut into. Each of those alone has too few of its accounts' pairs.
 */
record Stretch(Pairs share, int firstTile, int endTile) {
  /** A search holds 150 bytes an account, in one thread. */
  private static final int MOST_ACCOUNTS = 1 << 21;

  /** Smaller tiles are those of a small share, which has little to gain. */
  private static final int LEAST_CUT_TILE = 1 << 17;

  /** Two tiles are of one block if one has this part of its entries with the other. */
  private static final double LEAST_PART_BETWEEN = 0.15;

  /** They cover the own accounts, in order. */
  static List<Stretch> of(Pairs share) {
    Tiles tiles = share.tiles();
    List<Stretch> all = new ArrayList<>();
    for (int first = 0, end = 1; tiles.from(first) < tiles.own(); first = end++) {
      while (tiles.to(first) - tiles.from(first) >= LEAST_CUT_TILE
          && tiles.from(end) < tiles.own()
          && tiles.to(end) - tiles.from(first) <= MOST_ACCOUNTS
          && goesOn(share, end)) {
        end++;
      }
      all.add(new Stretch(share, first, end));
    }
    return all;
  }

  private static boolean goesOn(Pairs share, int next) {
    int between = share.read(next - 1, tile -> tile.entries(Tile.LATER, share.tiles().to(next)));
    int fewer =
        Math.min(
            share.read(next - 1, tile -> tile.entries(Tile.ALL)),
            share.read(next, tile -> tile.entries(Tile.ALL)));
    return between > LEAST_PART_BETWEEN * fewer;
  }

  int from() {
    return share.tiles().from(firstTile);
  }

  int to() {
    return share.tiles().from(endTile);
  }

  int accounts() {
    return to() - from();
  }

  /** The pairs with both ends here. Between its tiles that is an estimate. */
  int pairs() {
    return sum(
        tile -> tile.entries(tile.to() < to() ? Tile.INSIDE | Tile.LATER : Tile.INSIDE, to()));
  }

  /** The ends of pairs that are here. */
  int ends() {
    return sum(tile -> tile.entries(Tile.INSIDE) + tile.entries(Tile.ALL));
  }

  private int sum(ToIntFunction<Tile> count) {
    return IntStream.range(firstTile, endTile).map(t -> share.read(t, count::applyAsInt)).sum();
  }

  void forEachTile(Consumer<Tile> body) {
    for (int index = firstTile; index < endTile; index++) {
      try (Tile tile = share.open(index)) {
        body.accept(tile);
      }
    }
  }

  /** Shows each chunk of the pairs with both ends here. */
  void read(Consumer<Tile> chunk) {
    forEachTile(tile -> {
      while (tile.next(Tile.INSIDE | Tile.LATER, 0, to())) {
        chunk.accept(tile);
      }
    });
  }
}
