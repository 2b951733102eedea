package org.crosscut.spectral.sparsify.slow;

import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Team;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.PairsBuilder;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.Tiles;

/**
 * The ghosts that a district pays, but whose tiles lie in others. Its own tiles have those pairs
 * too, so it can sort them by ghost itself. Without them it would lack every way through a national
 * merchant.
 */
final class Strays {
  private Strays() {}

  /**
   * Their pairs with the district, only in the ghosts' tiles and for this process alone.
   *
   * @param offset the account that is zero in the result
   */
  static Pairs of(Pairs share, int district, int offset) {
    Tiles tiles = share.tiles();
    int[] starts = IntStream.rangeClosed(0, tiles.count()).map(tiles::from).toArray();
    try (PairsBuilder builder = new PairsBuilder(new Tiles(Team.SOLO, tiles.own(), starts))) {
      Parallel.forEach(
          tiles.districts() > 1 ? tiles.count() : 0,
          index -> {
            if (tiles.districtOf(index) != district || tiles.from(index) >= tiles.own()) return;
            try (Tile tile = share.open(index);
                PairsBuilder.Writer out = builder.writer()) {
              for (int first = tiles.count(); tiles.from(first) > tiles.own(); first--) {
                int end = tiles.from(first);
                while (tiles.from(first) > tiles.own() && tiles.districtOf(first - 1) != district)
                  first--;
                if (tiles.from(first) < end) copy(tile, tiles.from(first), end, offset, out);
              }
            }
          });
      return builder.build();
    }
  }

  private static void copy(Tile tile, int least, int end, int offset, PairsBuilder.Writer out) {
    for (tile.rewind(); tile.next(Tile.GHOSTS, least, end); ) {
      for (int i = 0; i < tile.size(); i++) tile.near[i] -= offset;
      out.addAtFarEnds(tile.size(), tile.near, tile.far, tile.weight);
    }
  }
}
