package org.crosscut.spectral.sparsify.slow;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.*;
import java.util.stream.IntStream;
import org.crosscut.base.*;
import org.crosscut.base.codec.Packed;
import org.crosscut.bsp.*;
import org.crosscut.graph.pairs.*;
import org.crosscut.spectral.sparsify.draw.LocalResistances;
import org.crosscut.spectral.sparsify.rows.*;

/**
 * Prototype: searches for slow modes in each of a fixed number of ranges alone, on the pairs that
 * lie within it. Leaving pairs out only raises resistances. A pair between two ranges is rated by
 * its ends' ways to their bulks; the way between the bulks is left out here.
 */
public final class Districts {
  /** {@code offset} is taken from an account to get its number in the search. */
  record District(SlowResistances slow, int from, int to, int offset, char[] torn) {}

  static final float TORN = Float.parseFloat(System.getProperty("torn", "2"));
  static final float SINGLE_IN_SLOW = 7.5f / 160;

  final Tiles tiles;
  final int count;
  final District[] mine;
  final char[] toBulk;
  final char[] neighbours;
  final WeakSets weakSets;

  public static SlowResistances estimate(Pairs share, char[] local, int count, long seed) {
    return new SlowResistances(new Districts(share, local, count, seed), local, seed);
  }

  int of(int tile) {
    if (tiles.along.length > 0) return (int) (count * tiles.along[tile]);
    double middle = (tiles.from(tile) + (double) tiles.to(tile)) / 2;
    int own = tiles.own();
    return (int) (count * (middle < own ? middle / own : (middle - own) / (tiles.vertices() - own)));
  }

  private Districts(Pairs share, char[] local, int count, long seed) {
    this.tiles = share.tiles();
    this.count = count;
    this.mine = new District[count];
    this.toBulk = new char[share.own()];
    this.neighbours = new char[share.own()];
    Parallel.forEach(count, d -> mine[d] = search(share, local, d, Hashing.mix(seed, d)));
    IntArrayList members = new IntArrayList();
    DoubleArrayList sets = new DoubleArrayList();
    for (int d = 0; d < count; d++) {
      if (mine[d] == null) continue;
      WeakSets weak = mine[d].slow.weakSets();
      for (int set = 1; set < weak.count(); set++) sets.addElements(sets.size(), new double[] {d, weak.parent(set), weak.cut(set)});
      for (int v = mine[d].from; weak.count() > 1 && v < mine[d].to; v++) {
        if (weak.of(v - mine[d].offset) > 0) members.addElements(members.size(), new int[] {v, d, weak.of(v - mine[d].offset)});
      }
    }
    tiles.share(toBulk);
    tiles.share(neighbours);
    if (count == 2) joinBulks(between(share));
    DoubleArrayList all = new DoubleArrayList();
    for (byte[] some : Collectives.allGather(share.team(), Packed.of(sets.toDoubleArray()))) all.addElements(all.size(), Packed.doubles(some));
    this.weakSets = new WeakSets(count, all.toDoubleArray(), Collectives.allGather(share.team(), members.toIntArray()));
  }

  /** The larger bulk becomes the share's, and the other district's ways to it go through its own. */
  private void joinBulks(float between) {
    double[] sizes = new double[2];
    for (int t = 0; tiles.from(t) < tiles.own(); t++)
      for (int v = tiles.from(t); v < tiles.to(t); v++) sizes[of(t)] += Float.isFinite(Magnitudes.value(toBulk[v])) ? Magnitudes.value(neighbours[v]) : 0;
    for (int t = 0; tiles.from(t) < tiles.own(); t++)
      for (int v = tiles.from(t); of(t) == (sizes[0] < sizes[1] ? 0 : 1) && v < tiles.to(t); v++) toBulk[v] = Magnitudes.brief(Magnitudes.value(toBulk[v]) + between);
  }

