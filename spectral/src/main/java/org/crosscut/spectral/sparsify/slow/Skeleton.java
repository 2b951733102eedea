package org.crosscut.spectral.sparsify.slow;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.spectral.sparsify.rows.Coins;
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
  static final float QUANTA_A_VERTEX = 6;

  /** A weight's last bits are random here, or equal ones would favour the farthest neighbour. */
  private static final int TIE_BITS = 11;

  private static final int GOLDEN = 0x9e3779b9;
  private static final int HIGHEST_LEVEL = Note.level(Float.MAX_VALUE);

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
    int[] all = Arrays.stream(followers).flatMapToInt(Arrays::stream).toArray();
    return new Skeleton(pairs, omitted, all);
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
    private final float[] resistance = new float[Tile.CHUNK];
    private final Coins coins = new Coins();
    private final int[] isKept = new int[Tile.CHUNK];
    private final int[] bits = new int[Tile.CHUNK];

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
      Columns.lookUp(size, local, tile.near, bits);
      Columns.lookUp(size, local, tile.far, isKept);
      largerInPlace(size, isKept, bits);
      Columns.toFloats(size, bits, resistance);
      coins.toss(size, tile.near, tile.far, seed, bits);
      toss(size, bits, tile.weight, resistance, isKept);
      for (int side = tile.isInside() ? 1 : 0; side >= 0; side--) {
        int[] other = side == 0 ? tile.far : tile.near;
        breakTies(size, other, tile.weightBits, isKept, bits);
        omit(size, side == 0 ? tile.near : tile.far, other);
      }
      int count = Columns.listInPlace(size, isKept);
      tile.keepInPlace(count, isKept);
      raiseInPlace(count, tile.weight);
      mark(count, tile.near);
      mark(tile.isInside() ? count : 0, tile.far);
      return count;
    }

    private static void largerInPlace(int size, int[] other, int[] brief) {
      Hoist.arrays(other, brief);
      for (int i = 0; i < size; i++) {
        brief[i] = Magnitudes.bitsOf(Math.max(brief[i], other[i]));
      }
    }

    private static void toss(
        int size, int[] coin, float[] weight, float[] resistance, int[] isKept) {
      Hoist.arrays(coin, weight, resistance, isKept);
      for (int i = 0; i < size; i++) {
        int chance =
            (int) Math.min(weight[i] * resistance[i] * (QUANTA_A_VERTEX * 0x1p30f), 0x1p30f);
        isKept[i] = ((coin[i] >>> 2) - chance) >>> 31;
      }
    }

    /** The weights' bits for omitted pairs, and else zero. */
    private static void breakTies(int size, int[] other, int[] weight, int[] isKept, int[] into) {
      Hoist.arrays(other, weight, isKept, into);
      for (int i = 0; i < size; i++) {
        into[i] = (weight[i] | other[i] * GOLDEN >>> -TIE_BITS) & isKept[i] - 1;
      }
    }

    private void omit(int size, int[] end, int[] other) {
      Hoist.arrays(end, other, bits, heaviestOmitted);
      for (int i = 0; i < size; i++) {
        int at = end[i] - from;
        heaviestOmitted[at] =
            Heaviest.larger(heaviestOmitted[at], (long) bits[i] << Integer.SIZE | other[i]);
      }
    }

    private void raiseInPlace(int count, float[] weight) {
      Columns.lookUp(count, resistance, isKept, resistance);
      Hoist.arrays(resistance, weight, bits, isKept);
      for (int i = 0; i < count; i++) {
        resistance[i] = 1 / QUANTA_A_VERTEX / resistance[i];
      }
      Columns.toBits(count, resistance, isKept);
      Columns.toBits(count, weight, bits);
      noteInPlace(count, isKept, bits);
      Columns.toFloats(count, bits, weight);
    }

    private static void noteInPlace(int count, int[] quantum, int[] weight) {
      Hoist.arrays(quantum, weight);
      for (int i = 0; i < count; i++) {
        int level = Math.max(1, Note.levelOfBits(weight[i]));
        int raised = Math.max(level, Math.min(Note.levelOfBits(quantum[i]), HIGHEST_LEVEL));
        weight[i] = Note.bits(raised, raised - level);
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
        long pair = heaviestOmitted[i] >>> Integer.SIZE == 0 ? 0 : heaviestOmitted[i];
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
