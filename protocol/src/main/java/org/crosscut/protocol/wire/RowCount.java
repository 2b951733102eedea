package org.crosscut.protocol.wire;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;

/**
 * From a bank to the hub, before it samples: how many rows its upload will have. With all counts,
 * the hub can deal out the first bank's pages while the last bank is still at work.
 *
 * <pre>
 * Count = Envelope("row-count", 1, rows:varint)
 * </pre>
 */
public final class RowCount {
  public static final String TOPIC = "row-count";

  private RowCount() {}

  public static byte[] encode(int rows) {
    return Envelope.seal(TOPIC, 1, new ByteWriter().writeVarInt(rows).toArray());
  }

  public static int decode(byte[] bytes) {
    ByteReader in = Envelope.read(TOPIC, 1, bytes);
    int rows = in.readVarInt();
    in.expectEnd();
    return rows;
  }
}
