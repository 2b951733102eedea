package org.crosscut.ledger;

import java.time.Duration;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The time by which a {@link Window} leaves transfers out. {@link Ages} misses only the time in
 * which no voter ran, so dates add only that, and only where nothing contradicts them: the hub's
 * must agree, and a jump that a running node has seen is taken off again.
 *
 * <pre>
 * Dates   = isSet:u8 [Reading]        that of the last published cut that had one
 * Reading = position:varint provenMillis:varint dateMillis:zigzag skewMillis:varint
 * </pre>
 */
final class Dates {
  /** Covers the time from a round's request to its cut. */
  private static final long AGREEMENT_MILLIS = Duration.ofMinutes(15).toMillis();

  /** More than {@link Ages} understates the time from a batch to the next night's cut. */
  private static final long UNPROVEN_MILLIS = Duration.ofHours(2).toMillis();

  /**
   * The checked date of a cut.
   *
   * @param provenMillis all proven time by then
   * @param skewMillis how much of the date is due to jumps
   */
  record Reading(long position, long provenMillis, long dateMillis, long skewMillis) {
    long millis() {
      return dateMillis - skewMillis;
    }

    static void write(@Nullable Reading reading, ByteWriter out) {
      out.writeBoolean(reading != null);
      if (reading != null) {
        out.writeVarLong(reading.position).writeVarLong(reading.provenMillis);
        out.writeSignedVarLong(reading.dateMillis).writeVarLong(reading.skewMillis);
      }
    }

    static @Nullable Reading read(ByteReader in) {
      return in.readBoolean()
          ? new Reading(
              in.readVarLong(), in.readVarLong(), in.readSignedVarLong(), in.readVarLong())
          : null;
    }
  }

  private final Ages ages;
  private @Nullable Reading last;

  Dates(Ages ages) {
    this.ages = ages;
  }

  /** A cut's reading, or null if the bank and the hub disagree. */
  @Nullable Reading check(long position, long dateMillis, Clocks clocks) {
    if (Math.abs(dateMillis - clocks.hubDateMillis()) > AGREEMENT_MILLIS) {
      return null;
    }
    long skew = clocks.jumpMillis();
    if (last != null) {
      // A jump that only makes up for time which has surely passed is a correction.
      skew = Math.min(last.skewMillis + skew, dateMillis - provenNow());
    }
    return new Reading(position, ages.totalMillis(), dateMillis, Math.max(0, skew));
  }

  /** The time at a cut that has no reading: the last one's, and what is proven since. */
  long provenNow() {
    return last == null
        ? Long.MIN_VALUE
        : last.millis() + ages.totalMillis() - ages.loggedBy(last.position);
  }

  /**
   * When a batch was logged that lies between the last reading and this one. Its own date holds
   * only if it fits them; otherwise it is as young as it can be.
   */
  long of(long position, long dateMillis, Reading next) {
    long latest = next.dateMillis - Math.max(0, next.provenMillis - ages.loggedBy(position));
    boolean fits = dateMillis <= latest && dateMillis >= latest - UNPROVEN_MILLIS;
    long millis = (fits ? dateMillis : latest) - next.skewMillis;
    return last == null ? millis : Math.max(millis, last.millis());
  }

  void published(Reading reading) {
    last = reading;
  }

  void write(ByteWriter out) {
    Reading.write(last, out);
  }

  void read(ByteReader in) {
    last = Reading.read(in);
  }
}
