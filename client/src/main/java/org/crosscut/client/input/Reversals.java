package org.crosscut.client.input;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.concurrent.atomic.AtomicInteger;

/** Finds the rows with a minus whose payer has paid their payee nothing in the same file. */
final class Reversals implements AutoCloseable {
  private static final long PAYMENT = 0;

  /** A pair's digest, and {@link #PAYMENT} or the line of a minus, negated if it is a mirror's. */
  private final Piles piles = new Piles(2);

  private final AtomicInteger firstOwned = new AtomicInteger(Integer.MAX_VALUE);
  private final AtomicInteger firstMirror = new AtomicInteger(Integer.MAX_VALUE);
  private boolean anyMinus;

  void addPayment(long pair) {
    piles.add(pair).add(PAYMENT);
  }

  void addMinus(long pair, int line, boolean owned) {
    anyMinus = true;
    piles.add(pair).add(owned ? line : -line);
  }

  /** After rows have been left out for their names. */
  void settle(Notes notes) {
    if (!anyMinus) {
      return;
    }
    piles.forEach(pile -> {
      LongOpenHashSet unpaid = new LongOpenHashSet();
      pile.forEach((row, at) -> {
        if (row[at + 1] != PAYMENT) {
          unpaid.add(row[at]);
        }
      });
      pile.forEach((row, at) -> {
        if (row[at + 1] == PAYMENT) {
          unpaid.remove(row[at]);
        }
      });
      pile.forEach((row, at) -> {
        int line = (int) Math.abs(row[at + 1]);
        if (unpaid.contains(row[at]) && !notes.isLeftOut(line)) {
          notes.setLoneMinus(line);
          (row[at + 1] > 0 ? firstOwned : firstMirror).accumulateAndGet(line, Math::min);
        }
      });
    });
  }

  /** The first such line that is owned, or is not; 0 if there is none. */
  int firstLine(boolean owned) {
    int line = (owned ? firstOwned : firstMirror).get();
    return line == Integer.MAX_VALUE ? 0 : line;
  }

  @Override
  public void close() {
    piles.close();
  }
}
