package org.crosscut.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Base64;
import java.util.Optional;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.FormatException;
import org.crosscut.ledger.Load;
import org.crosscut.ledger.rows.Digests;

/**
 * A file that release 0.3 or 0.4 loaded, by the note that its {@code ingest} left at a bank.
 *
 * <pre>
 * 0.4 = "file3:" base64url(path:string loadId:u64 u64{2} rows:varint first:u64 last:u64
 *                          u8{9} count:varint u8{6 count} varint Date Date ...)
 * Date = (daysSince1980:u15 u17)        the first and last of the rows that it saved, or 0
 * 0.3 = ("file1:" | "file2:")
 *       base64url(path:string loadId:u64 u64 rows:varint u64{4} first:u64 last:u64 ...)
 * </pre>
 *
 * @param loadId the {@link #digest} of its {@code --load-id}, which is usually empty
 * @param first the {@link #rowDigest} of its first transfer
 * @param last and of its last
 * @param firstDay since 1970, of the rows that it saved at the bank; 0 if the note has no dates
 * @param lastDay likewise, or else the day on which it was loaded
 */
public record OldFile(
    String path, long loadId, long rows, long first, long last, int firstDay, int lastDay) {
  private static final int FIRST_DAY = (int) LocalDate.of(1980, 1, 1).toEpochDay();
  private static final int SECOND_BITS = 17;

  /** Empty for any other note. A feed may write one that only begins like these. */
  public static Optional<OldFile> of(Load load) {
    String note = load.note();
    if (!note.matches("file[123]:.*")) return Optional.empty();
    boolean of04 = note.startsWith("file3");
    try {
      ByteReader in = new ByteReader(Base64.getUrlDecoder().decode(note.split(":", 2)[1]));
      String path = in.readString();
      long loadId = in.readLong();
      in.skip(Long.BYTES * (of04 ? 2 : 1));
      long rows = in.readVarLong();
      in.skip(Long.BYTES * (of04 ? 0 : 4));
      long first = in.readLong();
      long last = in.readLong();
      int firstDay = 0;
      int lastDay = (int) Math.floorDiv(load.beganMillis(), OldWindow.DAY_MILLIS);
      if (of04) {
        in.skip(9);
        in.skip(6 * in.readVarInt());
        var _ = in.readVarLong();
        int firstDate = in.readInt();
        if (firstDate != 0) {
          firstDay = FIRST_DAY + (firstDate >>> SECOND_BITS);
          lastDay = FIRST_DAY + (in.readInt() >>> SECOND_BITS);
        }
      }
      return Optional.of(new OldFile(path, loadId, rows, first, last, firstDay, lastDay));
    } catch (FormatException | IllegalArgumentException | IndexOutOfBoundsException _) {
      return Optional.empty();
    }
  }

  /** Whether its days are those of its rows, and not only a limit. */
  public boolean isDated() {
    return firstDay > 0;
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
