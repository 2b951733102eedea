package org.crosscut.client.export;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.SiteClient;

/** Joins the hub's merged graph with each bank's pseudonyms, which no site can do alone. */
final class NamedSparsifier {
  private static final int EDGES_A_REPORT = 1 << 18;

  private NamedSparsifier() {}

  static void write(
      ClusterClient cluster, List<String> banks, long id, Path draft, Reporter reporter)
      throws IOException {
    Path edges =
        download(
            cluster.hubs().withSparsifier(id).orElseGet(cluster::hub), id, "sparsifier", draft);
    List<List<String>> accounts =
        Tasks.map(banks, bank -> accounts(download(cluster.site(bank), id, "pseudonyms", draft)));
    Map<String, List<String>> byBank = new HashMap<>();
    banks.forEach(bank -> byBank.put(bank, accounts.get(byBank.size())));
    try (CsvReader<CsvRecord> rows = CsvFiles.rows(edges);
        CsvWriter named = CsvFiles.writer(draft.resolve(Export.SPARSIFIER))) {
      named.writeRecord("from_bank", "from_account", "to_bank", "to_account", "weight");
      long written = 0;
      for (CsvRecord row : rows) {
        named.writeRecord(
            row.getField(0),
            account(byBank, row.getField(0), row.getField(1)),
            row.getField(2),
            account(byBank, row.getField(2), row.getField(3)),
            row.getField(4));
        if (++written % EDGES_A_REPORT == 0) {
          reporter.progress("Named %,d edges of the sparsifier".formatted(written));
        }
      }
    }
    Files.delete(edges);
  }

  private static Path download(SiteClient site, long id, String what, Path draft) {
    Path file = draft.resolve(what + " of " + site.site());
    site.download("/v1/clusterings/" + id + "/audit/" + what, file).orFail();
    return file;
  }

  /** A bank's accounts by pseudonym; empty where it names none. */
  private static List<String> accounts(Path file) throws IOException {
    List<String> accounts = new ArrayList<>();
    try (CsvReader<CsvRecord> rows = CsvFiles.rows(file)) {
      for (CsvRecord row : rows) {
        int pseudonym = Integer.parseInt(row.getField(0));
        while (accounts.size() <= pseudonym) {
          accounts.add("");
        }
        accounts.set(pseudonym, row.getField(1));
      }
    }
    Files.delete(file);
    return accounts;
  }

  private static String account(Map<String, List<String>> byBank, String bank, String pseudonym) {
    List<String> accounts = byBank.getOrDefault(bank, List.of());
    int index = Integer.parseInt(pseudonym);
    if (index >= accounts.size() || accounts.get(index).isEmpty()) {
      throw new Failure("the hub has an edge at " + bank + "'s unknown pseudonym " + pseudonym);
    }
    return accounts.get(index);
  }
}
