package org.crosscut.bank.align;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import org.crosscut.base.Hashing;
import org.crosscut.base.Indices;

/**
 * The 64-bit tokens by which banks speak of some accounts of the payee's. A token is the hash under
 * the payee's {@link OrderKey}, scrambled since a slice's hashes all begin alike. It is the same
 * for every payer, so the payee's bank can tell which of them mean one account.
 */
final class Tokens {
  /** Nearly all look-ups miss, which a sparse table tells at once. */
  private static final float SPARSE = 0.125f;

  private Tokens() {}

  static long of(long hash) {
    return Hashing.mix(0, hash);
  }

  /** By account. */
  static long[] of(Slice slice) {
    return Arrays.stream(slice.hash()).map(Tokens::of).toArray();
  }

  /** The places of the tokens whose leading {@code bits} are among the prefixes. */
  static int[] withPrefixIn(long[] tokens, int[] prefixes, int bits) {
    IntOpenHashSet wanted = new IntOpenHashSet(prefixes, SPARSE);
    return Indices.where(tokens.length, i -> wanted.contains(prefix(tokens[i], bits)));
  }

  /** The leading 0 to 30 bits of a token. */
  static int prefix(long token, int bits) {
    return (int) (token >>> Integer.SIZE >>> (Integer.SIZE - bits));
  }

  /** The tokens' distinct prefixes, ascending. */
  static int[] prefixes(long[] tokens, int bits) {
    return Arrays.stream(tokens)
        .mapToInt(token -> prefix(token, bits))
        .sorted()
        .distinct()
        .toArray();
  }
}
