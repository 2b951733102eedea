package org.crosscut.bank.align;

import java.util.ArrayList;
import java.util.List;
import org.crosscut.base.Hoist;

/**
 * Computes the {@link KeyedHash}es of many names side by side, in loops that the JIT vectorizes.
 * One thread uses it.
 */
public final class HashBatch {
  private static final int NAMES = 1 << 9;

  private final long[] hash;
  private final int[] check;
  private final long[] v2 = new long[NAMES];
  private final long[] v3 = new long[NAMES];

  /** By the names' whole words. */
  private final List<Waiting> byLength = new ArrayList<>();

  private static final class Waiting {
    final long[][] words;
    final long[] v0 = new long[NAMES];
    final long[] v1 = new long[NAMES];
    final int[] places = new int[NAMES];
    int size;

    Waiting(int length) {
      words = new long[length][NAMES];
    }
  }

  /** The results go into these. */
  public HashBatch(long[] hash, int[] check) {
    this.hash = hash;
    this.check = check;
  }

  /** As {@link KeyedHash#hash}, by the next {@link #flush} at the latest. */
  public void add(KeyedHash key, byte[] bytes, int from, int to, int at) {
    int whole = (to - from) / Long.BYTES;
    while (byLength.size() <= whole) byLength.add(new Waiting(byLength.size() + 1));
    Waiting names = byLength.get(whole);
    int name = names.size++;
    names.v0[name] = key.key0;
    names.v1[name] = key.key1;
    names.places[name] = at;
    for (int i = 0; i <= whole; i++) {
      names.words[i][name] = KeyedHash.word(bytes, from + i * Long.BYTES, from, to);
    }
    if (names.size == NAMES) finish(names);
  }

  public void flush() {
    byLength.forEach(this::finish);
  }

  private void finish(Waiting names) {
    int size = names.size;
    long[] v0 = names.v0;
    long[] v1 = names.v1;
    flip(size, v0, KeyedHash.START2, v2);
    flip(size, v1, KeyedHash.START3, v3);
    flip(size, v0, KeyedHash.START0, v0);
    flip(size, v1, KeyedHash.START1, v1);
    for (long[] word : names.words) {
      mixIn(size, word, v3);
      rounds(2, size, v0, v1);
      mixIn(size, word, v0);
    }
    flip(size, v2, KeyedHash.FIRST_HALF, v2);
    rounds(4, size, v0, v1);
    for (int i = 0; i < size; i++) hash[names.places[i]] = v0[i] ^ v1[i] ^ v2[i] ^ v3[i];
    flip(size, v1, KeyedHash.SECOND_HALF, v1);
    rounds(4, size, v0, v1);
    for (int i = 0; i < size; i++) check[names.places[i]] = (int) (v0[i] ^ v1[i] ^ v2[i] ^ v3[i]);
    names.size = 0;
  }

  private static void flip(int size, long[] from, long bits, long[] into) {
    Hoist.arrays(from, into);
    for (int i = 0; i < size; i++) into[i] = from[i] ^ bits;
  }

  private static void mixIn(int size, long[] word, long[] into) {
    Hoist.arrays(word, into);
    for (int i = 0; i < size; i++) into[i] ^= word[i];
  }

  private void rounds(int count, int size, long[] v0, long[] v1) {
    for (int round = 0; round < count; round++) round(size, v0, v1, v2, v3);
  }

  private static void round(int size, long[] v0, long[] v1, long[] v2, long[] v3) {
    Hoist.arrays(v0, v1, v2, v3);
    for (int i = 0; i < size; i++) {
      long a = v0[i] + v1[i];
      long c = v2[i] + v3[i];
      long b = Long.rotateLeft(v1[i], 13) ^ a;
      long d = Long.rotateLeft(v3[i], 16) ^ c;
      a = Long.rotateLeft(a, 32) + d;
      c += b;
      v0[i] = a;
      v1[i] = Long.rotateLeft(b, 17) ^ c;
      v2[i] = Long.rotateLeft(c, 32);
      v3[i] = Long.rotateLeft(d, 21) ^ a;
    }
  }
}
