package org.crosscut.ledger;

import java.math.BigDecimal;
import java.util.List;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.Decimal;

/**
 * A checked batch, with all the work done that does not need the ledger's state. The {@link Entry}
 * that holds it gives it its version and checksum.
 *
 * <pre>
 * Batch   = keyDigest:u8{12} bodyDigest:u64 totals:List rows:bytes origin:bytes marks:bytes
 * rows    = (payer:Account payee:Account amount:Decimal)*
 * Account = length:u8 bank:u8 name:u8{length - 1}    a mirror's payer has a tag for a name
 * </pre>
 *
 * <p>Both digests are from SHA-256. A batch in an entry of version 1 has no origin, and reads as if
 * it were empty. One before version 3 likewise has no {@link Marks}, and no tags of {@link
 * Mirrors}.
 *
 * <p>A row is never longer than its line of CSV. Self-transfers and zero amounts are counted in the
 * totals and have no row.
 *
 * @param version of its entry
 */
record Batch(
    byte[] keyDigest,
    long bodyDigest,
    List<PeerTotals> totals,
    byte[] rows,
    byte[] origin,
    byte[] marks,
    int version) {
  static final int KEY_DIGEST_BYTES = 12;

  Batch(byte[] keyDigest, long bodyDigest, List<PeerTotals> totals, byte[] rows, byte[] origin) {
    this(keyDigest, bodyDigest, totals, rows, origin, new byte[0], Entry.VERSION);
  }

  Batch withMarks(byte[] encoded) {
    return new Batch(keyDigest, bodyDigest, totals, rows, origin, encoded, version);
  }

  static Batch read(ByteReader in, int entryVersion) {
    return new Batch(
        in.readRaw(KEY_DIGEST_BYTES),
        in.readLong(),
        PeerTotals.read(in),
        in.readBytes(),
        entryVersion == 1 ? new byte[0] : in.readBytes(),
        entryVersion < 3 ? new byte[0] : in.readBytes(),
        entryVersion);
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter(rows.length + marks.length + 1024);
    out.writeRaw(keyDigest, 0, KEY_DIGEST_BYTES).writeLong(bodyDigest);
    PeerTotals.write(totals, out);
    return out.writeBytes(rows).writeBytes(origin).writeBytes(marks).toArray();
  }

  static void writeAccount(ByteWriter rows, int bank, byte[] text, int nameStart, int nameLength) {
    rows.writeByte(nameLength + 1)
        .writeByte(bank)
        .writeRaw(text, nameStart, nameStart + nameLength);
  }

  /** Whether saving it at that bank would store an account's id. */
  boolean addsTo(Accounts known, int self) {
    Decimal amount = new Decimal();
    for (ByteReader in = new ByteReader(rows); in.remaining() > 0; amount.read(in)) {
      for (boolean payer : new boolean[] {true, false}) {
        int length = in.readByte();
        int bank = in.readByte();
        byte[] name = in.readRaw(length - 1);
        if ((!payer || bank == self) && known.find(bank, name) < 0) return true;
      }
    }
    return false;
  }

  int ownedRows() {
    return (int) totals.stream().mapToLong(PeerTotals::ownedRows).sum();
  }

  int mirroredRows() {
    return (int) totals.stream().mapToLong(PeerTotals::mirroredRows).sum();
  }

  BigDecimal ownedAmount() {
    return totals.stream().map(PeerTotals::ownedAmount).reduce(BigDecimal.ZERO, BigDecimal::add);
  }
}
