package org.crosscut.bank.align;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.crosscut.base.Indices;

/**
 * The 64-bit tokens by which two banks speak of some accounts of the payee's. A token is the hash
 * under the payee's {@link OrderKey}, scrambled by the pair's key, so the payee hashes its accounts
 * once for all its peers.
 */
final class Tokens {
  /** Nearly all look-ups miss, which a sparse table tells at once. */
  private static final float SPARSE = 0.125f;

  private Tokens() {}

  /** By account. The greeting is the payer's. */
  static long[] of(Slice slice, Greeting payer) {
    LongUnaryOperator token = payer.tokens();
    long[] tokens = new long[slice.size()];
    Arrays.setAll(tokens, account -> token.applyAsLong(slice.hash()[account]));
    return tokens;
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
