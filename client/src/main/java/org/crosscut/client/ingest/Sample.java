package org.crosscut.client.ingest;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.crosscut.client.input.Transfer;
import org.crosscut.ledger.Load.Rows;

/**
 * The distinct transfers of a file that have the least digests: all of a small file's, and a fair
 * draw of a large one's, in whatever order it is. Banks are asked whether they have seen these.
 */
final class Sample {
  /** Enough to measure a share of a tenth to within two points. */
  static final int ROWS = 256;

  /** Its {@code day} is from {@link Days#of}, or 0. */
  record Row(Transfer transfer, int day) {}

  private final TreeMap<Long, Row> least = new TreeMap<>();
  private final Rows range;
  private long bar = Long.MAX_VALUE;

  /** Of that range of the file's rows. */
  Sample(Rows range) {
    this.range = range;
  }

  /** Nearly always false, so that few rows need be made into objects. */
  boolean wants(long row, long digest) {
    return digest < bar && row >= range.first() && row <= range.last();
  }

  /** A bank keeps no row that adds no weight, so those are left out. */
  void add(long digest, Transfer written, int day) {
    Transfer transfer = written.canonical();
    boolean toSelf =
        transfer.fromBank() == transfer.toBank()
            && transfer.fromAccount().equals(transfer.toAccount());
    if (!toSelf && new BigDecimal(transfer.amount()).signum() != 0) {
      least.put(digest, new Row(transfer, day));
      if (least.size() > ROWS) {
        bar = least.pollLastEntry().getKey();
      }
    }
  }

  /** By the payer's bank. */
  Map<Integer, List<Row>> rows() {
    return least.values().stream().collect(Collectors.groupingBy(row -> row.transfer.fromBank()));
  }
}
