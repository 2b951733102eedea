package org.crosscut.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.crosscut.ledger.Shards.Received;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.Scratch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MirrorsTest {
  @Test
  void aReversalOffsetsItsOwnPairAndThenOnlyPaymentsOfUnknownPayers(@TempDir Path folder)
      throws IOException {
    int unknown = Books.UNKNOWN_PAYER;
    int[][] bankLinePayerAmount = {
      {1, 0, unknown, 100},
      {1, 2, unknown, 100},
      {255, 0, unknown, 5},
      {1, 0, 7, -30},
      {1, 1, -7, 9},
      {1, 2, 7, -500},
      {1, 2, 8, 40}
    };
    try (Books books = new Books(List.of("a", "b"), 0, new Scratch(folder), 3)) {
      int bin = books.bin(1, Stamp.at(0), Bins.UNDATED);
      for (int[] row : bankLinePayerAmount) {
        books.addMirror(
            bin, row[0], row[2], row[1] * Snapshot.SHARDS, new Decimal().set(row[3], 0));
      }
      books.cut(1, 2, Stamp.at(0), 0, new Clocks(0, 0), List.of());
      assertEquals(
          List.of(
              received(0, 1, 70, 0),
              received(1, 1, 9, 1),
              received(2, 1, 40, 1),
              received(0, 255, 5, 1)),
          Shards.mirroredTo(
              Objects.requireNonNull(books.snapshot(1)).mirrors(0), Shards.Wanted.ALL));
    }
  }

  private static Received received(int line, int bank, long amount, long rows) {
    return new Received(
        line * Snapshot.SHARDS, bank, new Ring.Sum(BigDecimal.valueOf(amount), 1), rows);
  }
}
