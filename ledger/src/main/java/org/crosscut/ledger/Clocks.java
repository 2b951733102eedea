package org.crosscut.ledger;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * What lets a ledger check the date of a cut. Cuts that were logged before release 0.4 have none.
 *
 * <pre>
 * Clocks = hubDateMillis:zigzag jumpMillis:zigzag
 * </pre>
 *
 * @param hubDateMillis when the round was asked for, by the hub's clock
 * @param jumpMillis how far the logging node's date has been set forward, or back, since it applied
 *     the last cut that was published with a checked date
 */
public record Clocks(long hubDateMillis, long jumpMillis) {
  public static Clocks read(ByteReader in) {
    return new Clocks(in.readSignedVarLong(), in.readSignedVarLong());
  }

  public ByteWriter write(ByteWriter out) {
    return out.writeSignedVarLong(hubDateMillis).writeSignedVarLong(jumpMillis);
  }
}
