package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.Consumer;
import org.crosscut.base.HashOrder;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * A list of accounts' names in UTF-8, with no object for each.
 *
 * @param from name i is the bytes from {@code from[i]} to before {@code to[i]}
 */
public record Names(byte[] bytes, int[] from, int[] to) {
  /** Reads records that are each a {@code name:bytes}, and then whatever {@code rest} reads. */
  public static Names read(byte[] records, Consumer<ByteReader> rest) {
    IntArrayList from = new IntArrayList();
    IntArrayList to = new IntArrayList();
    for (ByteReader in = new ByteReader(records); in.remaining() > 0; rest.accept(in)) {
      int length = in.readVarInt();
      from.add(in.position());
      in.skip(length);
      to.add(in.position());
    }
    return new Names(records, from.toIntArray(), to.toIntArray());
  }

  public int size() {
    return from.length;
  }

  public byte[] get(int name) {
    return Arrays.copyOfRange(bytes, from[name], to[name]);
  }

  public boolean is(int name, byte[] other) {
    return Arrays.equals(bytes, from[name], to[name], other, 0, other.length);
  }

  public long hash(int name, Hasher hasher) {
    return hasher.hash(bytes, from[name], to[name]);
  }

  public long[] hashes(Hasher hasher) {
    long[] hashes = new long[size()];
    Arrays.setAll(hashes, name -> hash(name, hasher));
    return hashes;
  }

  /** Writes one name as {@link #read} expects it. */
  public ByteWriter write(int name, ByteWriter out) {
    return out.writeVarInt(to[name] - from[name]).writeRaw(bytes, from[name], to[name]);
  }

  /** The names at these places. They share this list's bytes. */
  public Names select(int[] places) {
    Names some = new Names(bytes, new int[places.length], new int[places.length]);
    Arrays.setAll(some.from, i -> from[places[i]]);
    Arrays.setAll(some.to, i -> to[places[i]]);
    return some;
  }

  /**
   * The same, copied end to end as {@link #read} expects them. That misses the cache once for each,
   * and spares every later pass over them.
   */
  public Names copy(int[] places) {
    Names some = select(places);
    ByteWriter out = new ByteWriter(bytes.length + places.length);
    for (int i = 0; i < places.length; i++) {
      int length = some.to[i] - some.from[i];
      some.to[i] = some.write(i, out).size();
      some.from[i] = some.to[i] - length;
    }
    return new Names(out.toArray(), some.from, some.to);
  }

  /** Which of so many equal ranges of the unsigned hashes has this one. */
  public static int rangeOf(long hash, int ranges) {
    return (int) Math.unsignedMultiplyHigh(hash, ranges);
  }

  /**
   * The names' places in order of their unsigned hashes, and then of their bytes. All the hashes
   * lie in one of {@code ranges} equal ranges.
   */
  public int[] order(long[] hashes, int ranges) {
    long[] alongRange = new long[hashes.length];
    Arrays.setAll(alongRange, name -> hashes[name] * ranges);
    return HashOrder.sort(
        alongRange, (a, b) -> Arrays.compareUnsigned(bytes, from[a], to[a], bytes, from[b], to[b]));
  }
}
