package org.crosscut.spectral.sparsify.slow;

import java.util.Objects;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Shared;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.spectral.sparsify.rows.Degrees;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.jspecify.annotations.Nullable;

/**
 * The part of a share's effective resistances that many accounts have in common. They are estimates
 * made to err upward, not proven bounds.
 *
 * <p>Each {@link District} is searched by its own rank, and tells the others two numbers an
 * account. A pair across a border is rated by its ends' ways to the bulk. See journal/ranges.md.
 */
public final class SlowResistances {
  private static final int GRAIN = 1 << 16;

  private final long seed;
  private final char[] local;

  // By own account, briefs.
  private final char[] toBulk;
  private final char[] neighbours;

  /** Those that were searched here. */
  private final @Nullable District[] districts;

  /** The district with most pairs in its bulk, which is the share's. */
  private int main;

  private SlowResistances(Pairs share, char[] local, long seed) {
    this.seed = seed;
    this.local = local;
    this.toBulk = new char[share.own()];
    this.neighbours = new char[share.own()];
    this.districts = new District[share.tiles().districts()];
  }

  /**
   * Collective.
   *
   * @param begun with its degrees finished
   * @param local by own account, the brief of its local resistance
   */
  public static SlowResistances estimate(Pairs share, Forework begun, char[] local) {
    SlowResistances slow = new SlowResistances(share, local, begun.seed());
    slow.search(share, begun);
    Degrees degrees = begun.degrees();
    Tiles tiles = share.tiles();
    double[] bulks =
        tiles.sums(
            tiles.districts(),
            tile -> slow.describe(tiles, tile, degrees),
            Shared.of(slow.toBulk),
            Shared.of(slow.neighbours));
    for (int number = 1; number < bulks.length; number++) {
      if (bulks[number] > bulks[slow.main]) slow.main = number;
    }
    if (bulks.length > 1) slow.joinBulks(tiles, Bulks.waysTo(slow.main, share, slow.toBulk, local));
    return slow;
  }

  /**
   * Searches the districts that ranks have taken over, and finds what their hosts did. Collective.
   */
  public void catchUp(Pairs share) {
    boolean lacksAny =
        IntStream.range(0, districts.length).anyMatch(number -> lacks(share.tiles(), number));
    if (Collectives.max(share.team(), lacksAny ? 1 : 0) == 0) return;
    try (Forework again = new Forework(share, seed)) {
      var _ = again.finishDegrees();
      search(share, again);
    }
  }

  private boolean lacks(Tiles tiles, int number) {
    return districts[number] == null
        && tiles.hasDistrict(number)
        && tiles.firstAccount(number) < tiles.firstAccount(number + 1);
  }

  private void search(Pairs share, Forework begun) {
    for (int number = 0; number < districts.length; number++) {
      if (lacks(share.tiles(), number)) {
        districts[number] = new District(share, number, begun, local);
      }
    }
  }

  /** Returns the tile's entries in the bulk, at its district's place. */
  private double[] describe(Tiles tiles, int tile, Degrees degrees) {
    double[] inBulk = new double[districts.length];
    if (tiles.from(tile) >= tiles.own()) return inBulk;
    int number = tiles.districtOf(tile);
    Objects.requireNonNull(districts[number])
        .describe(tiles.from(tile), tiles.to(tile), degrees, toBulk, neighbours);
    long entries = 0;
    for (int v = tiles.from(tile), to = tiles.to(tile); v < to; v++) {
      entries += neighbours(v) & toBulk[v] - Magnitudes.INFINITE >> 31;
    }
    inBulk[number] = entries;
    return inBulk;
  }

  /** The other districts' ways to the share's bulk lead through their own. */
  private void joinBulks(Tiles tiles, double[] ways) {
    for (int number = 0; number < ways.length; number++) {
      int first = tiles.firstAccount(number);
      float between = (float) ways[number];
      Parallel.forRange(
          number == main ? 0 : tiles.firstAccount(number + 1) - first,
          GRAIN,
          (from, to) -> {
            for (int v = first + from; v < first + to; v++) {
              toBulk[v] = Magnitudes.brief(toBulk(v) + between);
            }
          });
    }
  }

  /**
   * What slow modes and weak cuts add between an own account and the share's <em>bulk</em>, the
   * component with most of its pairs. It is infinite outside that.
   */
  public float toBulk(int account) {
    return Magnitudes.value(toBulk[account]);
  }

  /** The briefs of that, for some accounts. */
  public void toBulk(int size, int[] accounts, int[] into) {
    Columns.lookUp(size, toBulk, accounts, into);
  }

  /** About how many other own accounts this one has a pair or a ghost's link with. */
  public int neighbours(int account) {
    return (int) Magnitudes.value(neighbours[account]);
  }

  /** Those of each district, and those that lie in several. All ranks get the same. Collective. */
  public WeakSets weakSets(Pairs share) {
    Tiles tiles = share.tiles();
    Forest all = new Forest();
    for (int number = 0; number < districts.length; number++) {
      Forest some = new Forest();
      District district = districts[number];
      if (district != null && tiles.hasDistrict(number)) district.addWeakSets(some);
      all.addAll(some.shared(tiles.team()));
    }
    if (districts.length > 1) {
      double[][] sizes = new double[districts.length][];
      for (int number = 0; number < sizes.length; number++) {
        int first = tiles.firstAccount(number);
        int accounts = tiles.firstAccount(number + 1) - first;
        sizes[number] =
            Parallel.sums(
                number == main ? 0 : accounts,
                GRAIN,
                2,
                (from, to, into) -> weigh(first + from, first + to, into));
      }
      new WeakDistricts(tiles, all, new Reunion(share, all).crossing()).add(main, sizes);
    }
    return all.weakSets();
  }

  /** About the volume of some accounts, and their entries. */
  private void weigh(int from, int to, double[] into) {
    for (int v = from; v < to; v++) {
      into[0] += 1 / Magnitudes.value(local[v]);
      into[1] += neighbours(v);
    }
  }

  /**
   * The rates of a tile of the share, as so many times the resistances. A tile of ghosts is read
   * once, and rewound.
   */
  public SlowRates rates(Tile tile, float factor) {
    return new SlowRates(
        districts[tile.district()],
        toBulk,
        factor,
        new StandIns(tile, local, Hashing.mix(seed, 3)));
  }
}
