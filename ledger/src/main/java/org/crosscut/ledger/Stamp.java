package org.crosscut.ledger;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * What a node's two clocks said as it made an entry. The date may be wrong, so it never erases
 * anything. The rest is a proof, from a clock that cannot be set, that time has passed.
 *
 * <pre>
 * Stamp = dateMillis:zigzag since:varint elapsedMillis:varint
 * </pre>
 *
 * @param elapsedMillis how long ago the node had applied the log up to the position {@code since}
 */
public record Stamp(long dateMillis, long since, long elapsedMillis) {
  /** A stamp that proves nothing. */
  public static Stamp at(long dateMillis) {
    return new Stamp(dateMillis, 0, 0);
  }

  public static Stamp read(ByteReader in) {
    return new Stamp(in.readSignedVarLong(), in.readVarLong(), in.readVarLong());
  }

  public ByteWriter write(ByteWriter out) {
    return out.writeSignedVarLong(dateMillis).writeVarLong(since).writeVarLong(elapsedMillis);
  }
}
