package org.crosscut.ledger;

import java.util.HexFormat;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * How far a ledger's history had got. A ledger that is restored from an older copy does not
 * {@linkplain Ledger#holds hold} it, however many rows it takes afterwards.
 *
 * <pre>
 * Watermark = rows:u64 position:u64 keyDigest:u8{12}    of fixed length, which so tells nothing
 * </pre>
 *
 * @param rows all that were ever saved, owned or mirrored
 * @param position of the newest batch that had any; 0 if an earlier release saved it
 * @param keyDigest that batch's, in hexadecimal
 */
public record Watermark(long rows, long position, String keyDigest) {
  static Watermark ofRowsAlone(long rows) {
    return new Watermark(rows, 0, "00".repeat(Batch.KEY_DIGEST_BYTES));
  }

  public static Watermark read(ByteReader in) {
    return new Watermark(
        in.readLong(), in.readLong(), HexFormat.of().formatHex(in.readRaw(Batch.KEY_DIGEST_BYTES)));
  }

  public ByteWriter write(ByteWriter out) {
    return out.writeLong(rows).writeLong(position).writeRaw(key(), 0, Batch.KEY_DIGEST_BYTES);
  }

  byte[] key() {
    return HexFormat.of().parseHex(keyDigest);
  }

  Watermark after(Batch batch, long atPosition, Stamp stamp) {
    long more = (long) batch.ownedRows() + batch.mirroredRows();
    if (more == 0) {
      return this;
    }
    return stamp.isDateOnly()
        ? ofRowsAlone(rows + more)
        : new Watermark(rows + more, atPosition, HexFormat.of().formatHex(batch.keyDigest()));
  }
}
