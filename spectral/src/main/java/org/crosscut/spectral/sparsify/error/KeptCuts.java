package org.crosscut.spectral.sparsify.error;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.spectral.sparsify.slow.Heaviest;
import org.crosscut.spectral.sparsify.slow.WeakSets;

/**
 * A sample's error on the cut of each of the {@link WeakSets}. A search by vectors needs more steps
 * the weaker a set is, but such a cut can simply be summed, at any scale. One pass finds the sets'
 * {@link #ghosts}, and a later one sums.
 */
final class KeptCuts implements Scan {
  /** Sums are whole multiples of a set's cut over this, so that their order does not matter. */
  private static final double UNITS_A_CUT = 0x1p32;

  private static final double MOST_UNITS = 0x1p40;

  private final Comparison comparison;
  private final Tiles tiles;
  private final WeakSets sets;

  /** For each set, its cut in G and in H. */
  private final AtomicLongArray units;

  /** By set, the relative change of its indicator's energy. */
  private final double[] change;

  private Chosen members;

  /** By member, the smallest set that holds it. */
  private int[] setOf;

  KeptCuts(Comparison comparison, WeakSets sets) {
    this.comparison = comparison;
    this.tiles = comparison.tiles();
    this.sets = sets;
    this.units = new AtomicLongArray(2 * sets.count());
    this.change = new double[sets.count()];
    this.members = new Chosen(sets.members(), tiles);
    this.setOf = sets.setOf();
  }

  /** A ghost goes with its heaviest payer, unless the ground holds it more. */
  Scan ghosts() {
    return new Scan() {
      @Override
      public Reader open(int from, int to) {
        if (from < tiles.own() || setOf.length == 0) {
          return SKIP;
        }
        long[] heaviest = new long[to - from];
        return new Reader(
            false, (tile, _) -> Heaviest.keep(tile, heaviest), () -> joiners(from, heaviest));
      }

      @Override
      public void finish(List<int[]> byTile) {
        int[] found = Scan.joined(byTile);
        int[] ghosts = IntStream.range(0, found.length / 2).map(i -> found[2 * i]).toArray();
        int[] theirSets = IntStream.range(0, found.length / 2).map(i -> found[2 * i + 1]).toArray();
        members = new Chosen(Scan.joined(List.of(members.vertices(), ghosts)), tiles);
        setOf = Scan.joined(List.of(setOf, theirSets));
      }
    };
  }

  /** Each ghost that joins a set, and then that set. */
  private int[] joiners(int from, long[] heaviest) {
    IntArrayList found = new IntArrayList();
    for (int i = 0; i < heaviest.length; i++) {
      int set = setOf((int) heaviest[i]);
      if (set > 0 && comparison.ground().applyAsDouble(from + i) < Heaviest.weight(heaviest[i])) {
        found.add(from + i);
        found.add(set);
      }
    }
    return found.toIntArray();
  }

  private int setOf(int v) {
    return members.oneIfHas(v) == 0 ? 0 : setOf[members.place(v)];
  }

  @Override
  public Reader open(int from, int to) {
    Chunks sum =
        (tile, isKept) ->
            members.visit(tile, (v, other, weight) -> add(v, other, weight, isKept ? 1 : 0));
    return members.hasNone(from, to) ? SKIP : new Reader(true, sum, () -> NOTHING, members);
  }

  private void add(int v, int other, float weight, int graph) {
    for (int here = setOf(v), there = setOf(other); here != there; ) {
      if (here > there) {
        units.addAndGet(
            2 * here + graph,
            (long) Math.min(MOST_UNITS, weight * UNITS_A_CUT / sets.cut(here) + 0.5));
        here = sets.parent(here);
      } else {
        there = sets.parent(there);
      }
    }
  }

  @Override
  public void finish(List<int[]> byTile) {
    long[] cut =
        Collectives.sum(
            tiles.team(), IntStream.range(0, units.length()).mapToLong(units::get).toArray());
    double[] ground = new double[sets.count()];
    for (int i = 0; i < setOf.length; i++) {
      ground[setOf[i]] += comparison.ground().applyAsDouble(members.vertices()[i]);
    }
    for (int set = sets.count() - 1; set > 0; set--) {
      ground[sets.parent(set)] += ground[set];
      double energy = cut[2 * set] + ground[set] * UNITS_A_CUT / sets.cut(set);
      change[set] = (cut[2 * set + 1] - cut[2 * set]) / Math.max(1, energy);
    }
  }

  /** Its witness is spread evenly over the members of the sets that err beyond a limit. */
  Finding finding(int side, double limit) {
    double error =
        Arrays.stream(change).map(ofSet -> Comparison.sign(side) * ofSet).reduce(0, Math::max);
    int[] blamed = beyond(side, limit).stream().toArray();
    return new Finding(
        side, error, part -> Arrays.stream(blamed).forEach(v -> part.is(v, 1.0 / blamed.length)));
  }

  /** The members of the sets that err by more than this to one side. */
  BitSet beyond(int side, double error) {
    boolean[] errs = new boolean[sets.count()];
    for (int set = 1; set < errs.length; set++) {
      errs[set] = errs[sets.parent(set)] || Comparison.sign(side) * change[set] > error;
    }
    BitSet found = new BitSet();
    for (int i = 0; i < setOf.length; i++) {
      if (errs[setOf[i]]) {
        found.set(members.vertices()[i]);
      }
    }
    return found;
  }
}
