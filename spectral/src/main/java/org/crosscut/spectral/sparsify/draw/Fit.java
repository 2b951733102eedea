package org.crosscut.spectral.sparsify.draw;

import java.util.List;
import org.crosscut.base.Hoist;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Shared;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.spectral.sparsify.boundary.CrossBankBound;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.crosscut.spectral.sparsify.rows.Union;
import org.jspecify.annotations.Nullable;

/**
 * Fits a sample's weights to the exact degrees, and rounds them to the weight code.
 *
 * <p>Each vertex gets a <em>pull</em>, and an edge changes by its <em>mobility</em> times the pulls
 * of its two ends: a least-squares correction, found by two damped Jacobi sweeps. Mobility is the
 * edge's quantum. Scaling whole weights would instead put the correction on the heaviest edges,
 * where it does most harm: inside a heavy pair it leaves the pair's cut wrong, and on a bridge it
 * is itself the error.
 */
final class Fit {
  /** The sweep's matrix has eigenvalues up to 2, so a full step would not converge. */
  private static final float DAMPING = 0.75f;

  /**
   * A vertex that lost most of its edges is left short, rather than hung on the few that remain.
   */
  private static final float MAX_PULL = 1;

  /** A pull is a byte of such steps, so that the table of them stays in the cache. */
  private static final float PULL_STEP = MAX_PULL / Byte.MAX_VALUE;

  /** No edge is fitted to less than this part of its weight, so none vanishes. */
  private static final float LEAST_PART = 0.25f;

  /**
   * What a ghost that is vouched for may gain, in limits, as a part of its credit and half of its
   * conductance here. One raised edge takes up to about this. Payers' top-ups and pulls, which know
   * nothing of each other, add more.
   */
  private static final double GHOST_EXCESS_IN_LIMITS = 0.6;

  private Fit() {}

  /**
   * Joins files of {@link Drawn} edges into one of final weights, which replaces the first. It
   * overwrites what is due. Collective.
   */
  static Pairs of(List<Pairs> sample, Ends ends, float[][] due) {
    byte[] pull = pulls(sample, ends, due);
    return sample
        .getFirst()
        .replace((tile, out) -> {
          Mover mover = new Mover();
          try (Union all = new Union(sample, tile)) {
            while (all.next()) {
              mover.moveInPlace(all.size(), all.near, all.far, pull, all.weight);
              out.add(all.kind(), all.size(), all.near, all.far, all.weight);
            }
          }
        });
  }

  private static byte[] pulls(List<Pairs> sample, Ends ends, float[][] due) {
    Tiles tiles = sample.getFirst().tiles();
    float[][] room = new float[tiles.count()][];
    byte[] rough = new byte[tiles.vertices()];
    tiles.forEachMine(
        tile -> {
          room[tile] = weighInPlace(sample, tile, ends, due);
          pull(tiles.from(tile), due[tile], room[tile], null, ends, rough);
        },
        Shared.of(rough).atFarEnds());
    byte[] pull = rough.clone();
    tiles.forEachMine(
        tile ->
            pull(tiles.from(tile), due[tile], room[tile], gifts(sample, tile, rough), ends, pull),
        Shared.of(pull).atFarEnds());
    return pull;
  }

  /** Leaves what a tile's vertices miss in place of what is due, and returns their room. */
  private static float[] weighInPlace(List<Pairs> sample, int tile, Ends ends, float[][] due) {
    Balance balance = new Balance(sample, tile, ends, due, true);
    float[] room = new float[due[tile].length];
    for (int at = 0; at < room.length; at += Tile.CHUNK) {
      int first = sample.getFirst().tiles().from(tile) + at;
      int count = Math.min(Tile.CHUNK, room.length - at);
      balance.read(first, count);
      tolerateInPlace(
          first, first < ends.own() ? 0 : count, ends, balance.conductance, balance.missing);
      System.arraycopy(balance.missing, 0, due[tile], at, count);
      System.arraycopy(balance.room, 0, room, at, count);
    }
    return room;
  }

  /** What their neighbours' pulls add to the degrees of a tile's vertices. */
  private static Sums gifts(List<Pairs> sample, int index, byte[] pull) {
    Tiles tiles = sample.getFirst().tiles();
    Sums gifts = new Sums(tiles.from(index), tiles.to(index));
    int[] steps = new int[Tile.CHUNK];
    float[] atNear = new float[Tile.CHUNK];
    for (Pairs file : sample) {
      try (Tile tile = file.open(index)) {
        while (tile.next()) {
          int size = tile.size();
          int inside = tile.isInside() ? size : 0;
          Drawn.mobilities(size, tile.weightBits, steps, tile.weight);
          Columns.lookUp(size, pull, tile.far, steps);
          changes(size, steps, tile.weight, atNear);
          Columns.lookUp(inside, pull, tile.near, steps);
          changes(inside, steps, tile.weight, tile.weight);
          gifts.add(tile, atNear, tile.weight);
        }
      }
    }
    return gifts;
  }

