package org.crosscut.ledger;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.crosscut.ledger.store.PairStore;

/** Finds the saved sums of some rows' pairs, where those are positive. */
final class PaidPairs {
  record Sought(int row, BigDecimal amount) {}

  private record Pair(int payer, int payee) {}

  private PaidPairs() {}

  /** See {@link Sightings#refunds}. */
  static List<Integer> refunds(PairStore pairs, Accounts accounts, OwnedRows rows) {
    List<Integer> refunds = new ArrayList<>();
    visit(
        pairs,
        accounts,
        rows,
        amount -> amount.signum() < 0,
        (ofPair, _) -> ofPair.forEach(row -> refunds.add(row.row)));
    return refunds;
  }

  /** Gives each such pair's wanted rows, in their order. */
  static void visit(
      PairStore pairs,
      Accounts accounts,
      OwnedRows rows,
      Predicate<BigDecimal> wanted,
      BiConsumer<List<Sought>, Shards.Total> visitor) {
    Map<Pair, List<Sought>> byPair = new HashMap<>();
    for (int row = 0; accounts.size() > 0 && rows.next(); row++) {
      Pair pair = new Pair(rows.payer(accounts), rows.payee(accounts));
      if (pair.payer >= 0 && pair.payee >= 0 && wanted.test(rows.amount())) {
        byPair.computeIfAbsent(pair, _ -> new ArrayList<>()).add(new Sought(row, rows.amount()));
      }
    }
    byPair.keySet().stream()
        .map(Pair::payer)
        .collect(Collectors.groupingBy(payer -> payer % Snapshot.SHARDS, Collectors.toSet()))
        .forEach((shard, payers) -> {
          for (Shards.Total total :
              Shards.paidBy(Shards.encode(shard, pairs.runs(shard)), payers::contains)) {
            List<Sought> ofPair = byPair.get(new Pair(total.account(), total.other()));
            if (ofPair != null) {
              visitor.accept(ofPair, total);
            }
          }
        });
  }
}
