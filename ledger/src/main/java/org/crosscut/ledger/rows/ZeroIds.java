package org.crosscut.ledger.rows;

import java.util.BitSet;
import org.crosscut.ledger.rows.Misread.Doubt;
import org.crosscut.ledger.rows.Profile.Skip;

/**
 * Watches one file's accounts for one such as 0000000000. Exports write it where there is no other
 * account, but it is also the first of accounts that are numbered from zero. So it is refused,
 * unless the file has others of its width from among the first thousand.
 */
public final class ZeroIds {
  /** No account number is shorter, but the vertices of a graph often are. */
  private static final int LEAST_DIGITS = 6;

  private static final int LAST_DIGITS = 3;

  private final Profile profile;

  // By width.
  private final BitSet numberedFromZero = new BitSet();
  private final long[] firstLines = new long[Ids.MAX_BYTES + 1];

  public ZeroIds(Profile profile) {
    this.profile = profile;
  }

  /** Whether the source has said to leave out a row with the account in this range of UTF-8. */
  public static boolean isSkipped(Profile profile, byte[] text, int from, int to) {
    return isZeros(text, from, to)
        && !profile.literalIds()
        && profile.skip().contains(Skip.PLACEHOLDERS);
  }

  private static boolean isZeros(byte[] text, int from, int to) {
    return to - from >= LEAST_DIGITS
        && text[from] == '0'
        && Ids.isAllBetween(text, from, to, '0', '0');
  }

  /** Takes in an account of at most {@link Ids#MAX_BYTES}, and says whether its row is kept. */
  public boolean keeps(byte[] text, int from, int to, long line) {
    int width = to - from;
    if (width < LEAST_DIGITS || text[from] != '0' || profile.literalIds()) return true;
    if (isSkipped(profile, text, from, to)) return false;
    if (isZeros(text, from, to)) {
      if (firstLines[width] == 0) firstLines[width] = line;
    } else if (Ids.isAllBetween(text, from, to - LAST_DIGITS, '0', '0')) {
      numberedFromZero.set(width);
    }
    return true;
  }

  /** After the last row. */
  public boolean isInDoubt() {
    return doubtfulWidth() > 0;
  }

  /** After the last row: refuses the file if it {@link #isInDoubt}. */
  public void finish() {
    int width = doubtfulWidth();
    if (width > 0) throw Ids.misread(Doubt.PLACEHOLDER, "0".repeat(width), firstLines[width]);
  }

  private int doubtfulWidth() {
    for (int width = LEAST_DIGITS; width < firstLines.length; width++) {
      if (firstLines[width] > 0 && !numberedFromZero.get(width)) return width;
    }
    return 0;
  }
}
