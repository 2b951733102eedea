package org.crosscut.ledger.store;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.stream.LongStream;
import org.crosscut.base.Hoist;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A reusable register for one exact number, units x 10^-scale. It allocates nothing while the units
 * fit a long, and carries on in a {@link BigDecimal} when they do not.
 *
 * <pre>
 * Decimal = head:u8 (units:zigzag | units:bytes)    bytes are two's complement, big-endian
 * head    = bits 0-5 scale + 29, bit 6 set if the units are bytes, bit 7 a flag of the caller's
 * </pre>
 */
public final class Decimal {
  public static final int MIN_SCALE = -29;
  public static final int MAX_SCALE = 34;

  private static final int SCALE_BITS = 0x3f;
  static final int WIDE_BIT = 0x40;
  static final int FLAG_BIT = 0x80;
  private static final long[] TENS = LongStream.iterate(1, ten -> ten * 10).limit(19).toArray();
  private static final double[] TENS_AS_DOUBLES = LongStream.of(TENS).asDoubleStream().toArray();

  private long units;
  private int scale;
  private @Nullable BigDecimal wide;

  public Decimal set(long newUnits, int newScale) {
    units = newUnits;
    scale = newScale;
    wide = null;
    return this;
  }

  public Decimal set(BigDecimal value) {
    if (value.scale() < MIN_SCALE || value.scale() > MAX_SCALE) {
      throw new IllegalArgumentException("scale out of range: " + value.scale());
    }
    BigInteger unscaled = value.unscaledValue();
    set(unscaled.longValue(), value.scale());
    if (unscaled.bitLength() >= Long.SIZE) {
      wide = value;
    }
    return this;
  }

  public void set(Decimal other) {
    units = other.units;
    scale = other.scale;
    wide = other.wide;
  }

  public Decimal setToNegativeOf(Decimal other) {
    return other.wide == null && other.units != Long.MIN_VALUE
        ? set(-other.units, other.scale)
        : set(other.toBigDecimal().negate());
  }

  /** Equal numbers then have equal bytes. */
  public Decimal setWithoutTrailingZeros(Decimal other) {
    if (other.wide != null) return set(other.wide.stripTrailingZeros());
    set(other.units, other.units == 0 ? 0 : other.scale);
    for (; units != 0 && units % 10 == 0; scale--) units /= 10;
    return this;
  }

  public void add(Decimal other) {
    long sum = units + other.units;
    boolean fits = ((units ^ sum) & (other.units ^ sum)) >= 0;
    if (fits && scale == other.scale && wide == null && other.wide == null) {
      units = sum;
    } else {
      addUnlike(other);
    }
  }

  private void addUnlike(Decimal other) {
    int common = Math.max(scale, other.scale);
    if (fitsHalfALongAt(common) && other.fitsHalfALongAt(common)) {
      set(units * TENS[common - scale] + other.units * TENS[common - other.scale], common);
    } else {
      set(toBigDecimal().add(other.toBigDecimal()));
    }
  }

  private boolean fitsHalfALongAt(int newScale) {
    return wide == null
        && newScale - scale < TENS.length
        && Math.abs((double) units * TENS[newScale - scale]) < 0x1p61;
  }

  public int signum() {
    return wide == null ? Long.signum(units) : wide.signum();
  }

  public BigDecimal toBigDecimal() {
    return wide == null ? BigDecimal.valueOf(units, scale) : wide;
  }

  /** The nearest double. Voters may hold one sum at different scales, and must agree on this. */
  public double doubleValue() {
    return wide == null ? doubleValue(units, scale) : wide.doubleValue();
  }

  /** As {@link #doubleValue()}. */
  public static double doubleValue(long units, int scale) {
    boolean exactOperands = scale >= 0 && scale < TENS.length && beyondADouble(units) == 0;
    return exactOperands
        ? units / TENS_AS_DOUBLES[scale]
        : BigDecimal.valueOf(units, scale).doubleValue();
  }

  /** The same for many of one scale, in loops that the JIT vectorizes. */
  public static void doubleValues(int count, long[] units, int scale, double[] into) {
    Hoist.arrays(units, into);
    long inexact = 0;
    for (int i = 0; i < count; i++) inexact |= beyondADouble(units[i]);
    if (inexact != 0 || scale < 0 || scale >= TENS.length) {
      for (int i = 0; i < count; i++) into[i] = doubleValue(units[i], scale);
      return;
    }
    double divisor = TENS_AS_DOUBLES[scale];
    for (int i = 0; i < count; i++) into[i] = units[i] / divisor;
  }

  private static long beyondADouble(long units) {
    return units + (1L << 53) >>> 54;
  }

  static int scaleOf(int head) {
    return (head & SCALE_BITS) + MIN_SCALE;
  }

  public void write(ByteWriter out, boolean flag) {
    if (wide == null) {
      write(out, units, scale, flag);
    } else {
      out.writeByte(head(scale, flag) | WIDE_BIT).writeBytes(wide.unscaledValue().toByteArray());
    }
  }

  static void write(ByteWriter out, long units, int scale, boolean flag) {
    out.writeByte(head(scale, flag)).writeSignedVarLong(units);
  }

  private static int head(int scale, boolean flag) {
    return (scale - MIN_SCALE) | (flag ? FLAG_BIT : 0);
  }

  /** Takes the next number from {@code in} and returns its flag. */
  public boolean read(ByteReader in) {
    int head = in.readByte();
    int newScale = scaleOf(head);
    if ((head & WIDE_BIT) == 0) {
      set(in.readSignedVarLong(), newScale);
    } else {
      set(new BigDecimal(new BigInteger(in.readBytes()), newScale));
    }
    return (head & FLAG_BIT) != 0;
  }

  public static void writeValue(ByteWriter out, BigDecimal value) {
    new Decimal().set(value).write(out, false);
  }

  public static BigDecimal readValue(ByteReader in) {
    Decimal value = new Decimal();
    value.read(in);
    return value.toBigDecimal();
  }

  /** If so, its units do not fit a long. */
  public boolean isWide() {
    return wide != null;
  }

  public long units() {
    return units;
  }

  public int scale() {
    return scale;
  }
}
