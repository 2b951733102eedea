package org.crosscut.client.input;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.crosscut.client.Scratch;

/** A set of lists of texts, by their 128-bit digests. Once it is large, it leaves the heap. */
final class DigestSet implements AutoCloseable {
  private static final long MOST_LONGS_IN_HEAP = 1 << 20;

  private final Scratch scratch = new Scratch();
  private final RowText text = new RowText();
  private long longs = 1 << 8;
  private MemorySegment table = MemorySegment.ofArray(new long[(int) longs]);
  private long size;

  boolean contains(Object... parts) {
    long[] digest = digest(parts);
    return get(table, place(digest[0], digest[1])) != 0;
  }

  /** Whether it is new. */
  boolean add(Object... parts) {
    long[] digest = digest(parts);
    if (!put(digest[0], digest[1])) return false;
    if (++size * 3 > longs) grow();
    return true;
  }

  /** How often this has been counted, now included. */
  int count(String what) {
    int known = 0;
    int unknown = 1;
    for (; contains(what, unknown); unknown *= 2) known = unknown;
    while (unknown - known > 1) {
      int middle = (known + unknown) >>> 1;
      if (contains(what, middle)) {
        known = middle;
      } else {
        unknown = middle;
      }
    }
    add(what, unknown);
    return unknown;
  }

  private long[] digest(Object... parts) {
    text.clear();
    for (Object part : parts) text.add(part.toString());
    long[] digest = text.digest(0);
    digest[0] |= 1;
    return digest;
  }

  private long place(long first, long second) {
    for (long at = 2 * second; ; at += 2) {
      at &= longs - 1;
      if (get(table, at) == 0 || (get(table, at) == first && get(table, at + 1) == second)) {
        return at;
      }
    }
  }

  private boolean put(long first, long second) {
    long at = place(first, second);
    boolean isNew = get(table, at) == 0;
    table.setAtIndex(ValueLayout.JAVA_LONG, at, first);
    table.setAtIndex(ValueLayout.JAVA_LONG, at + 1, second);
    return isNew;
  }

  private void grow() {
    MemorySegment old = table;
    longs *= 2;
    table =
        longs <= MOST_LONGS_IN_HEAP
            ? MemorySegment.ofArray(new long[(int) longs])
            : scratch.map(longs * Long.BYTES);
    for (long at = 0; at < longs / 2; at += 2) {
      if (get(old, at) != 0) put(get(old, at), get(old, at + 1));
    }
  }

  private static long get(MemorySegment table, long at) {
    return table.getAtIndex(ValueLayout.JAVA_LONG, at);
  }

  @Override
  public void close() {
    scratch.close();
  }
}
