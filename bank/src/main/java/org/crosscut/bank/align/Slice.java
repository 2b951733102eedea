package org.crosscut.bank.align;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Map;
import org.crosscut.base.Indices;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.Names;

/**
 * Accounts of one bank, whose hashes under its {@link OrderKey} lie in one of its equal ranges.
 * They stand in the order of pseudonyms. On their way to the slice's rank they are records:
 *
 * <pre>
 * Record = name:bytes vertexPlusOne:varint payers:varint
 * </pre>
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

  /** Writes a record. */
  public static void write(ByteWriter out, byte[] name, int from, int to, int vertex, long payers) {
    out.writeVarInt(to - from)
        .writeRaw(name, from, to)
        .writeVarInt(vertex + 1)
        .writeVarLong(payers);
  }

  /** Sorts records. The greeting is from the bank whose accounts they are. */
  public static Slice read(int bank, int number, Greeting holder, byte[] records) {
    IntArrayList vertex = new IntArrayList();
    LongArrayList payers = new LongArrayList();
    Names names =
        Names.read(
            records,
            in -> {
              vertex.add(in.readVarInt() - 1);
              payers.add(in.readVarLong());
            });
    long[] hash = names.hashes(holder.order().hasher());
    return new Slice(bank, number, names, hash, vertex.elements(), payers.elements())
        .select(names.order(hash, holder.slices()));
  }

  public int size() {
    return hash.length;
  }

  /** The places of the accounts that a peer pays, ascending. */
  public int[] paidBy(int peer) {
    return Indices.where(size(), account -> (payers[account] >>> peer & 1) != 0);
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
    for (int i = 0; i < known.size(); i++) {
      write(
          out,
          names.bytes(),
          known.names.from()[i],
          known.names.to()[i],
          known.vertex[i],
          known.payers[i]);
    }
    lacking.forEach((name, bits) -> write(out, name.array(), 0, name.limit(), -1, bits));
    return read(bank, number, holder, out.toArray());
  }

  private Slice select(int[] places) {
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
