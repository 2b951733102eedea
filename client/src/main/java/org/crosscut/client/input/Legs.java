package org.crosscut.client.input;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/**
 * Finds credits whose debit is in the file too, as a statement has both for a transfer between two
 * of its accounts. Read as a payment, each would be that transfer once more.
 */
final class Legs implements AutoCloseable {
  private static final long DEBIT = 0;

  /** A row's digest, and {@link #DEBIT} or a credit's line. */
  private final Piles piles = new Piles(3);

  private final AtomicInteger firstLine = new AtomicInteger(Integer.MAX_VALUE);
  final LongAdder doubled = new LongAdder();

  /** Takes in a row that would add weight, by its day, payer, payee and amount. */
  void add(long[] digest, boolean isCredit, int line) {
    LongArrayList record = piles.add(digest[0]);
    record.add(digest[1]);
    record.add(isCredit ? line : -line);
  }

  /**
   * A debit is the other leg of only one credit.
   *
   * @param leaveOut whether such credits are left out, and not only counted
   * @return the first such credit's line, or 0
   */
  int settle(Notes notes, boolean leaveOut) {
    piles.forEach(pile -> {
      Piles.Numbers rows = new Piles.Numbers();
      IntArrayList debits = new IntArrayList();
      pile.forEach((row, at) -> {
        int number = rows.of(row[at], row[at + 1]);
        debits.size(Math.max(debits.size(), number + 1));
        if (row[at + 2] < DEBIT && isSingle((int) -row[at + 2], notes)) {
          debits.elements()[number]++;
        }
      });
      pile.forEach((row, at) -> {
        int line = (int) row[at + 2];
        if (line > DEBIT
            && isSingle(line, notes)
            && debits.elements()[rows.of(row[at], row[at + 1])]-- > 0) {
          doubled.increment();
          firstLine.accumulateAndGet(line, Math::min);
          if (leaveOut) {
            notes.leaveOut(line, Notes.Reason.OTHER_LEG);
          }
        }
      });
    });
    return doubled.sum() == 0 ? 0 : firstLine.get();
  }

  /** Legs that share an id are one row by now, which is no other row's leg. */
  private static boolean isSingle(int line, Notes notes) {
    return !notes.isLeftOut(line) && !notes.hasBothLegs(line);
  }

  @Override
  public void close() {
    piles.close();
  }
}
