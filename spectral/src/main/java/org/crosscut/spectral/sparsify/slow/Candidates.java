package org.crosscut.spectral.sparsify.slow;

import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;

/**
 * Ranks pairs for {@link Boruvka}, by weight over variance in the slow modes. So a weak set tends
 * to be whole before a pair out of it is taken.
 *
 * <p>The ends of a light pair between heavy vertices hardly vary, whatever cut lies between them.
 * So a variance below the filter's noise earns little, or that pair would come before far heavier
 * ones.
 */
final class Candidates {
  /** The filter leaves a pair about this much weight times variance, over the pairs of a row. */
  private static final double NOISE_IN_A_ROW = 0x1p-17;

  /** A variance's octaves below the noise count 32 times less: enough to order equal weights. */
  private static final int BELOW_NOISE_SHIFT = 5;

  /** The note of a pair whose weight times variance is the noise. */
  private static final int AT_NOISE = Note.LARGEST / 2;

  private final Modes modes;

  /** As a sum of two levels. */
  private final int noise;

  Candidates(Pairs share, Modes modes) {
    double meanRow = (2.0 * share.count() + 1) / (share.vertices() + 1);
    this.modes = modes;
    this.noise = Note.level(1) + Note.level((float) (NOISE_IN_A_ROW / meanRow));
  }

  /**
   * Each pair once, at its true level and with a {@link Note} of its variance.
   *
   * @param isRaised whether the pairs are a {@link Skeleton}'s
   */
  Pairs among(Pairs pairs, boolean isRaised) {
    return Pairs.write(
        pairs.tiles(),
        (index, out) ->
            pairs.read(
                index,
                tile -> {
                  float[] variance = new float[Tile.CHUNK];
                  float[] parts = new float[Modes.WORDS * Tile.CHUNK];
                  while (tile.next(Tile.ONCE)) {
                    modes.variances(tile.size(), tile.near, tile.far, variance, parts);
                    noteInPlace(tile.size(), variance, isRaised ? -1 : 0, tile.weight);
                    Layers.copy(tile, tile.size(), out);
                  }
                  return index;
                }));
  }

  private void noteInPlace(int size, float[] variance, int raisedMask, float[] weight) {
    Hoist.arrays(variance, weight);
    for (int i = 0; i < size; i++) {
      int level = Math.max(1, Note.level(weight[i]) - (Note.in(weight[i]) & raisedMask));
      weight[i] = Note.of(level, AT_NOISE + level + Note.level(variance[i]) - noise);
    }
  }

  /** From the candidates' bits: positive, and larger if preferred. The last bits are the level. */
  static void ranks(int size, int[] bits, int[] into) {
    Hoist.arrays(bits, into);
    for (int i = 0; i < size; i++) {
      int excess = Note.inBits(bits[i]) - AT_NOISE;
      into[i] = Math.max(excess, excess << BELOW_NOISE_SHIFT);
    }
    for (int i = 0; i < size; i++) {
      int level = Note.levelOfBits(bits[i]);
      into[i] =
          ((2 * level + Note.LARGEST << BELOW_NOISE_SHIFT) - into[i]) << Note.LEVEL_BITS | level;
    }
  }

  static int levelOf(int rank) {
    return rank & (1 << Note.LEVEL_BITS) - 1;
  }
}
