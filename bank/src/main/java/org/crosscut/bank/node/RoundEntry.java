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
 * A round's entry in a bank's log. It carries the leader's clocks and window, so that every voter
 * expires the same transfers at a cut.
 *
 * <pre>
 * Entry = (66:u8 Stamp Clocks | 65:u8 Stamp | 64:u8 dateMillis:varint) windowDays:varint event:bytes
 * </pre>
 *
 * <p>The first byte is the version; those below 64 begin the ledger's entries. Since release 0.4,
 * an entry that may cut has {@link Clocks}.
 */
record RoundEntry(Stamp stamp, @Nullable Clocks clocks, int windowDays, BankEvent event) {
  private static final int VERSION_1 = 64;
  private static final int VERSION_2 = 65;
  private static final int VERSION_3 = 66;
  private static final int LAST_RESERVED = 79;

  static boolean begins(byte[] entry) {
    return entry[0] >= VERSION_1 && entry[0] <= LAST_RESERVED;
  }

  byte[] encode() {
    ByteWriter out =
        stamp.write(new ByteWriter().writeByte(clocks == null ? VERSION_2 : VERSION_3));
    return (clocks == null ? out : clocks.write(out))
        .writeVarInt(windowDays)
        .writeBytes(RoundState.encode(event))
        .toArray();
  }

  static RoundEntry decode(byte[] entry) {
    UnsupportedFormat.checkVersion("round entry", entry[0] - VERSION_1 + 1, 1, 3);
    ByteReader in = new ByteReader(entry, 1, entry.length);
    Stamp stamp = entry[0] == VERSION_1 ? Stamp.dateOnly(in.readVarLong()) : Stamp.read(in);
    return new RoundEntry(
        stamp,
        entry[0] == VERSION_3 ? Clocks.read(in) : null,
        in.readVarInt(),
        RoundState.decode(in.readBytes(), BankEvent.class));
  }
}
