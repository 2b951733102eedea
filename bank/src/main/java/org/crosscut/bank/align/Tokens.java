package org.crosscut.bank.align;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.crosscut.graph.Hashing;

/**
 * The 64-bit tokens by which two banks speak of some accounts of the payee's. A token is the hash
 * under the payee's {@link OrderKey}, scrambled by the pair's seed, so the payee hashes its
 * accounts once for all its peers.
 */
record Tokens(int[] ids, long[] orderHashes, long pairSeed) {

  /** The tokens of the ids that pass the test. */
  long[] of(IntPredicate test) {
    LongArrayList tokens = new LongArrayList();
    for (int i = 0; i < ids.length; i++) {
      if (test.test(ids[i])) tokens.add(token(i));
    }
    return tokens.toLongArray();
  }

  /** The ids whose tokens pass the test. */
  int[] select(LongPredicate test) {
    IntArrayList selected = new IntArrayList();
    for (int i = 0; i < ids.length; i++) {
      if (test.test(token(i))) selected.add(ids[i]);
    }
    return selected.toIntArray();
  }

  /** The leading 0 to 30 bits of a token. */
  static int prefix(long token, int bits) {
    return (int) (token >>> Integer.SIZE >>> (Integer.SIZE - bits));
  }

  /** The tokens' distinct prefixes, ascending. */
  static int[] prefixes(long[] tokens, int bits) {
    int[] sorted = Arrays.stream(tokens).mapToInt(token -> prefix(token, bits)).toArray();
    Arrays.sort(sorted);
    return IntStream.range(0, sorted.length)
        .filter(i -> i == 0 || sorted[i] != sorted[i - 1])
        .map(i -> sorted[i])
        .toArray();
  }

  private long token(int index) {
    return Hashing.mix(pairSeed, orderHashes[index]);
  }
}
