package org.crosscut.bank.flows;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.crosscut.base.Hoist;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.Bins;
import org.crosscut.ledger.DaySums;
import org.crosscut.ledger.store.Decimal;

/**
 * Finds the links in batches of pairs. A pair's days are taken in <em>spells</em> of three, so that
 * a payment in parts counts once. A spell in the window is a link if it is several times any
 * earlier one, so a few small payments ahead do not hide it. Both banks of a pair find the same
 * links.
 */
final class PairDays {
  /** The window ends so many days after it begins. Days are counted from its first. */
  static final int WINDOW_DAYS = 28;

  /** Of those, up to the newest booking day. The others are for the first rows of later days. */
  private static final int DAYS_BACK = 21;

  static final int SPELL_DAYS = 3;
  private static final double JUMP = 4;

  /** A day with less than this share of its spell is a test payment, not an instalment. */
  private static final double TEST_SHARE = 0.05;

  /** What rounding leaves of a payment that was reversed in parts. */
  private static final double DUST = 1e-9;

  private final int firstDay;
  private double[] amounts = {};

  // By spell. Their amounts take the place of the sums'.
  private int[] spellPairs = {};
  private int[] spellDays = {};

  /** The spells that are links. */
  private int[] links = {};

  // By pair.
  private double[] befores = {};
  private double[] totals = {};

  PairDays(int newestDay) {
    firstDay = newestDay - DAYS_BACK + 1;
  }

  int firstDay() {
    return firstDay;
  }

  /** Reads a batch, and returns how many links it has. */
  int read(DaySums batch) {
    int sums = batch.firstSum(batch.pairs());
    if (amounts.length < sums) {
      amounts = new double[sums + sums / 2];
      spellPairs = new int[amounts.length];
      spellDays = new int[amounts.length];
      links = new int[amounts.length];
      befores = new double[amounts.length];
      totals = new double[amounts.length];
    }
    batch.copyAmounts(amounts);
    for (int sum = 0; sum < sums; sum++) {
      if (amounts[sum] < 0)
        net(batch.firstSum(batch.pairOf()[sum]), batch.firstSum(batch.pairOf()[sum] + 1));
    }
    return findLinks(batch, addSpells(batch, sums));
  }

  /** A reversal undoes the latest payments before it, and then the next. */
  private void net(int from, int to) {
    double owed = 0;
    for (int at = from; at < to; at++) {
      owed += Math.max(0, -amounts[at]);
      amounts[at] = Math.max(0, amounts[at]);
      for (int back = at; owed > 0 && back >= from; back--) {
        double left = amounts[back] - owed;
        owed = Math.max(0, -left);
        amounts[back] = left > DUST * amounts[back] ? left : 0;
      }
    }
  }

  /** Where a pair or a spell ends is a coin toss, so here and below that is arithmetic. */
  private int addSpells(DaySums batch, int sums) {
    int[] pairOf = batch.pairOf();
    double[] amount = amounts;
    Hoist.arrays(pairOf, amount);
    int spell = -1;
    int pair = -1;
    long start = 0;
    double sum = 0;
    for (int i = 0; i < sums; i++) {
      int day = batch.day(i);
      int isNew = isBelow(pair, pairOf[i]) | isBelow(start + SPELL_DAYS - 1, day);
      spell += isNew;
      pair = pairOf[i];
      start += (day - start) * isNew;
      sum = sum * (1 - isNew) + amount[i];
      amount[spell] = sum;
      spellPairs[spell] = pair;
      spellDays[spell] = (int) start;
    }
    return spell + 1;
  }

  private int findLinks(DaySums batch, int spells) {
    int found = 0;
    int pair = -1;
    double largest = 0;
    double before = 0;
    double total = 0;
    for (int spell = 0; spell < spells; spell++) {
      double goesOn = 1 - isBelow(pair, spellPairs[spell]);
      double amount = amounts[spell];
      int day = spellDays[spell];
      int isPast = isBelow(day, firstDay);
      pair = spellPairs[spell];
      before = before * goesOn + amount * isPast;
      total = total * goesOn + amount;
      befores[pair] = before;
      totals[pair] = total;
      largest *= goesOn;
      int isJump = isBelow(Double.doubleToRawLongBits(JUMP * largest - amount), 0);
      links[found] = spell;
      found += isJump & ~isPast & isBelow(day, (long) firstDay + WINDOW_DAYS);
      // The largest spell of an undated sum is lost. That was between its mean payment and itself.
      if (day == Bins.UNDATED)
        amount /= Math.sqrt((double) Math.max(1, batch.payments(batch.firstSum(pair))));
      largest = Math.max(largest, amount);
    }
    return found;
  }

  /** Of so many links, leaves those of at least a size, and returns how many they are. */
  int keepFrom(int leastSize, int found) {
    int[] spells = links;
    double[] amount = amounts;
    Hoist.arrays(spells, amount);
    int kept = 0;
    for (int link = 0; link < found; link++) {
      int spell = spells[link];
      spells[kept] = spell;
      kept += 1 - isBelow(Sizes.of(amount[spell]), leastSize);
    }
    return kept;
  }

  private static int isBelow(long one, long other) {
    return (int) (one - other >>> (Long.SIZE - 1));
  }

  int pair(int link) {
    return spellPairs[links[link]];
  }

  int day(int link) {
    return spellDays[links[link]] - firstDay;
  }

  Dealing.Bulk bulk(DaySums batch, int link) {
    int start = spellDays[links[link]];
    int first = start + SPELL_DAYS - 1;
    int last = start;
    for (int at = batch.firstSum(pair(link)); at < batch.firstSum(pair(link) + 1); at++) {
      int day = batch.day(at);
      if (day < start || day >= start + SPELL_DAYS) continue;
      if (batch.amount(at).doubleValue() < TEST_SHARE * amounts[links[link]]) continue;
      first = Math.min(first, day);
      last = day;
    }
    return new Dealing.Bulk(first, last);
  }

  int size(int link) {
    return Sizes.of(amounts[links[link]]);
  }

  double total(int pair) {
    return totals[pair];
  }

  /** Gives what each of so many pairs adds at its payer. */
  void copyHabits(int pairs, Habits habits, long[] into) {
    double[] before = befores;
    double[] total = totals;
    Hoist.arrays(before, total, into, habits);
    for (int pair = 0; pair < pairs; pair++) into[pair] = habits.of(before[pair], total[pair]);
  }

  /** Writes the pair's exact sums from the window's first day on, for {@link #readPayments}. */
  void writePayments(DaySums batch, int pair, ByteWriter out) {
    for (int at = batch.firstSum(pair), end = batch.firstSum(pair + 1); at < end; at++) {
      if (batch.day(at) < firstDay) continue;
      out.writeVarInt(batch.day(at) - firstDay).writeSignedVarLong(batch.payments(at));
      batch.amount(at).write(out, at + 1 < end);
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
