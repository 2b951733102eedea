package org.crosscut.ledger.store;

import java.util.List;

/**
 * A cursor over records of three numbers, in ascending order of key. A key has 49 bits, and a note
 * 56.
 */
public abstract class Records {
  public static final int KEY_BITS = 49;
  static final long END = 1L << KEY_BITS;
  private static final int PLACE_BITS = Long.SIZE - 2 - KEY_BITS;

  long key;
  long note;
  long value;

  Records() {}

  public abstract boolean next();

  public final long key() {
    return key;
  }

  public final long note() {
    return note;
  }

  public final long value() {
    return value;
  }

  /** Several as one. They are few, so the lowest is simply looked for. */
  static Records merge(List<Records> parts) {
    if (parts.size() == 1) return parts.getFirst();
    Records[] cursors = parts.toArray(Records[]::new);
    long[] keys = parts.stream().mapToLong(part -> part.next() ? part.key : END).toArray();
    return new Records() {
      @Override
      public boolean next() {
        // With its place in the low bits, so that no branch depends on the keys.
        long lowest = END << PLACE_BITS;
        for (int at = 0; at < keys.length; at++) {
          lowest = Math.min(lowest, keys[at] << PLACE_BITS | at);
        }
        key = lowest >>> PLACE_BITS;
        if (key == END) return false;
        int place = (int) (lowest - (key << PLACE_BITS));
        Records first = cursors[place];
        note = first.note;
        value = first.value;
        keys[place] = first.next() ? first.key : END;
        return true;
      }
    };
  }
}
