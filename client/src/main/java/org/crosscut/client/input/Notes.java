package org.crosscut.client.input;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.crosscut.client.Scratch;
import org.crosscut.ledger.rows.Facts;

/**
 * What the rest of its file shows about each row, by its line. Threads may write the notes of
 * different lines at once.
 */
public final class Notes {
  private static final int MOST_LINES_IN_HEAP = 1 << 20;

  /** These bits number its {@link Reason}, from 1. */
  private static final int LEFT_OUT = 7;

  private static final int INSERTED = 8;
  private static final int LONE_MINUS = 16;
  private static final int BOTH_LEGS = 32;
  private static final int INHERITS = 64;
  private static final int FLAG_BITS = 7;
  private static final Reason[] REASONS = Reason.values();

  /** Why a row is left out for another. */
  enum Reason {
    REPEAT("repeats of another row's id"),
    REPLACED("replaced by another row with their id"),
    SUPERSEDED("changes that are not the last of their row"),
    RIVAL_MIRROR("mirrors whose id an earlier one has"),
    OTHER_LEG("credits whose debit is there too"),
    REPORTED("payments that count by another message");

    final String words;

    Reason(String words) {
      this.words = words;
    }
  }

  /** For each line, its flags and a number. In a file with versions, one for each line follows. */
  private final MemorySegment notes;

  private final long lines;
  private volatile boolean leavesOut;

  Notes(int lastLine, boolean withVersions, Scratch scratch) {
    lines = lastLine + 1L;
    long longs = withVersions ? 2 * lines : lines;
    notes =
        lastLine < MOST_LINES_IN_HEAP
            ? MemorySegment.ofArray(new long[(int) longs])
            : scratch.map(longs * Long.BYTES);
  }

  /** Whether another row has its name, and stands in its place. */
  public boolean isLeftOut(int line) {
    return (get(line) & LEFT_OUT) != 0;
  }

  /** Of a change: whether the file has its row's insert. */
  public boolean wasInserted(int line) {
    return (get(line) & INSERTED) != 0;
  }

  /** Whether it has a minus that nobody has explained, and no payment in the file to reverse. */
  public boolean isLoneMinus(int line) {
    return (get(line) & LONE_MINUS) != 0;
  }

  /** Of a row with no id: how many equal rows come before it. */
  public int equalBefore(int line) {
    return (int) (get(line) >>> FLAG_BITS);
  }

  /** Whether its name is on a debit and on a credit, which are then each other's legs. */
  boolean hasBothLegs(int line) {
    return (get(line) & BOTH_LEGS) != 0;
  }

  /** Whether it has its {@link #day} or its {@link #version} from a row that it stands for. */
  boolean inherits(int line) {
    return (get(line) & INHERITS) != 0;
  }

  int day(int line) {
    return (int) (get(line) >>> FLAG_BITS);
  }

  long version(int line) {
    return notes.getAtIndex(ValueLayout.JAVA_LONG, lines + line) + Facts.NO_VERSION;
  }

  void setBothLegs(int line) {
    add(line, BOTH_LEGS);
  }

  void setInherited(int line, int day, long version) {
    add(line, INHERITS | Integer.toUnsignedLong(day) << FLAG_BITS);
    if (version != Facts.NO_VERSION) {
      notes.setAtIndex(ValueLayout.JAVA_LONG, lines + line, version - Facts.NO_VERSION);
    }
  }

  /** Its first reason stays. */
  void leaveOut(int line, Reason reason) {
    if (!leavesOut) leavesOut = true;
    if (!isLeftOut(line)) add(line, reason.ordinal() + 1);
  }

  boolean leavesAnyOut() {
    return leavesOut;
  }

  /** Of a row that is left out. */
  Reason reason(int line) {
    return REASONS[(int) (get(line) & LEFT_OUT) - 1];
  }

  void setInserted(int line) {
    add(line, INSERTED);
  }

  void setLoneMinus(int line) {
    add(line, LONE_MINUS);
  }

  void setEqualBefore(int line, int rows) {
    add(line, (long) rows << FLAG_BITS);
  }

  private long get(int line) {
    return notes.getAtIndex(ValueLayout.JAVA_LONG, line);
  }

  private void add(int line, long bits) {
    notes.setAtIndex(ValueLayout.JAVA_LONG, line, get(line) | bits);
  }
}
