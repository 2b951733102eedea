package org.crosscut.bank.node;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.protocol.control.BankEvent;
import org.crosscut.site.node.RoundState;

/**
 * A round's entry in a bank's log. It carries the leader's clock and window, so that every voter
 * expires the same transfers at a cut.
 *
 * <pre>
 * Entry = 64:u8 timeMillis:varint windowDays:varint event:bytes
 * </pre>
 *
 * <p>The first byte is the version; those below 64 begin the ledger's entries.
 */
record RoundEntry(long timeMillis, int windowDays, BankEvent event) {
  private static final int VERSION_1 = 64;

  static boolean begins(byte[] entry) {
    return entry[0] == VERSION_1;
  }

  byte[] encode() {
    return new ByteWriter()
        .writeByte(VERSION_1)
        .writeVarLong(timeMillis)
        .writeVarInt(windowDays)
        .writeBytes(RoundState.encode(event))
        .toArray();
  }

  static RoundEntry decode(byte[] entry) {
    ByteReader in = new ByteReader(entry, 1, entry.length);
    return new RoundEntry(
        in.readVarLong(), in.readVarInt(), RoundState.decode(in.readBytes(), BankEvent.class));
  }
}
