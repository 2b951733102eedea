package org.crosscut.bank.node;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.UnsupportedFormat;
import org.crosscut.ledger.Clocks;
import org.crosscut.ledger.Stamp;
import org.crosscut.protocol.control.BankEvent;
import org.crosscut.site.node.RoundState;
import org.jspecify.annotations.Nullable;

/**
 * A round's entry in a bank's log, version 4. It carries the leader's clocks and window, so that
 * every voter expires the same transfers at a cut.
 *
 * <pre>
 * Entry = (63 + version):u8 Stamp mayCut:u8 [Clocks] windowDays:varint event:bytes
 * </pre>
 *
 * <p>First bytes from 64 to 79 are kept for it. Those below begin the ledger's entries.
 */
record RoundEntry(Stamp stamp, @Nullable Clocks clocks, int windowDays, BankEvent event) {
  private static final int VERSION = 4;
  private static final int BEFORE_FIRST = 63;
  private static final int LAST = 79;

  static boolean begins(byte[] entry) {
    return entry[0] > BEFORE_FIRST && entry[0] <= LAST;
  }

  byte[] encode() {
    ByteWriter out =
        stamp
            .write(new ByteWriter().writeByte(BEFORE_FIRST + VERSION))
            .writeBoolean(clocks != null);
    return (clocks == null ? out : clocks.write(out))
        .writeVarInt(windowDays)
        .writeBytes(RoundState.encode(event))
        .toArray();
  }

  static RoundEntry decode(byte[] entry) {
    ByteReader in = new ByteReader(entry);
    UnsupportedFormat.checkVersion("round entry", in.readByte() - BEFORE_FIRST, VERSION, VERSION);
    return new RoundEntry(
        Stamp.read(in),
        in.readBoolean() ? Clocks.read(in) : null,
        in.readVarInt(),
        RoundState.decode(in.readBytes(), BankEvent.class));
  }
}
