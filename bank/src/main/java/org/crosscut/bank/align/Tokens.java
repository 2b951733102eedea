package org.crosscut.bank.align;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.crosscut.base.Column;
import org.crosscut.base.Hashing;
import org.crosscut.ledger.Accounts;

/**
 * The 64-bit tokens by which two banks speak of some accounts of the payee's. A token is the hash
 * under the payee's {@link OrderKey}, scrambled by the pair's seed, so the payee hashes its
 * accounts once for all its peers.
 *
 * @param orderHashes gives the hashes of each slice of the ids, by its number
 */
record Tokens(Column ids, IntFunction<long[]> orderHashes, long pairSeed) {
  /** Hears of an account and its token. */
  interface Visitor {
    void visit(int id, long token);
  }

  /** Tokens that are hashed whenever they are read. */
  static Tokens of(Column ids, Accounts accounts, OrderKey order, long pairSeed) {
    return new Tokens(
        ids, slice -> accounts.hashes(ids.slices().get(slice), order.hasher()), pairSeed);
  }

  void forEach(Visitor visitor) {
    forEachOf(tokens -> IntStream.range(0, tokens.length).toArray(), visitor);
  }

  /** As {@link #forEach}, for the tokens whose leading {@code bits} are among the prefixes. */
  void forEachWithPrefixIn(int[] prefixes, int bits, Visitor visitor) {
    long[] words = new long[Math.ceilDiv(1 << bits, Long.SIZE)];
    for (int prefix : prefixes) words[prefix / Long.SIZE] |= 1L << prefix;
    forEachOf(
        tokens -> {
          int[] leading = new int[tokens.length];
          Arrays.setAll(leading, i -> prefix(tokens[i], bits));
          return Bits.placesOfMembers(words, leading);
        },
        visitor);
  }

  /** Choosing from a whole slice at once spares each token a branch that would be a guess. */
  private void forEachOf(Function<long[], int[]> chosenPlaces, Visitor visitor) {
    for (int number = 0; number < ids.slices().size(); number++) {
      int[] slice = ids.slices().get(number);
      long[] hashes = orderHashes.apply(number);
      long[] tokens = new long[hashes.length];
      for (int i = 0; i < tokens.length; i++) tokens[i] = Hashing.mix(pairSeed, hashes[i]);
      for (int i : chosenPlaces.apply(tokens)) visitor.visit(slice[i], tokens[i]);
    }
  }

  /** The ids whose tokens pass the test. */
  int[] select(LongPredicate test) {
    IntArrayList selected = new IntArrayList();
    forEach((id, token) -> {
      if (test.test(token)) selected.add(id);
    });
    return selected.toIntArray();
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
