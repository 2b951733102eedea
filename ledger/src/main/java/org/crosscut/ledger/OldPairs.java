package org.crosscut.ledger;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.crosscut.ledger.store.PairStore;

/**
 * Tells from their pairs' sums which of some rows release 0.2 may have saved.
 *
 * @param alone see {@link Sightings#oldAlone}
 * @param among see {@link Sightings#oldAmong}
 */
record OldPairs(List<Integer> alone, List<Integer> among) {
  private record Pair(int payer, int payee) {}

  private record Sought(int row, BigDecimal amount) {}

  /** {@code accounts} are those that the release knew. */
  static OldPairs find(PairStore pairs, Accounts accounts, OwnedRows rows) {
    Map<Pair, List<Sought>> byPair = new HashMap<>();
    for (int row = 0; accounts.size() > 0 && rows.next(); row++) {
      Pair pair = new Pair(rows.payer(accounts), rows.payee(accounts));
      if (pair.payer >= 0 && pair.payee >= 0) {
        byPair.computeIfAbsent(pair, _ -> new ArrayList<>()).add(new Sought(row, rows.amount()));
      }
    }
    OldPairs found = new OldPairs(new ArrayList<>(), new ArrayList<>());
    byPair.keySet().stream()
        .map(Pair::payer)
        .collect(Collectors.groupingBy(payer -> payer % Snapshot.SHARDS, Collectors.toSet()))
        .forEach((shard, payers) -> {
          for (Shards.Total total :
              Shards.paidBy(Shards.encode(shard, pairs.runs(shard)), payers::contains)) {
            found.compare(
                byPair.getOrDefault(new Pair(total.account(), total.other()), List.of()), total);
          }
        });
    return found;
  }

  private void compare(List<Sought> rows, Shards.Total saved) {
    long count = saved.count();
    BigDecimal sum = BigDecimal.ZERO;
    for (int end = 0; end < rows.size(); end++) {
      int start = (int) Math.max(-1, end - count);
      sum =
          sum.add(rows.get(end).amount)
              .subtract(start < 0 ? BigDecimal.ZERO : rows.get(start).amount);
      if (end + 1 >= count && sum.compareTo(saved.sum().amount()) == 0) {
        rows.subList(start + 1, end + 1).forEach(row -> alone.add(row.row));
        return;
      }
    }
    for (Sought row : rows) {
      if (count > 1 && row.amount.signum() > 0 && saved.sum().amount().compareTo(row.amount) > 0) {
        among.add(row.row);
      }
    }
  }
}
