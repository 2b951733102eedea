package org.crosscut.bank.traces;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.bank.align.Greeting;
import org.crosscut.bank.align.KeyedHash;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.trace.Party;
import org.crosscut.ledger.trace.Payment;
import org.crosscut.protocol.traces.Notice;
import org.jspecify.annotations.Nullable;

/**
 * Names a payment to the other bank that has it, with no id of the row, amount or time.
 *
 * <pre>
 * checks = twins:u3 payer:u24 day:u8 second:u8 amount:u8
 * </pre>
 *
 * <p>The twins are the pair's equal payments earlier that day. Each other is that many bits of a
 * hash, under the trace's id, of the payer's tag and the field. They pick one of a pair's few
 * payments, and are too short to give a value away: one amount in 256 fits.
 */
final class Notices {
  private static final int TWINS = 48;
  private static final int PAYER = 24;
  private static final int DAY = 16;
  private static final int SECOND = 8;
  private static final int AMOUNT = 0;

  /** The payee's bank may book a payment after a weekend. */
  private static final int MOST_DAYS_LATER = 3;

  /** Near midnight, a clock that is so much behind gives the day before. */
  private static final int MOST_SECONDS_BEHIND = 300;

  private static final int MOST_TWINS = 7;

  private enum Fit {
    EXACT,
    OTHER_CLOCK,
    SAME_DAY,
    OTHER_DAY,
    OTHER_AMOUNT,
    UNDATED
  }

  private final byte[] secret;

  Notices(byte[] secret) {
    this.secret = secret;
  }

  /** The same for the same key, also after a restore, and random to anybody without the secret. */
  String traceId(String key) {
    return HexFormat.of().formatHex(keyed("trace/" + key), 0, Notice.TRACE_BYTES);
  }

  /** The same for an alert that is raised again after a restore. */
  String alertId(String trace, Payment payment) {
    return HexFormat.of().formatHex(keyed("alert/" + nameOf(trace, payment)), 0, Long.BYTES);
  }

  private byte[] keyed(String purpose) {
    return Greeting.keyFor(purpose, secret, 0);
  }

  private static String nameOf(String trace, Payment payment) {
    return trace + "/" + payment.key();
  }

  /**
   * With a notice, if the payment leads from this bank to another member.
   *
   * @param out the payer's payments
   */
  Stop.Step step(int ownBank, String trace, int hop, Payment payment, List<Payment> out) {
    Party payee = payment.payee();
    if (payee.bank() == ownBank || payee.bank() == Party.NO_MEMBER || payee.account().isEmpty()) {
      return new Stop.Step(hop, payment, null);
    }
    Hashes hashes = new Hashes(trace);
    int tag = payment.payer().tag();
    long checks =
        twinsOf(payment, out) << TWINS
            | hashes.ofPayer(tag) << PAYER
            | hashes.of(tag, DAY, payment.day()) << DAY
            | hashes.of(tag, SECOND, payment.second()) << SECOND
            | hashes.of(tag, AMOUNT, amountOf(payment)) << AMOUNT;
    int id = new ByteReader(keyed("notice/" + nameOf(trace, payment))).readInt();
    return new Stop.Step(hop, payment, new Notice(trace, id, hop, checks, payee.account()));
  }

  /** Accepts the tag of the notice's payer, and one in 16 million others. */
  static IntPredicate payerOf(Notice notice) {
    Hashes hashes = new Hashes(notice.trace());
    return tag -> hashes.ofPayer(tag) == (notice.checks() >>> PAYER & 0xffffff);
  }

  /**
   * Of that payer's mirrors, the one that fits best; among equals, the newest.
   *
   * @param taken the keys of those that the trace has had. Only a sum of the day may fit again.
   */
  static Optional<Payment> match(Notice notice, List<Payment> mirrors, Set<Long> taken) {
    record Fitting(Payment mirror, Fit fit) {}
    Hashes hashes = new Hashes(notice.trace());
    List<Fitting> fitting = new ArrayList<>();
    for (Payment one : mirrors) {
      Fit fit = fit(notice, hashes, one, mirrors);
      if (fit == null) continue;
      boolean isShared = !one.hasTime() && fit.compareTo(Fit.SAME_DAY) <= 0;
      if (isShared || !taken.contains(one.key())) fitting.add(new Fitting(one, fit));
    }
    // Any of the day's rows may be the one that a sum was followed for, and may be yet to come.
    return fitting.stream()
        .min(
            Comparator.comparing(Fitting::fit)
                .thenComparing(Fitting::mirror, Payment.OLDEST_FIRST.reversed()))
        .map(best -> best.fit == Fit.SAME_DAY ? best.mirror.withItsDay(mirrors) : best.mirror);
  }

  private static long twinsOf(Payment payment, List<Payment> all) {
    return all.stream()
        .filter(one -> one.day() == payment.day() && one.hasTime())
        .filter(one -> one.second() < payment.second())
        .filter(one -> one.hasAmountOf(payment) && one.hasEndsOf(payment))
        .limit(MOST_TWINS)
        .count();
  }

  /** The two banks may have other clocks, or one of them only the sums of days. */
  private static @Nullable Fit fit(
      Notice notice, Hashes hashes, Payment mirror, List<Payment> mirrors) {
    BiPredicate<Integer, Object> has =
        (field, value) ->
            hashes.of(mirror.payer().tag(), field, value) == (notice.checks() >>> field & 0xff);
    boolean sentSum = has.test(SECOND, Payment.NO_TIME);
    boolean sameAmount = has.test(AMOUNT, amountOf(mirror));
    if (has.test(DAY, mirror.day())) {
      boolean sameSecond = has.test(SECOND, mirror.second());
      if (sameAmount && sameSecond) return Fit.EXACT;
      if (sameAmount && twinsOf(mirror, mirrors) == notice.checks() >>> TWINS) {
        return Fit.OTHER_CLOCK;
      }
      if (sentSum || !mirror.hasTime()) return Fit.SAME_DAY;
      return sameSecond ? Fit.OTHER_AMOUNT : null;
    }
    // An undated sum may be the pair's old history, which must not stand in for a late mirror.
    if (!sameAmount) return null;
    if (!mirror.hasDay() || (sentSum && has.test(DAY, Payment.NO_DAY))) return Fit.UNDATED;
    // A date may be local, and so a day before the time. Otherwise that is yesterday's payment.
    boolean isNearMidnight = mirror.second() >= Payment.DAY_SECONDS - MOST_SECONDS_BEHIND;
    int leastDaysLater = sentSum == mirror.hasTime() || isNearMidnight ? -1 : 1;
    return IntStream.rangeClosed(leastDaysLater, MOST_DAYS_LATER)
            .anyMatch(later -> has.test(DAY, mirror.day() - later))
        ? Fit.OTHER_DAY
        : null;
  }

  private static String amountOf(Payment payment) {
    return payment.amount().stripTrailingZeros().toPlainString();
  }

  private static final class Hashes {
    private final KeyedHash keyed;

    Hashes(String trace) {
      keyed = new KeyedHash(Arrays.copyOf(HexFormat.of().parseHex(trace), 2 * Long.BYTES));
    }

    long ofPayer(int tag) {
      return hash(tag, PAYER, "") & 0xffffff;
    }

    long of(int tag, int field, Object value) {
      return hash(tag, field, value.toString()) & 0xff;
    }

    private long hash(int tag, int field, String value) {
      byte[] text = new ByteWriter(32).writeInt(tag).writeByte(field).writeString(value).toArray();
      long[] hash = new long[1];
      keyed.hash(text, 0, text.length, hash, new int[1], 0);
      return hash[0];
    }
  }
}
