package org.crosscut.ledger.marks;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Hashing;

/**
 * A digest of a row without its amount: its accounts, its reference and, unless that is an id that
 * no other transfer ever has, its date and time. Two rows with the same are likely one transfer.
 */
public final class ReferenceKey {
  /** That of a row with no reference, or with no date for it. */
  public static final long NONE = 0;

  private final int reference;
  private final boolean needsDate;

  public ReferenceKey(List<Clue> clues) {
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
    reference = needsDate && clues.getFirst().kind() != Clue.Kind.DATE ? -1 : best;
  }

  /** Whether rows with these clues have one. */
  public boolean exists() {
    return reference >= 0;
  }

  /** {@code ends} is the {@link RowDigest#ofEnds} of the row. */
  public long of(long ends, int[] marks) {
    if (!exists() || marks[reference] == 0 || (needsDate && marks[0] == 0)) {
      return NONE;
    }
    return Hashing.mix(Hashing.mix(ends, marks[reference]), needsDate ? marks[0] : 0);
  }
}
