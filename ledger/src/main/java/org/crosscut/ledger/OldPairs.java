package org.crosscut.ledger;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosscut.ledger.store.PairStore;

/**
 * Tells from their pairs' sums which of some rows release 0.2 may have saved.
 *
 * @param alone see {@link Sightings#oldAlone}
 * @param among see {@link Sightings#oldAmong}
 */
record OldPairs(List<Integer> alone, List<Integer> among) {
  private record Sought(int row, int payer, int payee, BigDecimal amount) {}

  /** {@code accounts} are those that the release knew. */
  static OldPairs find(PairStore pairs, Accounts accounts, OwnedRows rows) {
    Map<Integer, List<Sought>> byShard = new HashMap<>();
    for (int row = 0; accounts.size() > 0 && rows.next(); row++) {
      Sought sought = new Sought(row, rows.payer(accounts), rows.payee(accounts), rows.amount());
      if (sought.payer >= 0 && sought.payee >= 0 && sought.amount.signum() > 0) {
        byShard.computeIfAbsent(sought.payer % Snapshot.SHARDS, _ -> new ArrayList<>()).add(sought);
      }
    }
    OldPairs found = new OldPairs(new ArrayList<>(), new ArrayList<>());
    byShard.forEach((shard, sought) -> {
      Set<Integer> payers = sought.stream().map(Sought::payer).collect(Collectors.toSet());
      for (Shards.Total total :
          Shards.paidBy(Shards.encode(shard, pairs.runs(shard)), payers::contains)) {
        sought.forEach(row -> found.compare(row, total));
      }
    });
    return found;
  }

  private void compare(Sought sought, Shards.Total total) {
    if (total.account() == sought.payer && total.other() == sought.payee) {
      int order = total.sum().amount().compareTo(sought.amount);
      if (total.sum().transfers() == 1 && order == 0) {
        alone.add(sought.row);
      } else if (total.sum().transfers() > 1 && order > 0) {
        among.add(sought.row);
      }
    }
  }
}
