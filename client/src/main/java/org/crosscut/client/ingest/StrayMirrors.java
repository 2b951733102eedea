package org.crosscut.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.QuoteStrategies;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.crosscut.ledger.FileLoad;
import org.crosscut.ledger.Refusal;
import org.crosscut.ledger.Refused;

/**
 * Takes back the mirrors of payments whose payee a file for all banks moves to another bank. The
 * former bank is at neither end of those rows, so it hears nothing of their new payee or amount.
 */
final class StrayMirrors {
  private StrayMirrors() {}

  /** {@code corrections} is a batch as the payer's bank gets it. */
  static void withdraw(byte[] corrections, Map<String, String> headers, String name, Bank bank) {
    byte[] csv = asWithdrawals(corrections, name);
    Map<String, String> all = new HashMap<>(headers);
    all.put("Correct", "true");
    while (true) {
      all.put("File", new FileLoad("stray-mirrors", bank.holdings().basis(), "-").toString());
      try {
        var _ = bank.save(UUID.randomUUID().toString(), csv, all);
        return;
      } catch (Refused refused) {
        if (!refused.refusal().cause().equals(Refusal.STALE_BASIS)) throw refused;
        bank.awaitTurn();
      }
    }
  }

  private static byte[] asWithdrawals(byte[] corrections, String bank) {
    StringWriter text = new StringWriter();
    try (var in = CsvReader.builder().ofNamedCsvRecord(new String(corrections, UTF_8));
        CsvWriter out = CsvWriter.builder().quoteStrategy(QuoteStrategies.NON_EMPTY).build(text)) {
      List<NamedCsvRecord> rows = in.stream().toList();
      out.writeRecord(rows.getFirst().getHeader());
      for (NamedCsvRecord row : rows) {
        out.writeRecord(row.getHeader().stream().map(column -> field(row, column, bank)).toList());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString().getBytes(UTF_8);
  }

  private static String field(NamedCsvRecord row, String column, String bank) {
    String value = row.getField(column);
    return switch (column) {
      case "to_bank" -> bank;
      case "to_account" -> row.findField("payees_entry").orElse("").isEmpty() ? "moved" : value;
      case "amount" -> value.startsWith("-") ? "-1" : "1";
      case "written_amount" -> "";
      case "status" -> "void";

      default -> value;
    };
  }
}
