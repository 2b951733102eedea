package org.crosscut.ledger.marks;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.ByteWriter;

/**
 * Digests of a row with its reference, date and time, each without one field that may be corrected:
 * the amount, the payer or the payee. Two rows that share one are likely one transfer. They also
 * leave out the date if the reference is an id that no other transfer ever has.
 */
public final class ReferenceKey {
  /** That of a row with no reference, or with no date for it. */
  public static final long NONE = 0;

  /** How many a row has. */
  public static final int FIELDS = 3;

  /** The place of the one without the amount. */
  public static final int AMOUNT = 0;

  private final RowDigest digest = new RowDigest();
  private final Marker marker;
  private final int reference;
  private final boolean needsDate;

  /** It belongs to the marker's thread. */
  public ReferenceKey(Marker marker) {
    this.marker = marker;
    List<Clue> clues = marker.clues();
    int best =
        Stream.<Predicate<Clue>>of(
                Clue::isLastingId,
                Clue::namesOneTransfer,
                clue -> clue.kind() == Clue.Kind.REFERENCE)
            .flatMapToInt(
                wanted -> IntStream.range(0, clues.size()).filter(at -> wanted.test(clues.get(at))))
            .findFirst()
            .orElse(-1);
    needsDate = best >= 0 && !clues.get(best).isLastingId();
    boolean dated = best >= 0 && clues.getFirst().kind() == Clue.Kind.DATE;
    reference = needsDate && !dated ? -1 : best;
  }

  /** Of rows with no further columns. */
  public static ReferenceKey none() {
    return new ReferenceKey(new Marker(List.of(), List.of(), false));
  }

  /** Whether rows with these clues have any. */
  public boolean exists() {
    return reference >= 0;
  }

  /** Which of a row's marks is that of its reference, if one {@link #exists}. */
  public int referenceOf(int[] marks) {
    return marks[reference];
  }

  /** {@code marks} are those of its further {@code values}. */
  public long[] of(Ends ends, String amount, String[] values, int[] marks) {
    if (!exists() || marks[reference] == 0 || (needsDate && marks[0] == 0)) {
      return new long[FIELDS];
    }
    // Among the payments of a busy pair, the four bytes of a mark would meet by chance.
    long code = marker.digestOfCode(reference, values);
    int date = needsDate ? marks[0] : 0;
    return new long[] {
      key(digest.ofEnds(ends), code, date),
      key(digest.of(new Ends("", ends.payee()), amount), code, date),
      key(digest.of(new Ends(ends.payer(), ""), amount), code, date)
    };
  }

  /** Writes those of a row's that it has. */
  public static void write(long[] keys, ByteWriter out) {
    for (long key : keys) {
      if (key != NONE) {
        out.writeLong(key);
      }
    }
  }

  private static long key(long fields, long code, int date) {
    return Hashing.mix(Hashing.mix(fields, code), date);
  }
}
