package org.crosscut.bank.round.build;

import org.crosscut.base.Hoist;

/** Which vertices of one tile have a pair. */
public final class Ends {
  /** It begins with a word of {@link Bits}. */
  private final int first;

  private final byte[] marks;

  public Ends(int from, int to) {
    this.first = from & -Long.SIZE;
    this.marks = new byte[Math.ceilDiv(to - first, Long.SIZE) * Long.SIZE];
  }

  /** Of a chunk's entries. */
  public void mark(boolean isInside, int size, int[] near, int[] far) {
    mark(size, near, first, marks);
    if (isInside) mark(size, far, first, marks);
  }

  private static void mark(int size, int[] ends, int first, byte[] marks) {
    Hoist.arrays(ends, marks);
    for (int i = 0; i < size; i++) marks[ends[i] - first] = 1;
  }

  /** Several tiles may do this at once. */
  public void addTo(long[] live) {
    for (int at = 0; at < marks.length; at += Long.SIZE) {
      long word = 0;
      for (int bit = 0; bit < Long.SIZE; bit++) word |= (long) marks[at + bit] << bit;
      Bits.addWord(live, first + at, word);
    }
  }
}
