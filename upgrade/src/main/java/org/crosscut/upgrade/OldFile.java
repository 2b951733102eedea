package org.crosscut.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.Base64;
import java.util.Optional;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.FormatException;
import org.crosscut.ledger.rows.Digests;

/**
 * A file that release 0.3 or 0.4 loaded, by the note that its {@code ingest} left at a bank.
 *
 * <pre>
 * 0.4 = "file3:" base64url(path:string loadId:u64 u64{2} rows:varint first:u64 last:u64 ...)
 * 0.3 = ("file1:" | "file2:")
 *       base64url(path:string loadId:u64 u64 rows:varint u64{4} first:u64 last:u64 ...)
 * </pre>
 *
 * @param loadId the {@link #digest} of its {@code --load-id}, which is usually empty
 * @param first the {@link #rowDigest} of its first transfer
 * @param last and of its last
 */
public record OldFile(String path, long loadId, long rows, long first, long last) {
  /** Empty for any other note. A feed may write one that only begins like these. */
  public static Optional<OldFile> of(String note) {
    if (!note.matches("file[123]:.*")) return Optional.empty();
    boolean of04 = note.startsWith("file3");
    try {
      ByteReader in = new ByteReader(Base64.getUrlDecoder().decode(note.split(":", 2)[1]));
      String path = in.readString();
      long loadId = in.readLong();
      in.skip(Long.BYTES * (of04 ? 2 : 1));
      long rows = in.readVarLong();
      in.skip(Long.BYTES * (of04 ? 0 : 4));
      return Optional.of(new OldFile(path, loadId, rows, in.readLong(), in.readLong()));
    } catch (FormatException | IllegalArgumentException | IndexOutOfBoundsException _) {
      return Optional.empty();
    }
  }

  public static long digest(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return new Digests().of(bytes, 0, bytes.length);
  }

  /** {@code accounts} are the first four fields of a plain line. */
  public static long rowDigest(String accounts, String amount) {
    return digest(accounts + "," + new BigDecimal(amount).stripTrailingZeros().toPlainString());
  }
}
