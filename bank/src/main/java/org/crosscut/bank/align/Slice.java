package org.crosscut.bank.align;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The hashes whose first {@code bits} are {@code number}. A payer cuts each of its lists of ghosts
 * into as many slices as that list needs, and each is agreed apart from the rest. Within a slice
 * the banks speak of an account by its <em>token</em>: its hash without those bits.
 */
record Slice(int bits, int number) {
  /** So many, with the longest ids, still make a message of a few megabytes. */
  static final int GHOSTS = 1 << 16;

  /** The slices of a list with so many ghosts. An empty one has none. */
  static List<Slice> of(int ghosts) {
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(0, ghosts - 1) / GHOSTS);
    return IntStream.range(0, ghosts == 0 ? 0 : 1 << bits)
        .mapToObj(number -> new Slice(bits, number))
        .toList();
  }

  /** The leading 0 to 30 bits of a token. */
  static int prefix(long token, int length) {
    return (int) (token >>> Integer.SIZE >>> (Integer.SIZE - length));
  }

  long token(long hash) {
    return hash << bits;
  }

  long hash(long token) {
    return Long.rotateRight(number, bits) | token >>> bits;
  }

  boolean has(long hash) {
    return hash(token(hash)) == hash;
  }

  int first(Roll roll) {
    return roll.seek(0, hash(0));
  }

  int end(Roll roll) {
    return number + 1 == 1 << bits ? roll.size() : new Slice(bits, number + 1).first(roll);
  }

  /** The places of the roll's accounts whose tokens begin with one of these, which ascend. */
  int[] withPrefixes(Roll roll, long[] prefixes, int length) {
    IntArrayList places = new IntArrayList(prefixes.length);
    int place = first(roll);
    int end = end(roll);
    for (long prefix : prefixes) {
      place = roll.seek(place, hash(prefix << (Long.SIZE - length)));
      while (place < end && token(roll.hash()[place]) >>> (Long.SIZE - length) == prefix) {
        places.add(place++);
      }
    }
    return places.toIntArray();
  }

  int[] withPrefixes(Roll roll, int[] prefixes, int length) {
    return withPrefixes(roll, Arrays.stream(prefixes).asLongStream().toArray(), length);
  }
}
