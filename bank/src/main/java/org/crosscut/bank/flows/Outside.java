package org.crosscut.bank.flows;

import static java.math.BigDecimal.ZERO;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.DaySums;
import org.crosscut.ledger.ShardSource;
import org.crosscut.ledger.Snapshot;
import org.crosscut.ledger.store.Decimal;

/**
 * An account's exact sums with non-members in the days that were searched. No flow has such a
 * payment, so a watched one must say that there were some. They never leave the bank.
 *
 * <pre>
 * Outside = paid:Decimal received:Decimal
 * </pre>
 */
record Outside(BigDecimal paid, BigDecimal received) {
  static final Outside NONE = new Outside(ZERO, ZERO);

  /** Voters may hold one amount at different scales. */
  Outside {
    paid = new BigDecimal(paid.stripTrailingZeros().toPlainString());
    received = new BigDecimal(received.stripTrailingZeros().toPlainString());
  }

  /** Of those accounts that have any, from the first day on. */
  static Map<Integer, Outside> of(Set<Integer> accounts, ShardSource cut, int firstDay) {
    Map<Integer, Outside> found = new HashMap<>();
    DaySums sums = new DaySums();
    Runnable batch =
        () -> {
          for (int pair = 0; pair < sums.pairs(); pair++) {
            if (!accounts.contains(sums.account(pair))) continue;
            found.merge(sums.account(pair), of(sums, pair, firstDay), Outside::plus);
          }
        };
    accounts.stream()
        .map(account -> account % Snapshot.SHARDS)
        .distinct()
        .forEach(shard -> sums.readOutside(cut.outside(shard), batch));
    return found;
  }

  private static Outside of(DaySums sums, int pair, int firstDay) {
    BigDecimal sum = ZERO;
    for (int at = sums.firstSum(pair); at < sums.firstSum(pair + 1); at++) {
      if (sums.day(at) >= firstDay) sum = sum.add(sums.amount(at).toBigDecimal());
    }
    return sums.isIncoming(pair)
        ? new Outside(ZERO, sum.max(ZERO))
        : new Outside(sum.max(ZERO), ZERO);
  }

  private Outside plus(Outside other) {
    return new Outside(paid.add(other.paid), received.add(other.received));
  }

  Optional<String> inWords() {
    if (equals(NONE)) return Optional.empty();
    return Optional.of(
        "In the weeks that were searched, the account also paid %s to non-members, and received %s from them, which no flow shows."
            .formatted(money(paid), money(received)));
  }

  private static String money(BigDecimal amount) {
    return String.format(Locale.US, "%,." + Math.max(2, amount.scale()) + "f", amount);
  }

  void write(ByteWriter out) {
    Decimal.writeValue(out, paid);
    Decimal.writeValue(out, received);
  }

  static Outside read(ByteReader in) {
    return new Outside(Decimal.readValue(in), Decimal.readValue(in));
  }
}
