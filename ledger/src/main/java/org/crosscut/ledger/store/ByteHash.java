package org.crosscut.ledger.store;

import org.crosscut.base.Hashing;
import org.crosscut.base.codec.Packed;

/** A seeded hash of short byte strings. Not cryptographic. Label tables on disk depend on it. */
public final class ByteHash {

  private ByteHash() {}

  public static long of(long seed, byte[] bytes, int from, int to) {
    long hash = seed;
    int at = from;
    for (; at + Long.BYTES <= to; at += Long.BYTES) {
      hash = Hashing.mix(hash, (long) Packed.LONGS.get(bytes, at));
    }
    long tail = 1;
    if (to >= Long.BYTES) {
      tail <<= Byte.SIZE * (to - at);
      long last = Long.reverseBytes((long) Packed.LONGS.get(bytes, to - Long.BYTES));
      return Hashing.mix(hash, tail | (last & (tail - 1)));
    }
    for (; at < to; at++) {
      tail = tail << Byte.SIZE | (bytes[at] & 0xff);
    }
    return Hashing.mix(hash, tail);
  }
}
