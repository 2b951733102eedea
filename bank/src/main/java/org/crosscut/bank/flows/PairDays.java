package org.crosscut.bank.flows;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.Bins;
import org.crosscut.ledger.DaySums;
import org.crosscut.ledger.store.Decimal;

/**
 * Finds the links of one pair at a time. Its days are taken in <em>spells</em> of three, so that a
 * payment in parts counts once. A spell in the window is a link if it is several times any earlier
 * one, so a few small payments ahead do not hide it. Both banks of a pair find the same links.
 */
final class PairDays {
  /** The window ends so many days after it begins. Days are counted from its first. */
  static final int WINDOW_DAYS = 28;

  /** Of those, up to the newest booking day. The others are for the first rows of later days. */
  private static final int DAYS_BACK = 21;

  private static final int SPELL_DAYS = 3;
  private static final double JUMP = 4;

  /** What rounding leaves of a payment that was reversed in parts. */
  private static final double DUST = 1e-9;

  private final int firstDay;
  private final int[] linkDays = new int[WINDOW_DAYS];
  private final int[] linkSizes = new int[WINDOW_DAYS];
  private double[] amounts = new double[1];
  private double before;
  private double total;

  PairDays(int newestDay) {
    firstDay = newestDay - DAYS_BACK + 1;
  }

  int firstDay() {
    return firstDay;
  }

  /** Reads the cursor's pair, and returns how many links it has. */
  int read(DaySums pair) {
    int days = pair.days();
    net(pair);
    int links = 0;
    double largest = 0;
    before = 0;
    total = 0;
    int at = 0;
    if (pair.day(0) == Bins.UNDATED) {
      before = amounts[0];
      total = before;
      // Its largest spell is lost. That was between its mean payment and its sum.
      largest = before / Math.sqrt((double) Math.max(1, pair.payments(at++)));
    }
    while (at < days) {
      int day = pair.day(at);
      double spell = 0;
      do {
        spell += amounts[at++];
      } while (at < days && pair.day(at) < day + SPELL_DAYS);
      if (day < firstDay) {
        before += spell;
      } else if (spell > JUMP * largest && day - firstDay < WINDOW_DAYS) {
        linkDays[links] = day - firstDay;
        linkSizes[links++] = Sizes.of(spell);
      }
      if (spell > largest) largest = spell;
      total += spell;
    }
    return links;
  }

  /** A reversal undoes the latest payments before it, and then the next. */
  private void net(DaySums pair) {
    if (amounts.length < pair.days()) amounts = new double[2 * pair.days()];
    double owed = 0;
    for (int at = 0; at < pair.days(); at++) {
      double amount = pair.amount(at).doubleValue();
      amounts[at] = amount < 0 ? 0 : amount;
      if (amount < 0) owed -= amount;
      for (int back = at; owed > 0 && back >= 0; back--) {
        double left = amounts[back] - owed;
        owed = Math.max(0, -left);
        amounts[back] = left > DUST * amounts[back] ? left : 0;
      }
    }
  }

  int day(int link) {
    return linkDays[link];
  }

  int size(int link) {
    return linkSizes[link];
  }

  /** What the pair paid before the window. */
  double before() {
    return before;
  }

  double total() {
    return total;
  }

  /** Writes the pair's exact sums from the window's first day on, for {@link #readPayments}. */
  void writePayments(DaySums pair, ByteWriter out) {
    for (int at = 0; at < pair.days(); at++) {
      if (pair.day(at) < firstDay) continue;
      out.writeVarInt(pair.day(at) - firstDay).writeSignedVarLong(pair.payments(at));
      pair.amount(at).write(out, at + 1 < pair.days());
    }
  }

  List<FlowCase.Payment> readPayments(ByteReader in) {
    List<FlowCase.Payment> payments = new ArrayList<>();
    Decimal amount = new Decimal();
    for (boolean more = true; more; ) {
      LocalDate day = LocalDate.ofEpochDay((long) firstDay + in.readVarInt());
      long transfers = in.readSignedVarLong();
      more = amount.read(in);
      payments.add(new FlowCase.Payment(day, amount.toBigDecimal(), transfers));
    }
    return payments;
  }
}
