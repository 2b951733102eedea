package org.crosscut.ledger.store;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * From a hash to the numbers of the records that may have it, in about six bytes a record once they
 * are many.
 *
 * <p>It is split into stripes, each an open-addressed table. They grow one at a time and at
 * different moments, so no addition rehashes much and the whole is then always about 70% full. A
 * slot is 0, or a record's number plus one below as many bits of its hash as that leaves room for.
 * A stripe that grows therefore asks for its records' hashes again.
 *
 * <p>One thread adds, and any may look up the records that it has been told of.
 */
final class Index {
  private static final int STRIPE_BITS = 10;
  private static final int FIRST_SLOTS = 16;

  /** Shorter stripes, for up to about 20 million records, trade room for speed. */
  private static final int TIGHT_SLOTS = 1 << 15;

  private final AtomicReferenceArray<int[]> stripes = new AtomicReferenceArray<>(1 << STRIPE_BITS);
  private final int[] sizes = new int[1 << STRIPE_BITS];
  private final Function<int[], long[]> hashesOf;
  private long allSlots;

  /** Makes room for about {@code expected} records. */
  Index(int expected, Function<int[], long[]> hashesOf) {
    this.hashesOf = hashesOf;
    for (int stripe = 0; stripe < sizes.length; stripe++) {
      int length = length(stripe, expected);
      stripes.set(stripe, new int[length]);
      allSlots += length;
    }
  }

  /** Of a new index with room for so many records. */
  static long heapBytes(int records) {
    return Integer.BYTES
        * IntStream.range(0, 1 << STRIPE_BITS).mapToLong(stripe -> length(stripe, records)).sum();
  }

  long heapBytes() {
    return allSlots * Integer.BYTES;
  }

  /** The first of the hash's records that passes the test, or -1. */
  int find(long hash, IntPredicate test) {
    int[] slots = stripes.get(stripeOf(hash));
    int mask = numberMask(slots.length);
    for (int at = home(hash, slots); slots[at] != 0; at = next(at, slots)) {
      int slot = slots[at];
      if (((slot ^ (int) hash) & ~mask) == 0 && test.test((slot & mask) - 1)) {
        return (slot & mask) - 1;
      }
    }
    return -1;
  }

  /** Brings the hashes' slots into the cache, for as long as the caller uses the result. */
  int touch(long[] hashes) {
    int sum = 0;
    for (long hash : hashes) {
      int[] slots = stripes.getPlain(stripeOf(hash));
      sum += slots[home(hash, slots)];
    }
    return sum;
  }

  /** {@code id} is higher than any before. */
  void add(long hash, int id) {
    int stripe = stripeOf(hash);
    int[] slots = stripes.get(stripe);
    sizes[stripe]++;
    while (sizes[stripe] > capacity(slots.length) || id >= numberMask(slots.length)) {
      slots = grow(slots);
      stripes.set(stripe, slots);
    }
    place(slots, hash, id);
  }

  private int[] grow(int[] slots) {
    int mask = numberMask(slots.length);
    int[] ids = new int[slots.length];
    int count = 0;
    for (int slot : slots) {
      ids[count] = (slot & mask) - 1;
      count += slot == 0 ? 0 : 1;
    }
    long[] hashes = hashesOf.apply(Arrays.copyOf(ids, count));
    int[] grown = new int[grown(slots.length)];
    allSlots += grown.length - slots.length;
    for (int i = 0; i < count; i++) {
      place(grown, hashes[i], ids[i]);
    }
    return grown;
  }

  private static void place(int[] slots, long hash, int id) {
    int at = home(hash, slots);
    while (slots[at] != 0) {
      at = next(at, slots);
    }
    slots[at] = ((int) hash & ~numberMask(slots.length)) | (id + 1);
  }

  private static int length(int stripe, int records) {
    int length = FIRST_SLOTS + stripe % FIRST_SLOTS;
    while (capacity(length) < records >> STRIPE_BITS) {
      length = grown(length);
    }
    return length;
  }

  private static int grown(int length) {
    return length + (length < TIGHT_SLOTS ? length : length / 2);
  }

  private static int capacity(int length) {
    return length - (length < TIGHT_SLOTS ? length / 3 : length / 7);
  }

  /** Enough bits to number as many records as all stripes of this length would hold. */
  private static int numberMask(int length) {
    return -1 >>> Math.max(1, Integer.numberOfLeadingZeros(length) - STRIPE_BITS);
  }

  private static int stripeOf(long hash) {
    return (int) (hash >>> (Long.SIZE - STRIPE_BITS));
  }

  private static int home(long hash, int[] slots) {
    return (int) Math.unsignedMultiplyHigh(hash << STRIPE_BITS, slots.length);
  }

  private static int next(int at, int[] slots) {
    return at + 1 == slots.length ? 0 : at + 1;
  }
}
