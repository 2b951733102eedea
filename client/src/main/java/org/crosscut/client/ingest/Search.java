package org.crosscut.client.ingest;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.crosscut.client.input.Transfer;
import org.crosscut.ledger.Sightings;

/** Asks a bank, a batch at a time, where it has seen some owned rows that have no marks there. */
final class Search {
  /** One of a share's rows. */
  record Row(int number, Transfer transfer) {}

  private final List<Row> rows = new ArrayList<>();
  private final Batcher batcher;

  /** {@code onReply} hears of each batch's rows, which the sightings number. */
  Search(Share share, long until, BiConsumer<List<Row>, Sightings> onReply) {
    batcher =
        new Batcher(
            share.file().bankNames(),
            batch -> {
              onReply.accept(List.copyOf(rows), share.bank().search(batch.csv(), until));
              rows.clear();
            });
  }

  /** A bank keeps no row that adds no weight, so those are left out. */
  void add(Transfer written, int number) {
    Transfer transfer = written.asRelease03();
    boolean toSelf =
        transfer.fromBank() == transfer.toBank()
            && transfer.fromAccount().equals(transfer.toAccount());
    if (!toSelf && new BigDecimal(transfer.amount()).signum() != 0) {
      rows.add(new Row(number, written));
      batcher.add(written);
    }
  }

  void finish() {
    batcher.flush();
  }
}