  /** One sweep's step for the vertices of a tile. */
  private static void pull(
      int from, float[] missing, float[] room, @Nullable Sums gifts, Ends ends, byte[] pull) {
    int[] steps = new int[Tile.CHUNK];
    float[] gift = new float[Tile.CHUNK];
    float[] itsRoom = new float[Tile.CHUNK];
    float[] wanted = new float[Tile.CHUNK];
    for (int at = 0; at < room.length; at += Tile.CHUNK) {
      int first = from + at;
      int count = Math.min(Tile.CHUNK, room.length - at);
      System.arraycopy(missing, at, wanted, 0, count);
      System.arraycopy(room, at, itsRoom, 0, count);
      if (gifts != null) gifts.read(first, count, gift);
      wantInPlace(count, gift, itsRoom, wanted);
      widen(first, count, pull, steps);
      pullInPlace(count, wanted, steps);
      store(first, count, steps, pull);
      releaseVouched(first, first < ends.own() ? 0 : count, ends, pull);
    }
  }

  /** Leaves the steps that would even each balance, or as many as surely give the most pull. */
  private static void wantInPlace(int count, float[] gift, float[] room, float[] missing) {
    Hoist.arrays(gift, room, missing);
    for (int i = 0; i < count; i++) {
      float wanted = (missing[i] - gift[i]) / room[i];
      missing[i] = Math.max(-2 * MAX_PULL, Math.min(wanted, 2 * MAX_PULL)) * (1 / PULL_STEP);
    }
  }

  private static void widen(int first, int count, byte[] pull, int[] steps) {
    Hoist.arrays(pull, steps);
    for (int i = 0; i < count; i++) {
      steps[i] = pull[first + i];
    }
  }

  private static void pullInPlace(int count, float[] wanted, int[] steps) {
    Hoist.arrays(wanted, steps);
    for (int i = 0; i < count; i++) {
      // A vertex with nothing to move wants what is not a number, and that becomes zero.
      int halves = (int) (2 * (1 - DAMPING) * steps[i] + 2 * DAMPING * wanted[i]);
      int nearest = (halves + 1 + (halves >> 31)) >> 1;
      steps[i] = Math.max(-Byte.MAX_VALUE, Math.min(nearest, Byte.MAX_VALUE));
    }
  }

  private static void store(int first, int count, int[] steps, byte[] pull) {
    Hoist.arrays(steps, pull);
    for (int i = 0; i < count; i++) {
      pull[first + i] = (byte) steps[i];
    }
  }

  /**
   * Fitting a ghost that its bank vouches for would undo its raised edges, which stand for other
   * ghosts'. So it sheds only what is beyond its tolerance.
   */
  private static void tolerateInPlace(
      int first, int count, Ends ends, float[] conductance, float[] missing) {
    float part = (float) (GHOST_EXCESS_IN_LIMITS * ends.budget().limit());
    CrossBankBound bound = ends.bound();
    for (int i = 0; i < count; i++) {
      float tolerated = part * (bound.ground(first + i) + conductance[i] / 2);
      missing[i] += Magnitudes.times(ends.oneIfVouchedFor(first + i), tolerated);
    }
  }

  /** Such a ghost never pulls upward. */
  private static void releaseVouched(int first, int count, Ends ends, byte[] pull) {
    Hoist.arrays(ends.table(), pull);
    for (int v = first; v < first + count; v++) {
      pull[v] = (byte) (pull[v] & (ends.oneIfVouchedFor(v) - 1 | pull[v] >> 31));
    }
  }

  /** What pulls of so many steps add to some edges. */
  private static void changes(int size, int[] steps, float[] mobility, float[] into) {
    Hoist.arrays(steps, mobility, into);
    for (int i = 0; i < size; i++) {
      into[i] = mobility[i] * (steps[i] * PULL_STEP);
    }
  }

  /** Turns chunks of drawn edges into their final weights. */
  private static final class Mover {
    private final int[] drawn = new int[Tile.CHUNK];
    private final int[] bits = new int[Tile.CHUNK];
    private final float[] change = new float[Tile.CHUNK];

    void moveInPlace(int size, int[] near, int[] far, byte[] pull, float[] weight) {
      Columns.toBits(size, weight, drawn);
      Drawn.weights(size, drawn, bits, weight);
      Drawn.mobilities(size, drawn, bits, change);
      Columns.lookUp(size, pull, near, bits);
      Columns.lookUp(size, pull, far, drawn);
      addInPlace(size, drawn, bits);
      changes(size, bits, change, change);
      changeInPlace(size, change, weight);
      Columns.toBits(size, weight, bits);
      roundInPlace(size, bits);
      Columns.toFloats(size, bits, weight);
    }
  }

  private static void addInPlace(int size, int[] term, int[] sum) {
    Hoist.arrays(term, sum);
    for (int i = 0; i < size; i++) {
      sum[i] += term[i];
    }
  }

  private static void changeInPlace(int size, float[] change, float[] weight) {
    Hoist.arrays(change, weight);
    for (int i = 0; i < size; i++) {
      weight[i] = Math.max(weight[i] + change[i], LEAST_PART * weight[i]);
    }
  }

  private static void roundInPlace(int size, int[] bits) {
    Hoist.arrays(bits, bits);
    for (int i = 0; i < size; i++) {
      bits[i] = WeightCode.roundBits(bits[i]);
    }
  }
}
