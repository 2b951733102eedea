package org.crosscut.ledger;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.crosscut.ledger.PaidPairs.Sought;
import org.crosscut.ledger.store.PairStore;

/**
 * Tells from their pairs' sums which of some rows release 0.2 may have saved.
 *
 * @param alone see {@link Sightings#oldAlone}
 * @param among see {@link Sightings#oldAmong}
 */
record OldPairs(List<Integer> alone, List<Integer> among) {
  /** {@code accounts} are those that the release knew. */
  static OldPairs find(PairStore pairs, Accounts accounts, OwnedRows rows) {
    OldPairs found = new OldPairs(new ArrayList<>(), new ArrayList<>());
    PaidPairs.visit(pairs, accounts, rows, _ -> true, found::compare);
    return found;
  }

  private void compare(List<Sought> rows, Shards.Total saved) {
    long count = saved.count();
    BigDecimal sum = BigDecimal.ZERO;
    for (int end = 0; end < rows.size(); end++) {
      int start = (int) Math.max(-1, end - count);
      sum =
          sum.add(rows.get(end).amount())
              .subtract(start < 0 ? BigDecimal.ZERO : rows.get(start).amount());
      if (end + 1 >= count && sum.compareTo(saved.sum().amount()) == 0) {
        rows.subList(start + 1, end + 1).forEach(row -> alone.add(row.row()));
        return;
      }
    }
    for (Sought row : rows) {
      if (count > 1
          && row.amount().signum() > 0
          && saved.sum().amount().compareTo(row.amount()) > 0) {
        among.add(row.row());
      }
    }
  }
}
