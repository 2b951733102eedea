package org.crosscut.lab.feed;

import static java.nio.file.StandardOpenOption.APPEND;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.lab.generate.Batches.Batch;
import org.crosscut.lab.verify.ResultFiles;

/**
 * The batches that one bank has acknowledged, as CSV: each one's key and log position, and the
 * generator's own count and sum of the rows that the bank owns. Thread-safe.
 */
final class Receipts {
  private static final List<String> COLUMNS = List.of("key", "position", "owned", "cents");

  /** What a cut must hold. */
  record Totals(long transfers, BigDecimal amount) {}

  private final Path file;

  Receipts(ClusterClient cluster, String bank) {
    this.file = MadeUpGraph.folder(cluster).resolve(bank + ".receipts.csv");
  }

  synchronized void add(String key, long position, Batch batch) {
    try {
      if (!Files.exists(file)) {
        Files.writeString(file, String.join(",", COLUMNS) + "\n");
      }
      String line = "%s,%d,%d,%d\n".formatted(key, position, batch.owned(), batch.cents());
      Files.writeString(file, line, APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A batch that was sent again counts once. */
  Totals upTo(long position) {
    Set<String> keys = new HashSet<>();
    long[] sums = new long[2];
    ResultFiles.read(
        file,
        COLUMNS,
        row -> {
          if (Long.parseLong(row[1]) <= position && keys.add(row[0])) {
            sums[0] += Long.parseLong(row[2]);
            sums[1] += Long.parseLong(row[3]);
          }
        });
    return new Totals(sums[0], BigDecimal.valueOf(sums[1], 2));
  }
}
