package org.crosscut.spectral.sparsify.draw;

import java.util.List;
import org.crosscut.base.Hoist;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.Tiles;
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
  private static final double DAMPING = 0.75;

  /**
   * A vertex that lost most of its edges is left short, rather than hung on the few that remain.
   */
  private static final float MAX_PULL = 1;

  /** A pull is a byte of such steps, so that the table of them stays in the cache. */
  private static final float PULL_STEP = MAX_PULL / Byte.MAX_VALUE;

  /** No edge is fitted to less than this part of its weight, so none vanishes. */
  private static final float LEAST_PART = 0.25f;

  private Fit() {}

  /** Joins files of {@link Drawn} edges into one of final weights. Collective. */
  static Pairs of(List<Pairs> sample, Ends ends, float[] due) {
    byte[] pull = sweep(sample, ends, due, sweep(sample, ends, due, null));
    return Pairs.write(
        sample.getFirst().tiles(),
        (tile, out) -> {
          int[] bits = new int[Tile.CHUNK];
          try (Union all = new Union(sample, tile)) {
            while (all.next()) {
              moveInPlace(all.size(), all.near, all.far, pull, bits, all.weight);
              out.add(all.kind(), all.size(), all.near, all.far, all.weight);
            }
          }
        });
  }

  private static byte[] sweep(
      List<Pairs> sample, Ends ends, float[] due, byte @Nullable [] before) {
    Tiles tiles = sample.getFirst().tiles();
    byte[] after = new byte[tiles.vertices()];
    tiles.forEachMine(tile -> {
      Balance balance = new Balance(sample, tile, ends, due, before);
      for (int v = tiles.from(tile), to = tiles.to(tile); v < to; v++) {
        // Fitting such a ghost would undo its raised edges, which stand for other ghosts'.
        if (!ends.isVouchedFor(v) && balance.room(v) > 0) {
          double pull = before == null ? 0 : before[v] * PULL_STEP;
          double wanted = (balance.missing(v) - balance.gift(v)) / balance.room(v);
          pull = Math.max(-MAX_PULL, Math.min(pull + DAMPING * (wanted - pull), MAX_PULL));
          after[v] = (byte) Math.rint(pull / PULL_STEP);
        }
      }
    });
    tiles.share(after);
    return after;
  }

  static void read(int size, int[] vertex, byte[] pull, float[] into) {
    Hoist.arrays(vertex, pull, into);
    for (int i = 0; i < size; i++) {
      into[i] = pull[vertex[i]] * PULL_STEP;
    }
  }

  private static void moveInPlace(
      int size, int[] near, int[] far, byte[] pull, int[] bits, float[] drawn) {
    Hoist.arrays(near, far, pull, bits, drawn);
    for (int i = 0; i < size; i++) {
      float weight = Drawn.weight(drawn[i]);
      float change = Drawn.mobility(drawn[i]) * ((pull[near[i]] + pull[far[i]]) * PULL_STEP);
      bits[i] =
          Math.max(
              Float.floatToRawIntBits(weight + change),
              Float.floatToRawIntBits(LEAST_PART * weight));
    }
    for (int i = 0; i < size; i++) {
      bits[i] = WeightCode.roundBits(bits[i]);
    }
    for (int i = 0; i < size; i++) {
      drawn[i] = Float.intBitsToFloat(bits[i]);
    }
  }
}
