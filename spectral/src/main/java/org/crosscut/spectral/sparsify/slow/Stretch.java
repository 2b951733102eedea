package org.crosscut.spectral.sparsify.slow;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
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

  /**
   * The one that begins at a tile of own accounts. It ends with its district, if not before.
   *
   * @return empty if that depends on a tile that cannot be read yet
   */
  static Optional<Stretch> at(Pairs share, int first, IntPredicate isWritten) {
    Tiles tiles = share.tiles();
    int last = tiles.firstAccount(tiles.districtOf(first) + 1);
    if (!isWritten.test(first)) return Optional.empty();
    int end = first + 1;
    for (;
        tiles.to(first) - tiles.from(first) >= LEAST_CUT_TILE
            && tiles.from(end) < last
            && tiles.to(end) - tiles.from(first) <= MOST_ACCOUNTS;
        end++) {
      if (!isWritten.test(end)) return Optional.empty();
      if (!goesOn(share, end)) break;
    }
    return Optional.of(new Stretch(share, first, end));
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
