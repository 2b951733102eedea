package org.crosscut.ledger.rows;

import java.math.BigInteger;
import java.time.LocalDateTime;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The place of a change among those of its row: 128 bits with no sign, since SQL Server's have 80.
 * A time and a number are in no order, except that 0 comes before all.
 */
public record Sequence(boolean isTime, long high, long low) implements Comparable<Sequence> {
  private static final int BITS = 128;
  private static final int DIGITS_OF_A_LONG = 18;

  /** As {@link #toString} writes a time. */
  private static final Pattern MICROS = Pattern.compile("t(\\d{1,18})");

  /** SQL Server's, as it writes them and as Debezium does. */
  private static final Pattern HEX =
      Pattern.compile("0[xX](\\p{XDigit}{1,32})|(\\p{XDigit}{8}:\\p{XDigit}{8}:\\p{XDigit}{4})");

  private static final Pattern OF_POSTGRES =
      Pattern.compile("(\\p{XDigit}{1,8})/(\\p{XDigit}{1,8})");

  public static Sequence of(long number) {
    return new Sequence(false, 0, number);
  }

  /** Null if the text is no sequence. {@code isHex} says that even its digits alone are so. */
  static @Nullable Sequence read(String text, boolean isHex, Times times) {
    if (text.length() <= 39
        && text.chars().allMatch(each -> Character.digit(each, isHex ? 16 : 10) >= 0)) {
      return isHex || text.length() > DIGITS_OF_A_LONG
          ? of(new BigInteger(text, isHex ? 16 : 10))
          : of(Long.parseLong(text));
    }
    Matcher parts = HEX.matcher(text);
    if (parts.matches()) {
      return of(new BigInteger(parts.group(parts.group(1) == null ? 2 : 1).replace(":", ""), 16));
    }
    if (parts.usePattern(OF_POSTGRES).matches()) {
      return of(Long.parseLong(parts.group(1), 16) << 32 | Long.parseLong(parts.group(2), 16));
    }
    if (parts.usePattern(MICROS).matches())
      return new Sequence(true, 0, Long.parseLong(parts.group(1)));
    LocalDateTime time = times.read(text);
    return time == null ? null : new Sequence(true, 0, Times.micros(time));
  }

  private static @Nullable Sequence of(BigInteger number) {
    return number.bitLength() > BITS
        ? null
        : new Sequence(false, number.shiftRight(Long.SIZE).longValue(), number.longValue());
  }

  public boolean isZero() {
    return (high | low) == 0;
  }

  public boolean isComparableTo(Sequence other) {
    return isTime == other.isTime || isZero() || other.isZero();
  }

  @Override
  public int compareTo(Sequence other) {
    return high == other.high
        ? Long.compareUnsigned(low, other.low)
        : Long.compareUnsigned(high, other.high);
  }

  /** As {@link #read} takes it. */
  @Override
  public String toString() {
    if (isTime) return "t" + low;
    return high == 0 ? Long.toUnsignedString(low) : "0x%x%016x".formatted(high, low);
  }
}
