package org.crosscut.ledger;

import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a batch would do if it were sent now: the reply to a dry run.
 *
 * @param receipt with 0 for a position
 * @param days those of a file with no ids; otherwise none
 * @param unmatched if asked for, the lines of new reversals whose pair has no payment at the bank
 * @param moved the corrections that take a payment away from a member; release 0.5 gives no list
 * @param known only for a file's batch. Release 0.5 does not say.
 * @param replaced how many saved payments its rows would take the place of. Nor does it say that.
 */
public record Preview(
    Receipt receipt,
    List<DayCount> days,
    List<Long> unmatched,
    @Nullable List<Moved> moved,
    @Nullable Known known,
    int replaced) {
  /** A row's line, and the bank that may have a mirror of what it replaces. */
  public record Moved(long line, String bank) {}

  /**
   * Which rows the receipt counts so: a bit for each, from the lowest of the first byte, in Base64.
   */
  public record Known(String added, String repeated, String corrected) {
    static Known of(BitSet added, BitSet repeated, BitSet corrected) {
      return new Known(text(added), text(repeated), text(corrected));
    }

    private static String text(BitSet rows) {
      return Base64.getEncoder().encodeToString(rows.toByteArray());
    }

    public static BitSet rows(String text) {
      return BitSet.valueOf(Base64.getDecoder().decode(text));
    }
  }
}
