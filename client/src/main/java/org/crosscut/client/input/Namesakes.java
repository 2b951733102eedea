package org.crosscut.client.input;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.Succession;

/**
 * Leaves one row standing for each name in a file, by the rule that a bank applies to a name that
 * it knows. The order of a load's batches then does not matter, and a change feed that is loaded
 * again changes nothing.
 */
final class Namesakes implements AutoCloseable {
  /** A record is the name's two halves, and then these. */
  private static final int CONTENT = 2;

  private static final int VERSION = 3;
  private static final int DAY = 4;
  private static final int LINE_AND_FLAGS = 5;
  private static final int WIDTH = 6;

  private static final long PAYMENT = 1L << 32;
  private static final long CORRECTS = 1L << 33;
  private static final long OWNED = 1L << 34;

  /** A standing row that took back a payment of this file, and so is no mere forerunner. */
  private static final long WAS_PAID = 1L << 35;

  private final Piles piles = new Piles(WIDTH);
  private final boolean correct;
  private final AtomicLong firstConflict = new AtomicLong(Long.MAX_VALUE);
  final LongAdder repeated = new LongAdder();
  final LongAdder replaced = new LongAdder();
  final LongAdder conflictingMirrors = new LongAdder();

  /** Two rows of one name that say different things. */
  record Conflict(int earlierLine, int line) {}

  /**
   * @param correct whether a later row always corrects an earlier one
   */
  Namesakes(boolean correct) {
    this.correct = correct;
  }

  void add(long[] name, long content, Facts facts, int line, boolean owned) {
    LongArrayList record = piles.add(name[0]);
    record.add(name[1]);
    record.add(content);
    record.add(facts.version());
    record.add(facts.day());
    record.add(
        line
            | (facts.payment() ? PAYMENT | WAS_PAID : 0)
            | (facts.corrects() ? CORRECTS : 0)
            | (owned ? OWNED : 0));
  }

  /** Returns the first conflict of an owned row, or one with lines of 0. */
  Conflict settle(Notes notes) {
    piles.forEach(pile -> {
      Piles.Numbers names = new Piles.Numbers();
      LongArrayList standing = new LongArrayList();
      pile.forEach((row, at) -> {
        int known = WIDTH * names.of(row[at], row[at + 1]);
        if (known == standing.size()) {
          standing.addElements(known, row, at, WIDTH);
        } else {
          meet(standing.elements(), known, row, at, notes);
        }
      });
      for (int at = LINE_AND_FLAGS; at < standing.size(); at += WIDTH) {
        if ((standing.getLong(at) & CORRECTS) != 0) {
          notes.setCorrects((int) standing.getLong(at));
        }
      }
    });
    long first = firstConflict.get();
    return first == Long.MAX_VALUE
        ? new Conflict(0, 0)
        : new Conflict((int) first, (int) (first >>> 32));
  }

  private void meet(long[] standing, int known, long[] row, int at, Notes notes) {
    long was = standing[known + LINE_AND_FLAGS];
    long is = row[at + LINE_AND_FLAGS];
    long knownVersion = standing[known + VERSION];
    long version = row[at + VERSION];
    boolean undated = standing[known + DAY] == Facts.UNDATED;
    boolean same =
        (was & PAYMENT) == (is & PAYMENT)
            && ((is & PAYMENT) == 0
                || (standing[known + CONTENT] == row[at + CONTENT]
                    && (undated
                        || row[at + DAY] == Facts.UNDATED
                        || standing[known + DAY] == row[at + DAY])));
    // A bank keeps nothing of a row that is pending, unless it has a version.
    boolean forerunner = (was & WAS_PAID) == 0 && knownVersion == Facts.NO_VERSION;
    Succession verdict =
        Succession.of(same, knownVersion, version, forerunner || correct || (is & CORRECTS) != 0);
    boolean wins =
        verdict == Succession.CORRECTS
            || (same && (version > knownVersion || (undated && version == knownVersion)));
    switch (verdict) {
      case REPEATED -> repeated.increment();
      case CORRECTS, OUTDATED -> replaced.increment();
      case CONFLICTS -> {
        if ((is & OWNED) == 0) {
          conflictingMirrors.increment();
        } else {
          firstConflict.accumulateAndGet(is << 32 | (int) was, Math::min);
        }
      }
    }
    notes.leaveOut((int) (wins ? was : is));
    if (wins) {
      System.arraycopy(row, at, standing, known, WIDTH);
      standing[known + VERSION] = Math.max(version, knownVersion);
    }
    if (wins || same) {
      standing[known + LINE_AND_FLAGS] |= (was | is) & (CORRECTS | WAS_PAID);
    }
  }

  @Override
  public void close() {
    piles.close();
  }
}
