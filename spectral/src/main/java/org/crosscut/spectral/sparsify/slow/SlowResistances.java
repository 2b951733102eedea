package org.crosscut.spectral.sparsify.slow;

import java.util.Objects;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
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
 * account. A pair across the border is rated by its ends' ways to the bulk. See journal/ranges.md.
 */
public final class SlowResistances {
  private static final int GRAIN = 1 << 16;
  private static final int OCTAVES = 256;

  /** Any part of the pairs across the border gives a bound, so a tile counts about so many. */
  private static final int ENOUGH_LINKS = 1 << 14;

  private final long seed;
  private final char[] local;

  // By own account, briefs.
  private final char[] toBulk;
  private final char[] neighbours;

  /** Those that were searched here. */
  private final @Nullable District[] districts;

  /** The district with fewer pairs in its bulk. */
  private int lesser;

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
   * @param local by own account, the brief of its local resistance
   */
  public static SlowResistances estimate(Pairs share, Degrees degrees, char[] local, long seed) {
    SlowResistances slow = new SlowResistances(share, local, seed);
    slow.search(share, degrees);
    Tiles tiles = share.tiles();
    double[] bulks =
        tiles.sums(
            2,
            tile -> slow.describe(tiles, tile, degrees),
            Shared.of(slow.toBulk),
            Shared.of(slow.neighbours));
    slow.lesser = bulks[0] < bulks[1] ? 0 : 1;
    if (bulks[slow.lesser] > 0) slow.joinBulks(share);
    return slow;
  }

  /** Whether this rank has a district that was not searched here. */
  public boolean lacksDistrict(Tiles tiles) {
    return IntStream.range(0, districts.length).anyMatch(number -> lacks(tiles, number));
  }

  private boolean lacks(Tiles tiles, int number) {
    return districts[number] == null
        && tiles.hasDistrict(number)
        && tiles.firstAccount(number) < tiles.firstAccount(number + 1);
  }

  /** Searches those, and finds what any other rank would. */
  public void search(Pairs share, Degrees degrees) {
    for (int number = 0; number < districts.length; number++) {
      if (lacks(share.tiles(), number)) {
        districts[number] = new District(share, number, degrees, local, seed + number);
      }
    }
  }

  /** Returns the tile's entries in the bulk, at its district's place. */
  private double[] describe(Tiles tiles, int tile, Degrees degrees) {
    double[] inBulk = new double[2];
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

  /**
   * The larger bulk is the share's, and the other district's ways to it lead through its own. Links
   * of total weight W whose ends are within t of the bulks join those by at most t + 1/W.
   */
  private void joinBulks(Pairs share) {
    Tiles tiles = share.tiles();
    double[] byOctave =
        share.sums(OCTAVES, (tile, into) -> link(tile, tiles.firstAccount(1), into));
    double least = Double.POSITIVE_INFINITY;
    double weight = 0;
    for (int octave = 0; octave < OCTAVES - 2; octave++) {
      weight += byOctave[octave];
      least = Math.min(least, Math.scalb(2.0, octave - Float.MAX_EXPONENT) + 1 / weight);
    }
    float between = (float) least;
    int first = tiles.firstAccount(lesser);
    Parallel.forRange(
        tiles.firstAccount(lesser + 1) - first,
        GRAIN,
        (from, to) -> {
          for (int v = first + from; v < first + to; v++) {
            toBulk[v] = Magnitudes.brief(toBulk(v) + between);
          }
        });
  }

  /** A link carries no more than its ends can pass on. */
  private void link(Tile tile, int border, double[] byOctave) {
    for (int links = 0;
        links < ENOUGH_LINKS
            && tile.from() < border
            && tile.next(Tile.LATER, border, toBulk.length);
        links += tile.size()) {
      for (int i = 0; i < tile.size(); i++) {
        int u = tile.near[i];
        int v = tile.far[i];
        byOctave[Math.getExponent(toBulk(u) + toBulk(v)) + Float.MAX_EXPONENT] +=
            1 / (1.0 / tile.weight[i] + Magnitudes.value(local[u]) + Magnitudes.value(local[v]));
      }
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

  /** Those of both districts, and those that lie in both. All ranks get the same. Collective. */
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
      int first = tiles.firstAccount(lesser);
      int end = tiles.firstAccount(lesser + 1);
      double[] sums =
          Parallel.sums(
              end - first, GRAIN, 2, (from, to, into) -> weigh(first + from, first + to, into));
      new Reunion(share, all).addIfWeak(first, end, sums[0], sums[1]);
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
