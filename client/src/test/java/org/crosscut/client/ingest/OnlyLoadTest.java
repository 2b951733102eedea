package org.crosscut.client.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.PlainLines;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OnlyLoadTest {
  /** Few accounts and amounts, so that many rows are equal. */
  @ParameterizedTest
  @ValueSource(strings = {"", "booking_date", "transaction_id"})
  void savesWhatAnyLoadWould(String column, @TempDir Path folder) throws IOException {
    Random random = new Random(column.length());
    StringBuilder csv =
        new StringBuilder(PlainLines.HEADER + (column.isEmpty() ? "" : "," + column) + "\n");
    for (int row = 0; row < 3000; row++) {
      for (int end = 0; end < 2; end++) {
        csv.append(LocalBanks.NAMES.get(random.nextInt(2)))
            .append(",x")
            .append(random.nextInt(9))
            .append(',');
      }
      csv.append(random.nextInt(-1, 4));
      if (column.equals("booking_date")) csv.append(",2026-03-0").append(random.nextInt(1, 4));
      if (column.equals("transaction_id")) csv.append(",t").append(row);
      csv.append('\n');
    }
    Path file = Files.writeString(folder.resolve("all.csv"), csv);
    try (LocalBanks usual = new LocalBanks(folder.resolve("usual"));
        LocalBanks only = new LocalBanks(folder.resolve("only"))) {
      assertEquals(
          usual.ingest(
              file, InputOptions.DEFAULT, "", Doubts.REFUSE, Ingest.DEFAULT_SOURCE, _ -> {}),
          only.ingestOnly(file));
      for (int bank = 0; bank < 2; bank++) {
        assertEquals(usual.pairs(bank), only.pairs(bank));
        assertEquals(usual.totals(bank), only.totals(bank));
        assertEquals(
            column.equals("transaction_id") ? 1 : 0, only.ledger(bank).holdings().loads().size());
      }
    }
  }
}
