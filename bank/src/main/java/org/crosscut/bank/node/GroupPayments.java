package org.crosscut.bank.node;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;
import org.crosscut.base.Room;
import org.crosscut.ledger.RecentPayments;
import org.crosscut.ledger.trace.Party;
import org.crosscut.ledger.trace.Payment;
import org.crosscut.ledger.trace.Statement;
import org.crosscut.protocol.members.Membership;
import org.jspecify.annotations.Nullable;

/**
 * The payments of a group's own members, from the ledger as it is now. A bank is not told which
 * accounts of other banks are in the group, so this has all their dealings with those banks.
 *
 * @param omitted how many smaller ones are in the totals only
 * @param partial the accounts that have more payments than one statement lists
 */
record GroupPayments(List<Totals> totals, List<Line> payments, int omitted, List<String> partial) {
  private static final int MOST_LINES = 1000;

  record Totals(
      String account,
      BigDecimal paidHere,
      BigDecimal receivedHere,
      BigDecimal paidAbroad,
      BigDecimal receivedAbroad) {}

  /** A pair's sum of one day, or of its undated rows. */
  record Line(
      String fromBank,
      @Nullable String fromAccount,
      String toBank,
      @Nullable String toAccount,
      @Nullable LocalDate date,
      BigDecimal amount) {
    private boolean isInside() {
      return fromBank.equals(toBank);
    }
  }

  private record PairDay(Party payer, Party payee, int day) {}

  private static final Comparator<Line> LEAST_FIRST =
      Comparator.comparing(Line::isInside).thenComparing(Line::amount);

  private static final Comparator<Line> EARLIEST_FIRST =
      Comparator.comparing((Line line) -> line.date == null ? LocalDate.MIN : line.date)
          .thenComparing(LEAST_FIRST.reversed());

  static GroupPayments read(RecentPayments ledger, Membership banks, int bank, List<String> own) {
    Set<String> members = Set.copyOf(own);
    Predicate<Party> isHere = end -> end.bank() == bank && members.contains(end.account());
    Predicate<Party> isAbroad = end -> end.bank() != bank && end.bank() != Party.NO_MEMBER;
    PriorityQueue<Line> largest = new PriorityQueue<>(LEAST_FIRST);
    Map<String, BigDecimal> receivedHere = new HashMap<>();
    List<Totals> totals = new ArrayList<>();
    List<String> partial = new ArrayList<>();
    int omitted = 0;
    for (String account : own) {
      Room.share();
      Statement statement = ledger.statement(account, Instant.now().getEpochSecond());
      if (!statement.allIn() || !statement.allOut()) partial.add(account);
      List<Line> here = lines(statement.out(), paid -> isHere.test(paid.payee()), banks);
      List<Line> out = lines(statement.out(), paid -> isAbroad.test(paid.payee()), banks);
      List<Line> in = lines(statement.in(), paid -> isAbroad.test(paid.payer()), banks);
      here.forEach(line -> receivedHere.merge(line.toAccount, line.amount, BigDecimal::add));
      totals.add(new Totals(account, sum(here), BigDecimal.ZERO, sum(out), sum(in)));
      List.of(here, out, in).forEach(largest::addAll);
      for (; largest.size() > MOST_LINES; omitted++) largest.remove();
    }
    totals.replaceAll(one ->
        new Totals(
            one.account,
            one.paidHere,
            receivedHere.getOrDefault(one.account, BigDecimal.ZERO),
            one.paidAbroad,
            one.receivedAbroad));
    return new GroupPayments(
        totals, largest.stream().sorted(EARLIEST_FIRST).toList(), omitted, partial);
  }

  private static List<Line> lines(List<Payment> all, Predicate<Payment> wanted, Membership banks) {
    Map<PairDay, BigDecimal> sums = new HashMap<>();
    for (Payment one : all) {
      if (!wanted.test(one)) continue;
      sums.merge(new PairDay(one.payer(), one.payee(), one.day()), one.amount(), BigDecimal::add);
    }
    List<Line> lines = new ArrayList<>();
    sums.forEach((pair, sum) ->
        lines.add(
            new Line(
                banks.nameOf(pair.payer.bank()),
                idOf(pair.payer),
                banks.nameOf(pair.payee.bank()),
                idOf(pair.payee),
                pair.day == Payment.NO_DAY ? null : LocalDate.ofEpochDay(pair.day),
                sum)));
    return lines;
  }

  private static @Nullable String idOf(Party party) {
    return party.account().isEmpty() ? null : party.account();
  }

  private static BigDecimal sum(List<Line> lines) {
    return lines.stream().map(Line::amount).reduce(BigDecimal.ZERO, BigDecimal::add);
  }
}
