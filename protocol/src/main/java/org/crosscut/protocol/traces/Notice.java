package org.crosscut.protocol.traces;

import java.util.HexFormat;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;

/**
 * The word of a payer's bank to the payee's that a payment is in a trace.
 *
 * <pre>
 * Notice = trace:u8{12} id:u32 hop:u8 checks:varint payee:string
 * </pre>
 *
 * @param trace its id, in hexadecimal
 * @param id tells it from the sender's others in the trace, and means nothing to the receiver
 * @param hop 1 for the reported payment
 * @param checks a few bits of hashes, by which the receiver picks the payment among its mirrors
 * @param payee an account of the receiver
 */
public record Notice(String trace, int id, int hop, long checks, String payee) {
  public static final int TRACE_BYTES = 12;

  private static final int MOST_PAYEE_CHARS = 128;

  public ByteWriter write(ByteWriter out) {
    out.writeRaw(HexFormat.of().parseHex(trace), 0, TRACE_BYTES).writeInt(id).writeByte(hop);
    return out.writeVarLong(checks).writeString(payee);
  }

  static Notice read(ByteReader in) {
    String trace = HexFormat.of().formatHex(in.readRaw(TRACE_BYTES));
    Notice read = new Notice(trace, in.readInt(), in.readByte(), in.readVarLong(), in.readString());
    if (read.hop < 1 || read.payee.isEmpty() || read.payee.length() > MOST_PAYEE_CHARS) {
      throw new FormatException("a notice has no hop, or names no account");
    }
    return read;
  }
}
