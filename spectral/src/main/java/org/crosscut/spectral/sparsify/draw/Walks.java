package org.crosscut.spectral.sparsify.draw;

import org.crosscut.base.Hashing;

/**
 * Picks from rows of items, each with its own probability, so that a row's count so far is always
 * right to within one. This is Chromy's sequential sampling (1979). The rows may be interleaved.
 *
 * <p>The probabilities are laid end to end, and each unit of length has one pick at a random place.
 * Using one place for all units is simpler, but rows that are alike then pick in step with each
 * other, and a clique's sample errs by 0.6.
 */
final class Walks {
  /** Knuth's multiplier. Only the top bits of the generator matter. */
  private static final long MULTIPLIER = 6364136223846793005L;

  private final int from;

  /**
   * By row: how much of the present unit has been passed, and the place of its pick, or 1 if that
   * has been made.
   */
  private final double[] rows;

  private long state;

  /** For the rows from {@code from} to {@code to}, and a seed that is already a hash. */
  Walks(int from, int to, long seed) {
    this.from = from;
    this.rows = new double[2 * (to - from)];
    this.state = seed;
    for (int at = 1; at < rows.length; at += 2) {
      rows[at] = draw();
    }
  }

  /** Whether a row's next item is picked. One with a probability of one or more always is. */
  boolean picks(int row, float probability) {
    if (probability >= 1) {
      return true;
    }
    int at = 2 * (row - from);
    double filled = rows[at] + probability;
    rows[at] = filled;
    return filled > rows[at + 1] && settle(at, probability);
  }

  private boolean settle(int at, double probability) {
    if (rows[at] <= 1) {
      rows[at + 1] = 1;
      return true;
    }
    // The item straddles two units, and can be the pick of only one.
    double filled = --rows[at];
    boolean forLast = rows[at + 1] < 1;
    boolean forNext = !forLast && draw() * (1 - (probability - filled)) < filled;
    rows[at + 1] = forNext ? 1 : filled + (1 - filled) * draw();
    return forLast || forNext;
  }

  private double draw() {
    state = state * MULTIPLIER + 1;
    return Hashing.unit(state);
  }
}
