package org.crosscut.bank.node;

import static java.math.BigDecimal.ZERO;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.crosscut.ledger.LabelTable.Label;
import org.crosscut.ledger.Ring;
import org.crosscut.ledger.Ring.Sum;
import org.jspecify.annotations.Nullable;

/**
 * What a bank can show of one ring candidate. At the candidate's other banks it counts all accounts
 * alike, members or not: a total over the members alone would give away which payees they are.
 *
 * @param otherBanks the numbers of the other banks that hold members
 * @param earlier its members here when it was last listed, if that is known
 * @param merged those of the rings that have just merged into it, as far as they are known, each
 *     with its ring's id
 */
record CaseFile(
    String bank,
    List<String> banks,
    Set<Integer> otherBanks,
    Ring ring,
    @Nullable Set<String> earlier,
    Map<String, String> merged) {
  /** An account that was in a ring that has merged into this one, and did not come along. */
  record LeftBehind(String account, String ring) {}

  /** A side with no account stands for all accounts at that bank. Null sums are unknown. */
  record Payment(
      String fromBank,
      @Nullable String fromAccount,
      String toBank,
      @Nullable String toAccount,
      @Nullable BigDecimal amount,
      @Nullable Long transfers) {}

  /**
   * "Here" is the other members at this bank, and "abroad" is the candidate's other banks. What a
   * member received from there is null if mirrors are missing.
   */
  record Totals(
      String account,
      BigDecimal paidHere,
      BigDecimal receivedHere,
      BigDecimal paidAbroad,
      @Nullable BigDecimal receivedAbroad) {
    private Totals plus(
        BigDecimal toHere, BigDecimal fromHere, BigDecimal toAbroad, BigDecimal fromAbroad) {
      return new Totals(
          account,
          paidHere.add(toHere),
          receivedHere.add(fromHere),
          paidAbroad.add(toAbroad),
          receivedAbroad == null ? null : receivedAbroad.add(fromAbroad));
    }

    private Totals withUnknownIncome() {
      return new Totals(account, paidHere, receivedHere, paidAbroad, null);
    }
  }

  List<String> accounts() {
    return ring.members().stream().map(Label::account).toList();
  }

  @Nullable List<String> joined() {
    return earlier == null
        ? null
        : accounts().stream().filter(id -> !earlier.contains(id)).toList();
  }

  @Nullable List<String> left() {
    Set<String> now = Set.copyOf(accounts());
    return earlier == null
        ? null
        : earlier.stream().filter(id -> !now.contains(id)).sorted().toList();
  }

  List<LeftBehind> leftBehind() {
    Set<String> now = Set.copyOf(accounts());
    return merged.entrySet().stream()
        .filter(member -> !now.contains(member.getKey()))
        .map(member -> new LeftBehind(member.getKey(), member.getValue()))
        .sorted(Comparator.comparing(LeftBehind::account))
        .toList();
  }

  /** The largest first, and the unknown last. */
  List<Payment> payments() {
    List<String> accounts = accounts();
    List<Payment> all = new ArrayList<>();
    for (Ring.Pair pair : ring.pairs()) {
      all.add(payment(bank, accounts.get(pair.from()), bank, accounts.get(pair.to()), pair.sum()));
    }
    for (Ring.Flow flow : ring.flows()) {
      if (otherBanks.contains(flow.bank())) {
        String account = accounts.get(flow.member());
        all.add(payment(bank, account, banks.get(flow.bank()), null, flow.paid()));
        all.add(payment(banks.get(flow.bank()), null, bank, account, flow.received()));
      }
    }
    all.removeIf(payment -> payment.amount != null && payment.amount.signum() == 0);
    all.sort(
        Comparator.comparing((Payment payment) -> Objects.requireNonNullElse(payment.amount, ZERO))
            .reversed());
    return all;
  }

  private static Payment payment(
      String fromBank,
      @Nullable String from,
      String toBank,
      @Nullable String to,
      @Nullable Sum sum) {
    Sum known = sum == null ? Sum.ZERO : sum;
    // Releases before 0.4 took each refund off the count.
    return known.equals(Sum.UNKNOWN)
        ? new Payment(fromBank, from, toBank, to, null, null)
        : new Payment(fromBank, from, toBank, to, known.amount(), Math.max(1, known.transfers()));
  }

  /** In the order of the accounts. */
  List<Totals> totals() {
    Map<String, Totals> totals = new LinkedHashMap<>();
    accounts().forEach(id -> totals.put(id, new Totals(id, ZERO, ZERO, ZERO, ZERO)));
    for (Payment payment : payments()) {
      if (payment.amount == null) {
        totals.computeIfPresent(payment.toAccount, (_, so) -> so.withUnknownIncome());
        continue;
      }
      boolean isHere = payment.fromBank.equals(payment.toBank);
      BigDecimal here = isHere ? payment.amount : ZERO;
      BigDecimal abroad = isHere ? ZERO : payment.amount;
      totals.computeIfPresent(payment.fromAccount, (_, so) -> so.plus(here, ZERO, abroad, ZERO));
      totals.computeIfPresent(payment.toAccount, (_, so) -> so.plus(ZERO, here, ZERO, abroad));
    }
    return List.copyOf(totals.values());
  }
}
