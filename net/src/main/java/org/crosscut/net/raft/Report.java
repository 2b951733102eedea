package org.crosscut.net.raft;

import org.apache.ratis.server.protocol.TermIndex;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;

/**
 * What a voter holds, as told to one that wants to rejoin. Version 1:
 *
 * <pre>
 * Report   = Envelope("voter-report") of term:varlong last:Position standing:u8
 * Position = term:varlong index:signed-varlong       (0, -1) for an empty log
 * </pre>
 */
record Report(long term, TermIndex last, Standing standing) {
  enum Standing {
    /** Its disk is known to have lost something. */
    DAMAGED,
    /** Its disk looks intact, but may be older than its promises. */
    UNPROVEN,
    /** It holds all that it may have acknowledged. */
    WHOLE,
    /** It is whole, and leads in its term. */
    LEADING
  }

  byte[] encode() {
    ByteWriter out = Positions.write(new ByteWriter().writeVarLong(term), last);
    return Envelope.seal("voter-report", 1, out.writeByte(standing.ordinal()).toArray());
  }

  static Report decode(byte[] bytes) {
    ByteReader in = Envelope.read("voter-report", 1, bytes);
    return new Report(in.readVarLong(), Positions.read(in), Standing.values()[in.readByte()]);
  }
}
