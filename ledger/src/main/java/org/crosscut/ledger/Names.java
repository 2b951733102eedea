package org.crosscut.ledger;

import java.util.Arrays;
import org.crosscut.base.codec.ByteWriter;

/**
 * A list of accounts' names in UTF-8, with no object for each.
 *
 * @param from name i is the bytes from {@code from[i]} to before {@code to[i]}
 */
public record Names(byte[] bytes, int[] from, int[] to) {
  public int size() {
    return from.length;
  }

  public byte[] get(int name) {
    return Arrays.copyOfRange(bytes, from[name], to[name]);
  }

  /** Writes one name as {@code name:bytes}. */
  public ByteWriter write(int name, ByteWriter out) {
    return out.writeVarInt(to[name] - from[name]).writeRaw(bytes, from[name], to[name]);
  }

  /** The names at these places. They share this list's bytes. */
  public Names select(int[] places) {
    Names some = new Names(bytes, new int[places.length], new int[places.length]);
    for (int i = 0; i < places.length; i++) {
      some.from[i] = from[places[i]];
      some.to[i] = to[places[i]];
    }
    return some;
  }

  /**
   * The same, copied in that order. A short loop lets the cache's misses overlap, and every later
   * pass is spared them.
   */
  Names copy(int[] places) {
    Names some = select(places);
    byte[] copy = new byte[bytes.length];
    for (int i = 0, end = 0; i < places.length; i++) {
      int length = some.to[i] - some.from[i];
      System.arraycopy(bytes, some.from[i], copy, end, length);
      some.from[i] = end;
      end += length;
      some.to[i] = end;
    }
    return new Names(copy, some.from, some.to);
  }

  /** Which of so many equal ranges of the unsigned hashes has this one. */
  public static int rangeOf(long hash, int ranges) {
    return (int) Math.unsignedMultiplyHigh(hash, ranges);
  }

  /** Orders two names by their unsigned bytes. */
  public int compare(int a, int b) {
    return Arrays.compareUnsigned(bytes, from[a], to[a], bytes, from[b], to[b]);
  }
}
