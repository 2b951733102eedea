package org.crosscut.ledger;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * The state machine's reply to one record of an {@link Entry}.
 *
 * <pre>
 * Verdict = 0:u8 Saved | 1:u8 Saved | 2:u8 Refusal       1 says that it is replayed
 * Saved   = bodyDigest:u64 position:varint owned:varint mirrored:varint [Others]
 * Others  = repeated:varint corrected:varint skipped:varint outside:varint
 * </pre>
 *
 * <p>{@code Saved} is also what a key remembers, and leaves {@code Others} out if all are 0.
 */
sealed interface Verdict {
  /** What is saved under a key. The batch that asked is so if and only if it has this digest. */
  record Saved(long bodyDigest, Receipt receipt) implements Verdict {
    static Saved decode(ByteReader in, boolean replayed) {
      long bodyDigest = in.readLong();
      long position = in.readVarLong();
      int[] counts = new int[6];
      for (int at = 0; in.remaining() > 0; at++) {
        counts[at] = in.readVarInt();
      }
      return new Saved(
          bodyDigest,
          new Receipt(
              position, counts[0], counts[1], counts[2], counts[3], counts[4], counts[5],
              replayed));
    }

    byte[] encode() {
      ByteWriter out = new ByteWriter().writeLong(bodyDigest).writeVarLong(receipt.position());
      out.writeVarInt(receipt.owned()).writeVarInt(receipt.mirrored());
      if ((receipt.repeated() | receipt.corrected() | receipt.skipped() | receipt.outside()) != 0) {
        out.writeVarInt(receipt.repeated()).writeVarInt(receipt.corrected());
        out.writeVarInt(receipt.skipped()).writeVarInt(receipt.outside());
      }
      return out.toArray();
    }
  }

  /** Nothing was saved, and the key is still unused. */
  record Unsaved(Refusal refusal) implements Verdict {}

  /** For a record that is no batch. */
  static Verdict done(long position) {
    return new Saved(0, new Receipt(position, 0, 0, false));
  }

  static Verdict read(ByteReader in) {
    int kind = in.readByte();
    return kind == 2
        ? new Unsaved(Refusal.read(in))
        : Saved.decode(new ByteReader(in.readBytes()), kind == 1);
  }

  default void write(ByteWriter out) {
    switch (this) {
      case Saved saved -> out.writeBoolean(saved.receipt.replayed()).writeBytes(saved.encode());
      case Unsaved unsaved -> unsaved.refusal.write(out.writeByte(2));
    }
  }
}
