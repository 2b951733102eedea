package org.crosscut.client.ingest;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.crosscut.base.Hashing;
import org.crosscut.client.input.Transfer;
import org.crosscut.ledger.Sightings;

/** Asks a bank, a batch at a time, where it has seen some owned rows that have no marks there. */
final class Search {
  private static final int ROWS_DRAWN = 10_000;

  /** One of a share's rows. */
  record Row(int number, Transfer transfer) {
    /** A hash of an owned row's accounts. */
    int pair() {
      Transfer own = transfer.canonical();
      return Objects.hash(Hashing.mix(own.toBank(), own.fromAccount().hashCode()), own.toAccount());
    }
  }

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

  /** Of some owned rows, all those of a fair draw of pairs, and of the pairs of {@code sure}. */
  static List<Row> drawPairs(Share share, BitSet rows, BitSet sure) {
    Set<Integer> surePairs = new HashSet<>();
    List<String> banks = share.file().bankNames();
    share
        .spool()
        .forEach(sure, banks, (transfer, at) -> surePairs.add(new Row(at, transfer).pair()));
    double part = (double) ROWS_DRAWN / rows.cardinality();
    List<Row> drawn = new ArrayList<>();
    share
        .spool()
        .forEach(
            rows,
            banks,
            (transfer, at) -> {
              Row row = new Row(at, transfer);
              int pair = row.pair();
              if (surePairs.contains(pair) || Hashing.unit(Hashing.mix(0, pair)) < part) {
                drawn.add(row);
              }
            });
    return drawn;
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
