package org.crosscut.spectral.sparsify.rows;

import java.util.SplittableRandom;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Tile;

/**
 * Random bits for the entries of a chunk, from loops that can be vectorized. One thread uses it.
 */
public final class Coins {
  private static final long GOLDEN = 0x9e3779b97f4a7c15L;
  private static final int[] SOME =
      new SplittableRandom(0).ints(Tile.CHUNK, 0, Integer.MAX_VALUE).toArray();

  private final long[] key = new long[Tile.CHUNK];

  /** They depend on the seed and the place alone. */
  public void toss(int size, long seed, int[] into) {
    toss(size, SOME, SOME, seed, into);
  }

  /** They depend on the seed and the pair alone, so both copies of a pair get the same. */
  public void toss(int size, int[] near, int[] far, long seed, int[] into) {
    Hoist.arrays(near, far, key, into);
    for (int i = 0; i < size; i++) {
      key[i] =
          (((long) Math.min(near[i], far[i]) << Integer.SIZE | Math.max(near[i], far[i])) ^ seed)
              * GOLDEN;
    }
    for (int i = 0; i < size; i++) {
      into[i] = (int) ((key[i] ^ key[i] >>> Integer.SIZE) * GOLDEN >>> Integer.SIZE);
    }
  }
}
