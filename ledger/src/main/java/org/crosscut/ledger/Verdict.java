package org.crosscut.ledger;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * What was first saved under an idempotency key. It is both the key table's record and the state
 * machine's reply: the batch that asked is saved if and only if its body's digest is this one.
 *
 * <pre>
 * Verdict = bodyDigest:u64 position:varint owned:varint mirrored:varint replayed:u8
 * Reply   = "":string Verdict | objection:string
 * </pre>
 *
 * @param objection why the batch was refused and its key is still unused, or ""
 */
record Verdict(long bodyDigest, Receipt receipt, String objection) {
  Verdict(long bodyDigest, Receipt receipt) {
    this(bodyDigest, receipt, "");
  }

  static Verdict refusal(String objection) {
    return new Verdict(0, new Receipt(0, 0, 0, false), objection);
  }

  static Verdict readReply(ByteReader in) {
    String objection = in.readString();
    return objection.isEmpty() ? read(in) : refusal(objection);
  }

  void writeReply(ByteWriter out) {
    out.writeString(objection);
    if (objection.isEmpty()) {
      write(out);
    }
  }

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
