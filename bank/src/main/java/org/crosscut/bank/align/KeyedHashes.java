package org.crosscut.bank.align;

import org.crosscut.base.Hoist;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.NamePage;

/**
 * The {@link KeyedHash}es of a page's accounts, each under its own bank's key. Names with equally
 * many words take each step together, in loops that the JIT vectorizes. One thread uses it.
 */
public final class KeyedHashes {
  /** The states of so many stay in a core's first cache. */
  private static final int AT_ONCE = 1 << 9;

  private final KeyedHash[] hashers;
  private final byte[] names = new byte[AT_ONCE * NamePage.MOST_BYTES];
  private final int[] starts = new int[AT_ONCE + 1];

  /** By name; 0 for one that is not hashed. */
  private final int[] words = new int[AT_ONCE];

  // By lane.
  private final int[] places = new int[AT_ONCE];
  private final long[] word = new long[AT_ONCE];
  private final long[] v0 = new long[AT_ONCE];
  private final long[] v1 = new long[AT_ONCE];
  private final long[] v2 = new long[AT_ONCE];
  private final long[] v3 = new long[AT_ONCE];

  private final int[] placeOfNumber;

  /**
   * @param hashers by a bank's place in the round
   * @param placeOfNumber by its permanent number, that place, or -1
   */
  public KeyedHashes(KeyedHash[] hashers, int[] placeOfNumber) {
    this.hashers = hashers;
    this.placeOfNumber = placeOfNumber;
  }

  /** Fills the arrays from {@code at} on. An account of no bank in the round has the holder -1. */
  public void hash(NamePage page, short[] holder, long[] hash, int[] check, int at) {
    for (int first = 0; first < page.size(); first += AT_ONCE) {
      int count = Math.min(AT_ONCE, page.size() - first);
      page.read(first, count, names, starts);
      for (long kinds = measure(count, holder, at + first) & ~1L; kinds != 0; kinds &= kinds - 1) {
        int length = Long.numberOfTrailingZeros(kinds);
        int lanes = choose(count, length);
        begin(lanes, holder, at + first);
        for (int step = 0; step < length; step++) absorb(lanes, step, step == length - 1);
        finish(lanes, hash, check, at + first);
      }
    }
  }

  /** Returns a bit for each number of words that some name has. */
  private long measure(int count, short[] holder, int at) {
    long kinds = 0;
    for (int i = 0; i < count; i++) {
      int length = starts[i + 1] - starts[i] - NamePage.NAME_FROM;
      int place = placeOfNumber[names[starts[i]] & 0xff] | length >> 31;
      holder[at + i] = (short) place;
      words[i] = (length >> 3) + 1 & ~place >> 31;
      kinds |= 1L << words[i];
    }
    return kinds;
  }

  private int choose(int count, int length) {
    int[] all = words;
    int[] place = places;
    Hoist.arrays(all, place);
    int lanes = 0;
    for (int i = 0; i < count; i++) {
      place[lanes] = i;
      lanes += (all[i] ^ length) - 1 >>> 31;
    }
    return lanes;
  }

  private void begin(int lanes, short[] holder, int at) {
    for (int lane = 0; lane < lanes; lane++) {
      KeyedHash key = hashers[holder[at + places[lane]]];
      v0[lane] = key.first0;
      v1[lane] = key.first1;
      v2[lane] = key.first2;
      v3[lane] = key.first3;
    }
  }

  private void absorb(int lanes, int step, boolean isLast) {
    byte[] bytes = names;
    int[] start = starts;
    int[] place = places;
    long[] next = word;
    Hoist.arrays(bytes, start, place, next);
    int ahead = NamePage.NAME_FROM + step * Long.BYTES;
    for (int lane = 0; lane < lanes; lane++) {
      next[lane] = (long) Packed.LONGS.get(bytes, start[place[lane]] + ahead);
    }
    for (int lane = 0, end = isLast ? lanes : 0; lane < end; lane++) {
      int length = start[place[lane] + 1] - start[place[lane]] - NamePage.NAME_FROM;
      next[lane] =
          next[lane] & (1L << Byte.SIZE * length) - 1 | (long) length << Long.SIZE - Byte.SIZE;
    }
    xor(lanes, next, v3);
    rounds(2, lanes);
    xor(lanes, next, v0);
  }

  private void finish(int lanes, long[] hash, int[] check, int at) {
    xor(lanes, 0xee, v2);
    rounds(4, lanes);
    for (int lane = 0; lane < lanes; lane++) {
      hash[at + places[lane]] = v0[lane] ^ v1[lane] ^ v2[lane] ^ v3[lane];
    }
    xor(lanes, 0xdd, v1);
    rounds(4, lanes);
    for (int lane = 0; lane < lanes; lane++) {
      check[at + places[lane]] = (int) (v0[lane] ^ v1[lane] ^ v2[lane] ^ v3[lane]);
    }
  }

  private static void xor(int lanes, long[] bits, long[] into) {
    Hoist.arrays(bits, into);
    for (int lane = 0; lane < lanes; lane++) into[lane] ^= bits[lane];
  }

  private static void xor(int lanes, long bits, long[] into) {
    Hoist.arrays(into, into);
    for (int lane = 0; lane < lanes; lane++) into[lane] ^= bits;
  }

  private void rounds(int rounds, int lanes) {
    for (int round = 0; round < rounds; round++) round(lanes, v0, v1, v2, v3);
  }

  private static void round(int lanes, long[] v0, long[] v1, long[] v2, long[] v3) {
    Hoist.arrays(v0, v1, v2, v3);
    for (int lane = 0; lane < lanes; lane++) {
      long b = v1[lane];
      long d = v3[lane];
      long a = v0[lane] + b;
      long c = v2[lane] + d;
      b = Long.rotateLeft(b, 13) ^ a;
      d = Long.rotateLeft(d, 16) ^ c;
      a = Long.rotateLeft(a, 32) + d;
      c += b;
      v0[lane] = a;
      v1[lane] = Long.rotateLeft(b, 17) ^ c;
      v2[lane] = Long.rotateLeft(c, 32);
      v3[lane] = Long.rotateLeft(d, 21) ^ a;
    }
  }
}
