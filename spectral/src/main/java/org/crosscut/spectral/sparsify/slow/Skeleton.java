package org.crosscut.spectral.sparsify.slow;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.crosscut.base.Hoist;
import org.crosscut.base.codec.Packed;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * A rough sample of a graph, on which its slow modes and weak sets are searched for. Its size
 * follows the accounts, however many pairs they have.
 *
 * <p>A pair is kept with the probability that its weight has of a quantum, and is then raised to
 * it. That is far too coarse for a sparsifier, but no cut grows in expectation, so a set that hangs
 * on by little still does.
 *
 * @param pairs each with a {@link Note} of the levels by which it was raised
 * @param omitted by account, the level of its heaviest pair that is not kept, or zero for none
 * @param followers each account that chance has left alone, and then its heaviest neighbour
 */
record Skeleton(Pairs pairs, char[] omitted, int[] followers) implements AutoCloseable {
  /**
   * A vertex's quantum is its local conductance over this, so it asks for at most about so many.
   */
  private static final float QUANTA_A_VERTEX = 6;

  /** A weight's last bits are random here, or equal ones would favour the farthest neighbour. */
  private static final int TIE_BITS = 11;

  private static final int HIGHEST_LEVEL = Note.level(Float.MAX_VALUE);
  private static final long GOLDEN = 0x9e3779b97f4a7c15L;

  /** Collective. */
  static Skeleton of(Layers graph, char[] local, long seed) {
    Tiles tiles = graph.tiles();
    char[] omitted = new char[tiles.own()];
    int[][] followers = new int[tiles.count()][0];
    Pairs pairs =
        graph.write((index, out) -> {
          Sieve sieve = new Sieve(tiles.from(index), tiles.to(index), local, seed);
          graph.read(index, tile -> Layers.copy(tile, sieve.keepInPlace(tile), out));
          followers[index] = sieve.finish(omitted);
        });
    try {
      tiles.share(omitted);
      byte[][] all = tiles.gather(index -> Packed.of(followers[index])).toArray(byte[][]::new);
      return new Skeleton(pairs, omitted, Packed.ints(Packed.join(all)));
    } catch (RuntimeException e) {
      pairs.close();
      throw e;
    }
  }

  @Override
  public void close() {
    pairs.close();
  }

  /** Samples one tile. */
  private static final class Sieve {
    private final int from;
    private final char[] local;
    private final long seed;
    private final long[] heaviestOmitted;
    private final boolean[] hasPair;
    private final float[] rate = new float[Tile.CHUNK];
    private final int[] isKept = new int[Tile.CHUNK];

    Sieve(int from, int to, char[] local, long seed) {
      this.from = from;
      this.local = local;
      this.seed = seed;
      this.heaviestOmitted = new long[to - from];
      this.hasPair = new boolean[to - from];
    }

    /** Moves the chunk's kept entries to its front, and returns their number. */
    int keepInPlace(Tile tile) {
      int size = tile.size();
      rate(size, tile.near, tile.far, local, rate);
      toss(size, tile.near, tile.far, tile.weight);
      omit(size, tile.near, tile.far, tile.weight);
      omit(tile.isInside() ? size : 0, tile.far, tile.near, tile.weight);
      int count = Flags.listInPlace(size, isKept);
      raiseInPlace(count, tile.near, tile.far, tile.weight);
      mark(count, tile.near);
      mark(tile.isInside() ? count : 0, tile.far);
      return count;
    }

    private static void rate(int size, int[] near, int[] far, char[] local, float[] rate) {
      Hoist.arrays(near, far, local, rate);
      for (int i = 0; i < size; i++) {
        rate[i] = QUANTA_A_VERTEX * Magnitudes.value(Math.max(local[near[i]], local[far[i]]));
      }
    }

    /** Both copies of a pair toss the same coin. */
    private void toss(int size, int[] near, int[] far, float[] weight) {
      Hoist.arrays(near, far, weight, rate, isKept);
      for (int i = 0; i < size; i++) {
        long bits =
            (((long) Math.min(near[i], far[i]) << Integer.SIZE | Math.max(near[i], far[i])) ^ seed)
                * GOLDEN;
        float coin = (int) ((bits ^ bits >>> Integer.SIZE) * GOLDEN >>> 40) * 0x1p-24f;
        isKept[i] = Magnitudes.oneIfBelow(coin, weight[i] * rate[i]);
      }
    }

    private void omit(int size, int[] end, int[] other, float[] weight) {
      Hoist.arrays(end, other, weight, heaviestOmitted, isKept);
      for (int i = 0; i < size; i++) {
        int at = end[i] - from;
        long pair =
            Heaviest.of(weight[i], other[i]) | other[i] * GOLDEN >>> -TIE_BITS << Integer.SIZE;
        heaviestOmitted[at] = Heaviest.larger(heaviestOmitted[at], pair & isKept[i] - 1);
      }
    }

    private void raiseInPlace(int count, int[] near, int[] far, float[] weight) {
      int[] place = isKept;
      for (int i = 0; i < count; i++) {
        int level = Math.max(1, Note.level(weight[place[i]]));
        int raised = Math.max(level, Math.min(Note.level(1 / rate[place[i]]), HIGHEST_LEVEL));
        near[i] = near[place[i]];
        far[i] = far[place[i]];
        weight[i] = Note.of(raised, raised - level);
      }
    }

    private void mark(int count, int[] end) {
      for (int i = 0; i < count; i++) {
        hasPair[end[i] - from] = true;
      }
    }

    /** Returns the tile's followers. */
    int[] finish(char[] omitted) {
      IntArrayList followers = new IntArrayList();
      for (int i = 0; i < hasPair.length; i++) {
        long pair = heaviestOmitted[i];
        omitted[from + i] = (char) Math.max(Long.signum(pair), Note.level(Heaviest.weight(pair)));
        if (!hasPair[i] && pair != 0) {
          followers.add(from + i);
          followers.add((int) pair);
        }
      }
      return followers.toIntArray();
    }
  }
}
