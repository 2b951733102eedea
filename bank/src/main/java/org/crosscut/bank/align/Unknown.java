package org.crosscut.bank.align;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * The accounts of one slice that peers pay and their own bank has never seen. Each id is asked of
 * one payer only, however many there are, since a long one costs more than the rest of a round.
 */
final class Unknown {
  /** No more of a token fits a {@link DifferenceTable}. */
  static final int MOST_BITS = 52;

  /** One list in 2 to this power meets two accounts with one key, and must come by name. */
  private static final int SAFETY_BITS = 9;

  private final int bits;
  private final LongSet asked = new LongOpenHashSet();
  private final Long2ObjectMap<byte[]> names = new Long2ObjectOpenHashMap<>();

  /** For a slice in which the bank knows so many accounts, and its peers made these offers. */
  Unknown(int accounts, List<Tally> offers) {
    long longest = offers.stream().mapToLong(Tally::size).max().orElse(0);
    long pairs = longest * (accounts + offers.stream().mapToLong(Tally::size).sum());
    int needed = Long.SIZE - Long.numberOfLeadingZeros(pairs) + SAFETY_BITS;
    bits = Math.clamp(needed, Request.PREFIX_BITS, MOST_BITS);
  }

  /** The leading bits of a token, by which an account is known here. */
  static long key(long token, int bits) {
    return token >>> (Long.SIZE - bits);
  }

  int bits() {
    return bits;
  }

  /** Asks for those that no payer has been asked for. Payers must take their turns in order. */
  synchronized Request ask(long[] keys) {
    long[] tokens =
        Arrays.stream(keys).filter(asked::add).map(key -> key << (Long.SIZE - bits)).toArray();
    return new Request.ForNames(Tokens.prefixes(tokens, Request.PREFIX_BITS));
  }

  /** Of two names with one key the same is kept, whichever came first. */
  synchronized void learn(long token, byte[] name) {
    names.merge(key(token, bits), name, (a, b) -> Arrays.compare(a, b) <= 0 ? a : b);
  }

  /** Those that have come. */
  synchronized List<byte[]> names(long[] keys) {
    return Arrays.stream(keys).mapToObj(names::get).filter(Objects::nonNull).toList();
  }
}
