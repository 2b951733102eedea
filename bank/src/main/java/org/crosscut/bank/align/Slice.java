package org.crosscut.bank.align;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.Names;

/**
 * Accounts of one bank, whose hashes under its {@link OrderKey} lie in one of its equal ranges.
 * They stand in the order of pseudonyms.
 *
 * @param bank whose accounts they are. At any other bank they are ghosts.
 * @param vertex in this bank's share, or -1
 * @param payers a bit for each peer that pays the account; until alignment, the mirrors' guess
 */
public record Slice(int bank, int number, Names names, long[] hash, int[] vertex, long[] payers) {
  /** No team is larger. */
  static final int MOST = 256;

  /** A slice costs each pair of banks about 300 bytes, and this many names fit the cache. */
  private static final int VERTICES = 1 << 16;

  /** So many names fit any worker. */
  private static final int NAMES = 1 << 21;

  /**
   * How many slices a bank needs. The bound on traffic follows the vertices, which may be far fewer
   * than the names, since a dictionary outlasts transfers that expire or are reversed.
   */
  public static int count(int names, long vertices) {
    return Math.clamp(
        Math.max(Math.ceilDiv(vertices, VERTICES), Math.ceilDiv(names, NAMES)), 1, MOST);
  }

  public int size() {
    return hash.length;
  }

  /** The places of the accounts that a peer pays, ascending. */
  public int[] paidBy(int peer) {
    int[] places = new int[size()];
    int count = 0;
    for (int account = 0; account < places.length; account++) {
      places[count] = account;
      count += (int) (payers[account] >>> peer) & 1;
    }
    return Arrays.copyOf(places, count);
  }

  /** The account's place, or -1. */
  int find(byte[] name, long itsHash) {
    int low = 0;
    for (int high = size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (Long.compareUnsigned(hash[middle], itsHash) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    for (; low < size() && hash[low] == itsHash; low++) {
      if (names.is(low, name)) return low;
    }
    return -1;
  }

  /**
   * The bank's vertices: the accounts that are in its share, and those that some peer pays.
   *
   * @param paid the true payers of each account
   * @param lacking the payers of each name that the dictionary lacks
   */
  Slice agreed(Greeting holder, long[] paid, Map<ByteBuffer, Long> lacking) {
    Slice known =
        new Slice(bank, number, names, hash, vertex, paid)
            .select(Indices.where(size(), account -> vertex[account] >= 0 || paid[account] != 0));
    if (lacking.isEmpty()) return known;
    ByteWriter out = new ByteWriter(names.bytes().length);
    IntStream.range(0, known.size()).forEach(i -> known.names.write(i, out));
    int[] vertices = Arrays.copyOf(known.vertex, known.size() + lacking.size());
    Arrays.fill(vertices, known.size(), vertices.length, -1);
    LongArrayList allPayers = new LongArrayList(known.payers);
    lacking.forEach((name, bits) -> {
      out.writeBytes(name.array());
      allPayers.add((long) bits);
    });
    return SortedNames.of(bank, number, holder, Names.read(out.toArray(), _ -> {}))
        .toSlice(vertices, allPayers.toLongArray(), bank);
  }

  Slice select(int[] places) {
    int count = places.length;
    Slice some =
        new Slice(
            bank, number, names.select(places), new long[count], new int[count], new long[count]);
    for (int i = 0; i < count; i++) {
      some.hash[i] = hash[places[i]];
      some.vertex[i] = vertex[places[i]];
      some.payers[i] = payers[places[i]];
    }
    return some;
  }
}
