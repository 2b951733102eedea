package org.crosscut.ledger;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * What was first saved under an idempotency key. It is both the key table's record and the state
 * machine's reply: the batch that asked is saved if and only if its body's digest is this one.
 *
 * <pre>
 * Verdict = bodyDigest:u64 position:varint owned:varint mirrored:varint replayed:u8
 * </pre>
 */
record Verdict(long bodyDigest, Receipt receipt) {
  static Verdict read(ByteReader in) {
    return new Verdict(
        in.readLong(),
        new Receipt(in.readVarLong(), in.readVarInt(), in.readVarInt(), in.readBoolean()));
  }

  ByteWriter write(ByteWriter out) {
    return out.writeLong(bodyDigest)
        .writeVarLong(receipt.position())
        .writeVarInt(receipt.owned())
        .writeVarInt(receipt.mirrored())
        .writeBoolean(receipt.replayed());
  }

  /** What later batches with the same key are told. */
  Verdict replayed() {
    return new Verdict(
        bodyDigest, new Receipt(receipt.position(), receipt.owned(), receipt.mirrored(), true));
  }
}
