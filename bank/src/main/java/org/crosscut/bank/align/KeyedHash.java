package org.crosscut.bank.align;

import org.crosscut.base.codec.Packed;

/**
 * SipHash-2-4 (Aumasson and Bernstein, 2012) of accounts' names, in its form of 128 bits. Without
 * the key its values look random. A library's streaming form takes three times as long over so
 * short an input.
 */
public final class KeyedHash {
  static final int KEY_BYTES = 16;

  // The state before the first word.
  final long first0;
  final long first1;
  final long first2;
  final long first3;

  public KeyedHash(byte[] key) {
    long key0 = (long) Packed.LONGS.get(key, 0);
    long key1 = (long) Packed.LONGS.get(key, Long.BYTES);
    first0 = key0 ^ 0x736f6d6570736575L;
    first1 = key1 ^ 0x646f72616e646f6dL ^ 0xee;
    first2 = key0 ^ 0x6c7967656e657261L;
    first3 = key1 ^ 0x7465646279746573L;
  }

  /** Stores a name's first 64 bits in {@code hash[at]}, and the next 32 in {@code check[at]}. */
  public void hash(byte[] bytes, int from, int to, long[] hash, int[] check, int at) {
    long v0 = first0;
    long v1 = first1;
    long v2 = first2;
    long v3 = first3;

    int words = (to - from) / Long.BYTES + 1;
    // Each half of the result takes four closing rounds, which are two steps on words of zero.
    for (int step = 0; step < words + 4; step++) {
      long word = 0;
      if (step < words) {
        word = word(bytes, from + step * Long.BYTES, from, to);
      } else if (step == words) {
        v2 ^= 0xee;
      } else if (step == words + 2) {
        hash[at] = v0 ^ v1 ^ v2 ^ v3;
        v1 ^= 0xdd;
      }
      v3 ^= word;
      for (int round = 0; round < 2; round++) {
        v0 += v1;
        v2 += v3;
        v1 = Long.rotateLeft(v1, 13) ^ v0;
        v3 = Long.rotateLeft(v3, 16) ^ v2;
        v0 = Long.rotateLeft(v0, 32) + v3;
        v2 += v1;
        v1 = Long.rotateLeft(v1, 17) ^ v2;
        v3 = Long.rotateLeft(v3, 21) ^ v0;
        v2 = Long.rotateLeft(v2, 32);
      }
      v0 ^= word;
    }
    check[at] = (int) (v0 ^ v1 ^ v2 ^ v3);
  }

  /** The next eight bytes or, if fewer are left, those below the input's length. */
  private static long word(byte[] bytes, int at, int from, int to) {
    if (to - at >= Long.BYTES) return (long) Packed.LONGS.get(bytes, at);
    long word = 0;
    if (to >= Long.BYTES && at < to) {
      word =
          (long) Packed.LONGS.get(bytes, to - Long.BYTES) >>> (Byte.SIZE * (at + Long.BYTES - to));
    } else {
      for (int i = to - 1; i >= at; i--) word = word << Byte.SIZE | (bytes[i] & 0xff);
    }
    return word | (long) (to - from) << (Long.SIZE - Byte.SIZE);
  }
}
