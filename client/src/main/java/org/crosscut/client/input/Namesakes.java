package org.crosscut.client.input;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.Succession;

/**
 * Leaves one row standing for each name in a file, by the rule that a bank applies to a name that
 * it knows. The order of a load's batches then does not matter.
 */
final class Namesakes implements AutoCloseable {
  /** A record is the name's two halves, and then these. */
  private static final int CONTENT = 2;

  private static final int VERSION = 3;
  private static final int DAY = 4;
  private static final int LINE_AND_FLAGS = 5;
  private static final int WIDTH = 6;

  /** A name is its standing row's record, and then what all its rows add up to. */
  private static final int NAMES_VERSION = WIDTH;

  private static final int NAMES_DAY = WIDTH + 1;
  private static final int VERSION_OF_DAY = WIDTH + 2;
  private static final int NAME_WIDTH = WIDTH + 3;

  private static final long PAYMENT = 1L << 32;

  private static final long MIRROR = 1L << 34;

  /** A standing row that took back a payment of this file, and so is no mere forerunner. */
  private static final long WAS_PAID = 1L << 35;

  private static final long DEBIT = 1L << 36;
  private static final long CREDIT = 1L << 37;

  private final Piles piles = new Piles(WIDTH);
  private final boolean correct;
  private final AtomicLong firstConflict = new AtomicLong(Long.MAX_VALUE);

  /** Two rows of one name that say different things. */
  record Conflict(int earlierLine, int line) {}

  /**
   * @param correct whether a later row always corrects an earlier one
   */
  Namesakes(boolean correct) {
    this.correct = correct;
  }

  void add(long[] name, long content, Facts facts, int line, boolean mirror) {
    LongArrayList record = piles.add(name[0]);
    record.add(name[1]);
    record.add(content);
    record.add(facts.version());
    record.add(facts.day());
    record.add(
        line
            | (facts.payment() ? PAYMENT | WAS_PAID : 0)
            | (facts.credit() ? CREDIT : DEBIT)
            | (mirror ? MIRROR : 0));
  }

  /** Returns the first conflict of a row that is no mirror, or one with lines of 0. */
  Conflict settle(Notes notes) {
    piles.forEach(pile -> {
      Piles.Numbers names = new Piles.Numbers();
      LongArrayList standing = new LongArrayList();
      pile.forEach((row, at) -> {
        if (notes.isLeftOut((int) row[at + LINE_AND_FLAGS])) return;

        int known = NAME_WIDTH * names.of(row[at], row[at + 1]);
        if (known == standing.size()) {
          standing.addElements(known, row, at, WIDTH);
          standing.add(row[at + VERSION]);
          standing.add(row[at + DAY]);
          standing.add(row[at + VERSION]);
        } else {
          meet(standing.elements(), known, row, at, notes);
        }
      });
      for (int known = 0; known < standing.size(); known += NAME_WIDTH) {
        note(standing.elements(), known, notes);
      }
    });
    long first = firstConflict.get();
    return first == Long.MAX_VALUE
        ? new Conflict(0, 0)
        : new Conflict((int) first, (int) (first >>> 32));
  }

  private static void note(long[] standing, int known, Notes notes) {
    long flags = standing[known + LINE_AND_FLAGS];
    int line = (int) flags;

    if ((flags & DEBIT) != 0 && (flags & CREDIT) != 0) {
      notes.setBothLegs(line);
    }
    long day = standing[known + NAMES_DAY];
    long version = standing[known + NAMES_VERSION];
    if (day != standing[known + DAY] || version != standing[known + VERSION]) {
      notes.setInherited(line, (int) day, version);
    }
  }

  private void meet(long[] standing, int known, long[] row, int at, Notes notes) {
    long was = standing[known + LINE_AND_FLAGS];
    long is = row[at + LINE_AND_FLAGS];
    long knownVersion = standing[known + NAMES_VERSION];
    long version = row[at + VERSION];
    long knownDay = standing[known + NAMES_DAY];
    long day = row[at + DAY];
    boolean same =
        (was & PAYMENT) == (is & PAYMENT)
            && ((is & PAYMENT) == 0
                || (standing[known + CONTENT] == row[at + CONTENT]
                    && (knownDay == Facts.UNDATED || day == Facts.UNDATED || knownDay == day)));
    // A bank keeps nothing of a row that is no payment, unless it has a version.
    boolean forerunner = (was & WAS_PAID) == 0 && knownVersion == Facts.NO_VERSION;

    Succession verdict = Succession.of(same, knownVersion, version, forerunner || correct);
    boolean wins =
        verdict == Succession.CORRECTS
            || (same && (version > knownVersion || (correct && version == Facts.NO_VERSION)));
    if (verdict == Succession.CONFLICTS && (is & MIRROR) == 0) {
      firstConflict.accumulateAndGet(is << 32 | (int) was, Math::min);
    }
    notes.leaveOut(
        (int) (wins ? was : is),
        switch (verdict) {
          case REPEATED -> Notes.Reason.REPEAT;
          case CORRECTS, OUTDATED -> Notes.Reason.REPLACED;
          case CONFLICTS -> Notes.Reason.RIVAL_MIRROR;
        });
    if (wins) {
      System.arraycopy(row, at, standing, known, WIDTH);
    }
    if (wins || same) {
      standing[known + LINE_AND_FLAGS] |= (was | is) & WAS_PAID;
    }
    standing[known + LINE_AND_FLAGS] |= (was | is) & (DEBIT | CREDIT);
    if (wins && forerunner) {
      standing[known + NAMES_DAY] = day;
    }
    if (verdict != Succession.CONFLICTS) {
      merge(standing, known, (int) day, version);
    }
  }

  /** The day is that of the latest version that has one, in whatever order the rows come. */
  private static void merge(long[] standing, int known, int day, long version) {
    int knownDay = (int) standing[known + NAMES_DAY];
    long highest = Succession.version(standing[known + NAMES_VERSION], version);
    long rank = version == Facts.NO_VERSION ? highest : version;
    standing[known + NAMES_VERSION] = highest;
    if (knownDay == Facts.UNDATED || rank >= standing[known + VERSION_OF_DAY]) {
      standing[known + NAMES_DAY] = Succession.day(knownDay, day);
      if (day != Facts.UNDATED) {
        standing[known + VERSION_OF_DAY] = rank;
      }
    }
  }

  @Override
  public void close() {
    piles.close();
  }
}
