package org.crosscut.kafka;

import java.math.BigInteger;
import java.util.List;
import org.crosscut.ledger.rows.Change;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.FeedOrder;
import org.crosscut.ledger.rows.LoneRows.Judged;
import org.jspecify.annotations.Nullable;

/**
 * One partition's latest inserts and deletes. As in a batch, a row starts anew after its delete,
 * and an insert beats a delete of its own commit.
 */
final class Overwrites {
  private record Key(String id, long version, List<String> name) {}

  private record Seen(boolean isDelete, @Nullable BigInteger position) {}

  private final Recent<Key, Seen> latest = new Recent<>();

  /** Takes the next insert or delete. */
  void see(Item item) {
    Judged row = item.row;
    if (row == null) return;
    long offset = item.record.offset();
    Facts facts = item.facts();
    Key key = new Key(facts.id(), facts.version(), row.name());
    Seen now = new Seen(facts.change() == Change.DELETE, facts.position());
    Seen before = latest.get(key, offset);
    if (before != null && before.isDelete != now.isDelete) {
      int order =
          now.position == null || before.position == null
              ? 1
              : now.position.compareTo(before.position);
      if (before.isDelete) {
        // An insert from before the delete has come again, and the bank refuses it.
        if (order < 0) return;
        // A failed row needs no place, and must not take that of a payment which the delete left.
        if (!facts.payment() && facts.version() == Facts.NO_VERSION) return;
        // A net effect's insert corrects as it is, and only as an insert does it show an overwrite.
        if (row.order() != FeedOrder.By.NET) item.row = row.asUpsert();
      } else if (order == 0 && row.order() == FeedOrder.By.UNKNOWN) {
        item.row = null;
        return;
      }
    }
    latest.put(key, offset, now);
  }
}