  /** The resistance between the bulks of two districts, by the pairs whose ends are nearest to them. */
  private float between(Pairs share) {
    double[] byOctave = share.sums(256, (tile, into) -> {
      while (tile.next(Tile.LATER))
        for (int i = 0; i < tile.size(); i++)
          if (of(tiles.tileOf(tile.far[i])) != of(tile.index()))
            into[Float.floatToRawIntBits(Magnitudes.value(toBulk[tile.near[i]]) + Magnitudes.value(toBulk[tile.far[i]])) >>> 23 & 255] += tile.weight[i];
    });
    double least = Double.POSITIVE_INFINITY, weight = 0;
    for (int octave = 0; octave < 254; octave++) {
      weight += byOctave[octave];
      least = Math.min(least, Float.intBitsToFloat(octave + 1 << 23) + 1 / weight);
    }
    return (float) least;
  }

  private District search(Pairs share, char[] local, int d, long seed) {
    int own = tiles.own();
    int[] its = IntStream.range(0, tiles.count()).filter(t -> of(t) == d).toArray();
    int[] owns = IntStream.of(its).filter(t -> tiles.from(t) < own).toArray();
    int[] ghosts = IntStream.of(its).filter(t -> tiles.from(t) >= own).toArray();
    if (owns.length == 0 || !tiles.isMine(owns[0])) return null;
    int from = tiles.from(owns[0]), to = tiles.to(owns[owns.length - 1]);
    int ghostFrom = ghosts.length == 0 ? own : tiles.from(ghosts[0]);
    int ghostTo = ghosts.length == 0 ? own : tiles.to(ghosts[ghosts.length - 1]);
    // Shifts by whole strips keep the entries' order, and leave some vertices with no pair.
    int offset = from & -Tile.STRIP;
    int ghostOffset = ghostFrom - to + offset & -Tile.STRIP;
    TreeMap<Integer, Integer> source = new TreeMap<>(Map.of(0, -1, to - offset, -1));
    for (int t : owns) source.put(tiles.from(t) - offset, t);
    for (int t : ghosts) source.put(tiles.from(t) - ghostOffset, t);
    if (ghosts.length > 0) source.put(ghostTo - ghostOffset, -1);
    Tiles inner = new Tiles(Team.SOLO, to - offset, source.keySet().stream().mapToInt(v -> v).toArray());
    try (Pairs within =
        Pairs.write(inner, (index, out) -> {
          int t = source.get(inner.from(index));
          if (t < 0) return;
          try (Tile tile = share.open(t)) {
            while (tile.next()) {
              boolean toGhosts = tile.kind() == Tile.GHOSTS;
              int kept = keep(tile.size(), tile.near, tile.far, tile.weight, toGhosts ? ghostFrom : from, toGhosts ? ghostTo : to,
                  tile.isOfGhosts() ? ghostOffset : offset, toGhosts ? ghostOffset : offset);
              out.add(tile.kind(), kept, tile.near, tile.far, tile.weight);
            }
          }
        })) {
      Degrees degrees = Degrees.of(within);
      char[] here = LocalResistances.of(within, degrees);
      SlowResistances slow = SlowResistances.estimate(within, degrees, here, seed);
      char[] torn = new char[to - offset];
      for (int v = from; v < to; v++) {
        // A weak set that the border tears may be too small on each side to be found there.
        float alone = Magnitudes.value(here[v - offset]);
        float floor = alone > TORN * Magnitudes.value(local[v]) ? SINGLE_IN_SLOW * alone : 0;
        torn[v - offset] = Magnitudes.brief(floor);
        toBulk[v] = Magnitudes.brief(slow.toBulk(v - offset) + floor);
        neighbours[v] = Magnitudes.brief(slow.neighbours(v - offset));
      }
      return new District(slow, from, to, offset, torn);
    }
  }

  /** A chunk's far ends rise, so those within a range are one stretch. */
  private static int keep(int size, int[] near, int[] far, float[] weight, int least, int end, int nearOffset, int farOffset) {
    int first = 0, last = size;
    if (far[0] >= end || far[size - 1] < least) return 0;
    while (far[first] < least) first++;
    while (last > first && far[last - 1] >= end) last--;
    int kept = last - first;
    if (first > 0) {
      System.arraycopy(near, first, near, 0, kept);
      System.arraycopy(far, first, far, 0, kept);
      System.arraycopy(weight, first, weight, 0, kept);
    }
    for (int i = 0; i < kept; i++) near[i] -= nearOffset;
    for (int i = 0; i < kept; i++) far[i] -= farOffset;
    return kept;
  }
}
