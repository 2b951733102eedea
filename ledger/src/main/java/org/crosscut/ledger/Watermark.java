package org.crosscut.ledger;

import java.util.Arrays;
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
 * @param rows all that were ever saved or corrected, so it never falls
 * @param position of the newest batch that had any; 0 if an earlier release saved it
 * @param keyDigest that batch's, in hexadecimal
 */
public record Watermark(long rows, long position, String keyDigest) {
  public static Watermark ofRowsAlone(long rows) {
    return new Watermark(rows, 0, "00".repeat(Batch.KEY_DIGEST_BYTES));
  }

  /** For the batch that this Idempotency-Key saved. */
  public static Watermark of(long rows, long position, String key) {
    return new Watermark(rows, position, HexFormat.of().formatHex(RowNames.ofKey(key)));
  }

  public static Watermark read(ByteReader in) {
    return new Watermark(
        in.readLong(), in.readLong(), HexFormat.of().formatHex(in.readRaw(Batch.KEY_DIGEST_BYTES)));
  }

  public ByteWriter write(ByteWriter out) {
    return out.writeLong(rows).writeLong(position).writeRaw(key(), 0, Batch.KEY_DIGEST_BYTES);
  }

  /** Whether the newest batch had this Idempotency-Key. */
  public boolean endsWith(String key) {
    return Arrays.equals(key(), RowNames.ofKey(key));
  }

  byte[] key() {
    return HexFormat.of().parseHex(keyDigest);
  }

  Watermark after(byte[] key, Receipt receipt) {
    return receipt.changes() == 0
        ? this
        : new Watermark(
            rows + receipt.changes(), receipt.position(), HexFormat.of().formatHex(key));
  }
}
