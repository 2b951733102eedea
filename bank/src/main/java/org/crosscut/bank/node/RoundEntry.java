package org.crosscut.bank.node;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.Stamp;
import org.crosscut.protocol.control.BankEvent;
import org.crosscut.site.node.RoundState;

/**
 * A round's entry in a bank's log. It carries the leader's clocks and window, so that every voter
 * expires the same transfers at a cut.
 *
 * <pre>
 * Entry = (65:u8 Stamp | 64:u8 dateMillis:varint) windowDays:varint event:bytes
 * </pre>
 *
 * <p>The first byte is the version; those below 64 begin the ledger's entries.
 */
record RoundEntry(Stamp stamp, int windowDays, BankEvent event) {
  private static final int VERSION_1 = 64;
  private static final int VERSION_2 = 65;

  static boolean begins(byte[] entry) {
    return entry[0] == VERSION_1 || entry[0] == VERSION_2;
  }

  byte[] encode() {
    return stamp
        .write(new ByteWriter().writeByte(VERSION_2))
        .writeVarInt(windowDays)
        .writeBytes(RoundState.encode(event))
        .toArray();
  }

  static RoundEntry decode(byte[] entry) {
    ByteReader in = new ByteReader(entry, 1, entry.length);
    Stamp stamp = entry[0] == VERSION_1 ? Stamp.dateOnly(in.readVarLong()) : Stamp.read(in);
    return new RoundEntry(
        stamp, in.readVarInt(), RoundState.decode(in.readBytes(), BankEvent.class));
  }
}
