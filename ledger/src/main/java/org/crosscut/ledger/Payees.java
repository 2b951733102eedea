package org.crosscut.ledger;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * Who was paid in the rows between this bank and one other, as sums of the digests of their ids.
 * Two banks that agree on rows and amounts, but not on this, spell the same payees differently.
 * Rows that a release before 0.3 saved are left out, so the counts may be below the {@link
 * PeerTotals}.
 *
 * <pre>
 * Payees = ownedRows:varint owned:u64 mirroredRows:varint mirrored:u64
 * </pre>
 */
public record Payees(long ownedRows, long owned, long mirroredRows, long mirrored) {
  public static final Payees NONE = new Payees(0, 0, 0, 0);

  static Payees read(ByteReader in) {
    return new Payees(in.readVarLong(), in.readLong(), in.readVarLong(), in.readLong());
  }

  void write(ByteWriter out) {
    out.writeVarLong(ownedRows).writeLong(owned).writeVarLong(mirroredRows).writeLong(mirrored);
  }

  public Payees plus(Payees more) {
    return new Payees(
        ownedRows + more.ownedRows,
        owned + more.owned,
        mirroredRows + more.mirroredRows,
        mirrored + more.mirrored);
  }
}
