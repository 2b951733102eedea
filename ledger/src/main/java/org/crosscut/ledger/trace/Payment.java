package org.crosscut.ledger.trace;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.List;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * A payment that stands, less what has been reversed of it. Rows with no time of day are one
 * payment for each pair of accounts and day.
 *
 * <pre>
 * Payment = key:u64 payer:Party payee:Party amount:string day:zigzag second:zigzag
 * Party   = bank:zigzag account:string tag:u32
 * </pre>
 *
 * @param key tells it from the bank's others. It is the same at every voter, and stays when the
 *     amount changes by a reversal or by more rows of the day. The other bank has another.
 * @param amount positive
 * @param day since 1970, or {@link #NO_DAY}
 * @param second of the day, or {@link #NO_TIME}
 */
public record Payment(long key, Party payer, Party payee, BigDecimal amount, int day, int second) {
  /** Of undated rows, and of days so old that they have been folded into one sum. */
  public static final int NO_DAY = Integer.MIN_VALUE;

  public static final int NO_TIME = -1;
  public static final int DAY_SECONDS = 86_400;

  /** The years 1901 and 2200, between which all booking days lie. */
  private static final long FIRST_SECOND = -2_177_452_800L;

  private static final long LAST_SECOND = 7_258_118_400L;

  public static final Comparator<Payment> OLDEST_FIRST =
      Comparator.comparingLong(Payment::earliest).thenComparingLong(Payment::key);

  /** The whole key of a day's sum, and the beginning of a timed row's. */
  public static long keyOf(Party payer, Party payee, int day, int second) {
    long pair = Hashing.mix(Hashing.mix(payer.bank(), payer.tag()), payee.bank(), payee.tag());
    return Hashing.mix(pair, day, second);
  }

  /** This one and its pair's others of the day, as a bank that keeps no times has them. */
  public Payment withItsDay(List<Payment> all) {
    BigDecimal sum =
        all.stream()
            .filter(one -> one.key != key && one.day == day && hasEndsOf(one))
            .map(Payment::amount)
            .reduce(amount, BigDecimal::add);
    return new Payment(keyOf(payer, payee, day, NO_TIME), payer, payee, sum, day, NO_TIME);
  }

  /** It goes by the tags, since the ids at a bank that has left are erased. */
  public boolean hasEndsOf(Payment other) {
    return keyOf(payer, payee, 0, 0) == keyOf(other.payer, other.payee, 0, 0);
  }

  public boolean hasAmountOf(Payment other) {
    return amount.compareTo(other.amount) == 0;
  }

  public boolean hasDay() {
    return day != NO_DAY;
  }

  public boolean hasTime() {
    return second != NO_TIME;
  }

  /** When it may first have been booked, in seconds since 1970. */
  public long earliest() {
    return hasDay() ? (long) day * DAY_SECONDS + Math.max(0, second) : FIRST_SECOND;
  }

  public long latest() {
    return hasTime() ? earliest() : hasDay() ? earliest() + DAY_SECONDS - 1 : LAST_SECOND;
  }

  /** An instant or a date as ISO 8601 writes it, or "". */
  public String bookedAt() {
    if (hasTime()) return Instant.ofEpochSecond(earliest()).toString();
    return hasDay() ? LocalDate.ofEpochDay(day).toString() : "";
  }

  public ByteWriter write(ByteWriter out) {
    write(payee, write(payer, out.writeLong(key))).writeString(amount.toPlainString());
    return out.writeSignedVarLong(day).writeSignedVarLong(second);
  }

  public static Payment read(ByteReader in) {
    return new Payment(
        in.readLong(),
        readParty(in),
        readParty(in),
        new BigDecimal(in.readString()),
        (int) in.readSignedVarLong(),
        (int) in.readSignedVarLong());
  }

  private static ByteWriter write(Party party, ByteWriter out) {
    return out.writeSignedVarLong(party.bank()).writeString(party.account()).writeInt(party.tag());
  }

  private static Party readParty(ByteReader in) {
    return new Party((int) in.readSignedVarLong(), in.readString(), in.readInt());
  }
}
