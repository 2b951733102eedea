package org.crosscut.ledger.store;

import java.nio.ByteBuffer;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * A small value under 96 bits of a strong hash, with the log position that stored it. Records are
 * ordered by digest alone.
 *
 * <pre>
 * Record = high:u32 low:u64 position:varint value:bytes
 * </pre>
 */
public record DigestRecord(int high, long low, long position, byte[] value)
    implements Comparable<DigestRecord> {
  /** {@code digest} has twelve bytes. */
  public static DigestRecord of(byte[] digest, long position, byte[] value) {
    ByteBuffer bytes = ByteBuffer.wrap(digest);
    return new DigestRecord(bytes.getInt(), bytes.getLong(), position, value);
  }

  static DigestRecord read(ByteReader in) {
    return new DigestRecord(in.readInt(), in.readLong(), in.readVarLong(), in.readBytes());
  }

  void write(ByteWriter out) {
    out.writeInt(high).writeLong(low).writeVarLong(position).writeBytes(value);
  }

  @Override
  public int compareTo(DigestRecord other) {
    return high != other.high
        ? Integer.compareUnsigned(high, other.high)
        : Long.compareUnsigned(low, other.low);
  }
}
