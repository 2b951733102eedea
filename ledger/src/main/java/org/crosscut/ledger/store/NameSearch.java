package org.crosscut.ledger.store;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Some names that are sought in a {@link NameTable}, from its newest records to its oldest. They
 * are nearly in order, so each file is read from front to back. One thread at a time works on a
 * search.
 */
final class NameSearch {
  private final int[] indexes;
  private final long[] leads;
  private final int[] tails;
  private final boolean[] settled;
  private final ByteWriter finds = new ByteWriter();
  private @Nullable NameFilter lastFilter;
  private int @Nullable [] lastPassed;

  private NameSearch(int[] highs, long[] lows, int[] indexes) {
    this.indexes = indexes;
    leads = new long[indexes.length];
    tails = new int[indexes.length];
    settled = new boolean[indexes.length];
    for (int name = 0; name < indexes.length; name++) {
      leads[name] = lows[indexes[name]];
      tails[name] = highs[indexes[name]] & NameCursor.TAIL_MASK;
    }
  }

  /** Divides the names among several searches, each of one stretch of every file. */
  static List<NameSearch> divide(int[] highs, long[] lows, int count, int parts) {
    int[] order = nearlySorted(lows, count);
    return IntStream.range(0, parts)
        .mapToObj(part -> {
          int from = (int) ((long) count * part / parts);
          int to = (int) ((long) count * (part + 1) / parts);
          return new NameSearch(highs, lows, Arrays.copyOfRange(order, from, to));
        })
        .toList();
  }

  /** A counting sort by so many first bits that about one name has each value. */
  private static int[] nearlySorted(long[] lows, int count) {
    int[] next = new int[count + 1];
    for (int name = 0; name < count; name++) next[1 + share(lows[name], count)]++;
    for (int share = 0; share < count; share++) next[share + 1] += next[share];
    int[] order = new int[count];
    for (int name = 0; name < count; name++) order[next[share(lows[name], count)]++] = name;
    return order;
  }

  private static int share(long lead, int shares) {
    return (int) ((lead >>> Integer.SIZE) * shares >>> Integer.SIZE);
  }

  int count() {
    return indexes.length;
  }

  /** The names that a file with this filter may have. Neighbours mostly share theirs. */
  int[] passing(@Nullable NameFilter filter) {
    if (lastPassed == null || filter != lastFilter) {
      lastPassed = filter == null ? IntStream.range(0, count()).toArray() : filter.sift(leads);
      lastFilter = filter;
    }
    return lastPassed;
  }

  long[] leads() {
    return leads;
  }

  long lead(int name) {
    return leads[name];
  }

  int tail(int name) {
    return tails[name];
  }

  boolean isSettled(int name) {
    return settled[name];
  }

  /** Takes the name's newest record. */
  void settle(int name, int bin, byte[] value, int from, int to) {
    settled[name] = true;
    finds.writeInt(indexes[name]).writeInt(bin).writeByte(to - from).writeRaw(value, from, to);
  }

  void report(BitSet forgotten, NameTable.Finds listener) {
    byte[] bytes = finds.toArray();
    for (ByteReader in = new ByteReader(bytes); in.remaining() > 0; ) {
      int index = in.readInt();
      int bin = in.readInt();
      int length = in.readByte();
      if (!forgotten.get(bin)) {
        listener.found(index, bin, bytes, in.position(), in.position() + length);
      }
      in.skip(length);
    }
  }
}
