package org.crosscut.ledger;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.crosscut.base.Hashing;
import org.crosscut.ledger.TimedRows.End;
import org.crosscut.ledger.trace.Party;
import org.crosscut.ledger.trace.Payment;

/**
 * Takes reversals off the payments of their own pairs: off the latest earlier one of the same
 * amount if there is one, and else off the latest ones.
 */
final class Netting {
  /** A timed row, or what else its pair has on a day. The amount has no trailing zeros. */
  record Line(End end, int bin, int day, int second, int check, BigDecimal amount) {
    Line at(int otherSecond) {
      return new Line(end, bin, day, otherSecond, check, amount);
    }

    private boolean isReversal() {
      return amount.signum() < 0;
    }

    /** A reversal comes as late as it may have. */
    private long turn() {
      if (day == Payment.NO_DAY) return isReversal() ? Long.MAX_VALUE : Long.MIN_VALUE;
      int within = second == Payment.NO_TIME && isReversal() ? Payment.DAY_SECONDS : second;
      return 2 * (2L * Payment.DAY_SECONDS * day + within) + (isReversal() ? 1 : 0);
    }
  }

  /**
   * What is left of a line.
   *
   * @param copy how many equal lines precede it
   */
  record Standing(Line line, int copy, BigDecimal amount) {
    Payment between(Party payer, Party payee) {
      long key = Payment.keyOf(payer, payee, line.day, line.second);
      if (line.second != Payment.NO_TIME) {
        key = Hashing.mix(key, line.amount.toString().hashCode(), (long) copy << 8 | line.check);
      }
      BigDecimal plain = amount.stripTrailingZeros();
      return new Payment(
          key, payer, payee, plain.setScale(Math.max(0, plain.scale())), line.day, line.second);
    }
  }

  private static final Comparator<Line> IN_TURN =
      Comparator.comparingLong(Line::turn).thenComparing(Line::amount).thenComparing(Line::check);

  private Netting() {}

  static List<Standing> net(List<Line> lines) {
    List<Standing> all = new ArrayList<>();
    for (List<Line> pair : lines.stream().collect(Collectors.groupingBy(Line::end)).values()) {
      List<Standing> standing = new ArrayList<>();
      Map<Line, Integer> copies = new HashMap<>();
      for (Line line : pair.stream().sorted(IN_TURN).toList()) {
        if (line.isReversal()) {
          reverse(standing, line.amount.negate());
        } else {
          Line inAnyBin = new Line(line.end, 0, line.day, line.second, line.check, line.amount);
          standing.add(
              new Standing(line, copies.merge(inAnyBin, 1, Integer::sum) - 1, line.amount));
        }
      }
      all.addAll(standing);
    }
    return all;
  }

  private static void reverse(List<Standing> standing, BigDecimal amount) {
    for (int at = standing.size() - 1; at >= 0; at--) {
      if (standing.get(at).amount.compareTo(amount) == 0) {
        standing.remove(at);
        return;
      }
    }
    for (BigDecimal left = amount; left.signum() > 0 && !standing.isEmpty(); ) {
      Standing last = standing.removeLast();
      left = left.subtract(last.amount);
      if (left.signum() < 0) standing.add(new Standing(last.line, last.copy, left.negate()));
    }
  }
}
