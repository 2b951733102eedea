package org.crosscut.spectral.sparsify.draw;

import org.crosscut.base.Hashing;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.rows.Coins;

/**
 * Picks from rows of items, each with its own probability, so that a row's count so far is always
 * right to within one. This is Chromy's sequential sampling (1979). The rows may be interleaved.
 *
 * <p>The probabilities are laid end to end, and each unit of length has one pick at a random place.
 * Using one place for all units is simpler, but rows that are alike then pick in step with each
 * other, and a clique's sample errs by 0.6.
 */
final class Walks {

  private static final int UNIT_BITS = 30;
  private static final int UNIT = 1 << UNIT_BITS;

  private final int from;

  // By row: the length that has been passed, and one if the present unit's pick has been made.
  private final int[] passed;
  private final byte[] made;

  private final Coins coins = new Coins();
  private final long seed;
  private int calls;

  // By item.
  private final int[] length = new int[Tile.CHUNK];
  private final int[] before = new int[Tile.CHUNK];
  private final float[] coin = new float[Tile.CHUNK];

  /** For the rows from {@code from} to {@code to}. */
  Walks(int from, int to, long seed) {
    this.from = from;
    this.passed = new int[to - from];
    this.made = new byte[to - from];
    this.seed = seed;
  }

  /**
   * Lists the places of those of up to a chunk of items that are picked, and returns their number.
   * One with a probability of one or more always is.
   */
  int pick(int size, int[] row, float[] probability, int[] places) {
    lengths(size, probability, length);
    advance(size, row, length, from, passed, before);
    coins.toss(size, Hashing.mix(seed, calls++), places);
    fractions(size, places, coin);
    flagWithin(size, length, before, coin, places);
    flagAcrossInPlace(size, before, coin, length);
    settleInPlace(size, row, length, from, made, places);
    return Columns.listInPlace(size, places);
  }

  private static void lengths(int size, float[] probability, int[] into) {
    Hoist.arrays(probability, into);
    for (int i = 0; i < size; i++) {
      into[i] = Math.max(0, (int) Math.min(probability[i] * UNIT + 0.5f, UNIT));
    }
  }

  private static void advance(
      int size, int[] row, int[] length, int from, int[] passed, int[] before) {
    Hoist.arrays(row, length, passed, before);
    for (int i = 0; i < size; i++) {
      int at = row[i] - from;
      int part = passed[at] & UNIT - 1;
      passed[at] = part + length[i];
      before[i] = part;
    }
  }

  /** Numbers strictly between zero and one, even once a product with them is rounded. */
  private static void fractions(int size, int[] bits, float[] coin) {
    Hoist.arrays(bits, coin);

    for (int i = 0; i < size; i++) {
      coin[i] = (bits[i] >>> 10 | 1) * 0x1p-22f;
    }
  }

  /** Within a unit, an item takes an open pick by its part of what is left. */
  private static void flagWithin(int size, int[] length, int[] before, float[] coin, int[] takes) {
    Hoist.arrays(length, before, coin, takes);
    for (int i = 0; i < size; i++) {
      takes[i] = ((int) (coin[i] * (UNIT - before[i])) - length[i]) >>> 31;
    }
  }

  /**
   * An item that straddles two units takes the first one's pick if that is open. Else it takes the
   * next one's, so often that this is made with the probability of the length passed. Leaves twice
   * the flag for straddling, plus that for taking the next.
   */
  private static void flagAcrossInPlace(int size, int[] before, float[] coin, int[] length) {
    Hoist.arrays(length, before, coin);
    for (int i = 0; i < size; i++) {
      int after = before[i] + length[i];
      length[i] = after >>> UNIT_BITS << 1 | ((int) (coin[i] * before[i]) + UNIT - after) >>> 31;
    }
  }

  private static void settleInPlace(
      int size, int[] row, int[] across, int from, byte[] made, int[] within) {
    Hoist.arrays(row, across, made, within);

    for (int i = 0; i < size; i++) {
      int at = row[i] - from;
      int wasMade = made[at];
      int picked = across[i] & wasMade | within[i] & ~wasMade;
      made[at] = (byte) (wasMade + picked - (across[i] >>> 1));
      within[i] = picked;
    }
  }
}
