package org.crosscut.bank.standing;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.crosscut.ledger.store.Decimal;

/**
 * An exact sum and its count of payments less reversals, in one word. From the top, that has the
 * units in 45 bits, the scale in 7 and the count in 12. A <em>wide</em> sum, which does not fit, is
 * kept here, and its word has its number. Any threads may use one at once.
 */
final class SumWords {
  private static final int COUNT_BITS = 12;
  private static final int SCALE_BITS = 7;
  private static final int UNITS_SHIFT = COUNT_BITS + SCALE_BITS;
  private static final int WIDE = (1 << SCALE_BITS) - 1;

  private record Wide(BigDecimal sum, long count) {}

  private final List<Wide> wide = new ArrayList<>();

  long pack(Decimal sum, long count) {
    long word =
        sum.units() << UNITS_SHIFT
            | (long) (sum.scale() - Decimal.MIN_SCALE) << COUNT_BITS
            | count & (1 << COUNT_BITS) - 1;
    boolean fits =
        units(word) == sum.units()
            && count(word) == count
            && Integer.compareUnsigned(sum.scale() - Decimal.MIN_SCALE, WIDE) < 0;
    return fits && !sum.isWide() ? word : keep(new Wide(sum.toBigDecimal(), count));
  }

  private synchronized long keep(Wide sum) {
    wide.add(sum);
    return wide.size() - 1L << UNITS_SHIFT | WIDE << COUNT_BITS;
  }

  private synchronized Wide kept(long word) {
    return wide.get((int) units(word));
  }

  /** Returns the count. */
  long unpack(long word, Decimal into) {
    if (isWide(word)) {
      Wide found = kept(word);
      into.set(found.sum);
      return found.count;
    }
    into.set(units(word), scale(word));
    return count(word);
  }

  static boolean isWide(long word) {
    return (word >>> COUNT_BITS & WIDE) == WIDE;
  }

  // Of a word that is not wide.

  static long units(long word) {
    return word >> UNITS_SHIFT;
  }

  static int scale(long word) {
    return ((int) word >>> COUNT_BITS & WIDE) + Decimal.MIN_SCALE;
  }

  static long count(long word) {
    return word << -COUNT_BITS >> -COUNT_BITS;
  }
}
