package org.crosscut.ledger;

import java.util.BitSet;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * Names the moment of a {@link Pin}. Only the process that made it knows it, and only until its
 * ledger is restored or swept.
 *
 * <pre>
 * Mark = tail:u64 part:varint postings:varint settled:bytes gone:bytes
 * </pre>
 */
record Mark(long tail, int part, long postings, Kinds bins) {
  /**
   * The bins of that moment by what the window was expected to do with them. The rest were leaving.
   */
  record Kinds(BitSet settled, BitSet gone) {}

  static Mark read(ByteReader in) {
    return new Mark(
        in.readLong(),
        in.readVarInt(),
        in.readVarLong(),
        new Kinds(BitSet.valueOf(in.readBytes()), BitSet.valueOf(in.readBytes())));
  }

  ByteWriter write(ByteWriter out) {
    out.writeLong(tail).writeVarInt(part).writeVarLong(postings);
    return out.writeBytes(bins.settled.toByteArray()).writeBytes(bins.gone.toByteArray());
  }

  /** Whether a cut that sees these bins can be had by adding to the settled sums. */
  boolean suits(BitSet seen) {
    return bins.settled.stream().allMatch(seen::get) && !bins.gone.intersects(seen);
  }
}
