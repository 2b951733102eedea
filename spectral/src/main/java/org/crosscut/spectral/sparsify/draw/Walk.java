package org.crosscut.spectral.sparsify.draw;

import org.crosscut.base.Hashing;

/**
 * Picks from a row of items, each with its own probability, so that the count so far is always
 * right to within one. This is Chromy's sequential sampling (1979).
 *
 * <p>The probabilities are laid end to end, and each unit of length has one pick at a random place.
 * Using one place for all units is simpler, but rows that are alike then pick in step with each
 * other, and a clique's sample errs by 0.6.
 */
final class Walk {
  /** Knuth's multiplier. The top bits of such a generator are ample for a row's few draws. */
  private static final long MULTIPLIER = 6364136223846793005L;

  private long state;

  /** How much of the present unit has been passed. */
  private double filled;

  /** The place of this unit's pick, or 1 if it has been made. */
  private double due;

  /** Begins a row, from a seed that is already a hash. */
  void restart(long rowSeed) {
    state = rowSeed;
    filled = 0;
    due = Hashing.unit(rowSeed);
  }

  /**
   * Passes the items from {@code from} on, up to the first that is picked. Returns its place, or
   * {@code to} if there is none. Each probability is below one.
   */
  int next(float[] probability, int from, int to) {
    double sum = filled;
    for (int i = from; i < to; i++) {
      sum += probability[i];
      if (sum > due) {
        filled = sum;
        if (settle(probability[i])) {
          return i;
        }
        sum = filled;
      }
    }
    filled = sum;
    return to;
  }

  private boolean settle(double probability) {
    if (filled <= 1) {
      due = 1;
      return true;
    }
    // The item straddles two units, and can be the pick of only one.
    filled -= 1;
    boolean forLast = due < 1;
    boolean forNext = !forLast && draw() * (1 - (probability - filled)) < filled;
    due = forNext ? 1 : filled + (1 - filled) * draw();
    return forLast || forNext;
  }

  private double draw() {
    state = state * MULTIPLIER + 1;
    return Hashing.unit(state);
  }
}
