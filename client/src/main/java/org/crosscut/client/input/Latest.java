package org.crosscut.client.input;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.crosscut.client.input.Namesakes.Conflict;
import org.crosscut.ledger.rows.Change;
import org.crosscut.ledger.rows.Operation;
import org.crosscut.ledger.rows.Sequence;

/**
 * Leaves one change standing for each row key in a file, as a bank would: that with the highest
 * sequence, and at equal ones a row before a tombstone.
 */
final class Latest implements AutoCloseable {
  /** A record is the key's two halves, and then these. */
  private static final int HIGH = 2;

  private static final int LOW = 3;
  private static final int CONTENT = 4;
  private static final int LINE_AND_FLAGS = 5;
  private static final int WIDTH = 6;

  private static final long PAYMENT = 1L << 32;
  private static final long TIME = 1L << 33;
  private static final long INSERT = 1L << 34;
  private static final long DELETE = 1L << 35;

  private final Piles piles = new Piles(WIDTH);
  private final boolean correct;
  private final AtomicLong firstConflict = new AtomicLong(Long.MAX_VALUE);

  /** How many deletes yield to a row with their own sequence. */
  final LongAdder ties = new LongAdder();

  /**
   * @param correct whether the later line wins where sequences do not tell
   */
  Latest(boolean correct) {
    this.correct = correct;
  }

  void add(long[] key, long content, Posting row) {
    Change change = Objects.requireNonNull(row.facts().change());
    Sequence sequence = Objects.requireNonNull(change.sequence());
    LongArrayList record = piles.add(key[0]);
    record.add(key[1]);
    record.add(sequence.high());
    record.add(sequence.low());
    record.add(content);
    record.add(
        row.line()
            | (row.facts().payment() ? PAYMENT : 0)
            | (sequence.isTime() ? TIME : 0)
            | (change.operation() == Operation.INSERT ? INSERT : 0)
            | (change.operation() == Operation.DELETE ? DELETE : 0));
  }

  /** Returns the first two changes that are in no order, or lines of 0. */
  Conflict settle(Notes notes) {
    piles.forEach(pile -> {
      Piles.Numbers keys = new Piles.Numbers();
      LongArrayList standing = new LongArrayList();
      BitSet inserted = new BitSet();
      pile.forEach((row, at) -> {
        int key = keys.of(row[at], row[at + 1]);
        if ((row[at + LINE_AND_FLAGS] & INSERT) != 0) inserted.set(key);
        if (WIDTH * key == standing.size()) {
          standing.addElements(standing.size(), row, at, WIDTH);
        } else if (beats(row, at, standing.elements(), WIDTH * key)) {
          System.arraycopy(row, at, standing.elements(), WIDTH * key, WIDTH);
        }
      });
      // Only a tie with the last change matters, so the lines' order decides nothing.
      pile.forEach((row, at) -> {
        int key = keys.of(row[at], row[at + 1]);
        judge(row, at, standing.elements(), WIDTH * key, inserted.get(key), notes);
      });
    });
    long first = firstConflict.get();
    return first == Long.MAX_VALUE
        ? new Conflict(0, 0)
        : new Conflict((int) first, (int) (first >>> 32));
  }

  private static Sequence sequence(long[] row, int at) {
    return new Sequence((row[at + LINE_AND_FLAGS] & TIME) != 0, row[at + HIGH], row[at + LOW]);
  }

  private static boolean isPayment(long[] row, int at) {
    return (row[at + LINE_AND_FLAGS] & PAYMENT) != 0;
  }

  private boolean beats(long[] row, int at, long[] standing, int known) {
    if (!sequence(row, at).isComparableTo(sequence(standing, known))) return correct;
    int order = sequence(row, at).compareTo(sequence(standing, known));
    return order > 0
        || (order == 0 && isPayment(row, at) && (correct || !isPayment(standing, known)));
  }

  private void judge(long[] row, int at, long[] standing, int last, boolean inserted, Notes notes) {
    int line = (int) row[at + LINE_AND_FLAGS];
    int lastLine = (int) standing[last + LINE_AND_FLAGS];
    if (line == lastLine) {
      if (inserted) notes.setInserted(line);
      return;
    }
    boolean isComparable = sequence(row, at).isComparableTo(sequence(standing, last));
    boolean isTied = isComparable && sequence(row, at).compareTo(sequence(standing, last)) == 0;
    boolean isSame =
        isPayment(row, at) == isPayment(standing, last)
            && (!isPayment(row, at) || row[at + CONTENT] == standing[last + CONTENT]);
    if (!isSame && !correct && (!isComparable || (isTied && isPayment(row, at)))) {
      firstConflict.accumulateAndGet(
          (long) Math.max(line, lastLine) << 32 | Math.min(line, lastLine), Math::min);
    }
    if (isTied && !isSame && (row[at + LINE_AND_FLAGS] & DELETE) != 0) ties.increment();
    notes.leaveOut(line, Notes.Reason.SUPERSEDED);
  }

  @Override
  public void close() {
    piles.close();
  }
}
