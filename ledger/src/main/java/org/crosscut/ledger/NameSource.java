package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.crosscut.base.HashOrder;
import org.crosscut.base.Parallel;
import org.crosscut.ledger.store.Visitor;

/** Accounts' names by number. They are asked for in batches, from several threads. */
@FunctionalInterface
public interface NameSource {
  /** Visits the given accounts' names, as UTF-8, in order. */
  void forEach(int[] accounts, Visitor visitor);

  default byte[] name(int account) {
    byte[][] name = new byte[1][];
    forEach(
        new int[] {account}, (_, bytes, from, to) -> name[0] = Arrays.copyOfRange(bytes, from, to));
    return name[0];
  }

  /** Each account's hash, made on all cores. */
  default long[] hashes(int[] accounts, Hasher hasher) {
    long[] hashes = new long[accounts.length];
    Parallel.forRange(
        accounts.length,
        1 << 15,
        (first, end) ->
            forEach(
                Arrays.copyOfRange(accounts, first, end),
                (i, bytes, from, to) -> hashes[first + i] = hasher.hash(bytes, from, to)));
    return hashes;
  }

  /**
   * Sorts accounts by their hashes and then by name, never by number, as {@link HashOrder#drain}
   * does.
   */
  default <T> List<T> sort(
      Stream<int[]> accounts, HashOrder order, Hasher hasher, BiFunction<Integer, int[], T> use) {
    accounts.forEachOrdered(slice -> {
      long[] hashes = hashes(slice, hasher);
      for (int i = 0; i < slice.length; i++) {
        order.add(hashes[i], slice[i]);
      }
    });
    IntComparator exactly =
        (a, b) -> {
          long[] pair = hashes(new int[] {a, b}, hasher);
          return pair[0] == pair[1]
              ? Arrays.compareUnsigned(name(a), name(b))
              : Long.compareUnsigned(pair[0], pair[1]);
        };
    return order.drain(exactly, use);
  }
}
