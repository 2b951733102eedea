package org.crosscut.client.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosscut.client.Failure;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.Options;
import org.crosscut.client.input.PlainLines;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Loads files into two empty banks, with options written as refusals advise them. */
abstract class Loading {
  static final String WITH_IDS = ",booking_date,transaction_id";

  /** What a story has done so far. */
  final StringBuilder steps = new StringBuilder();

  @TempDir Path folder;
  LocalBanks banks;

  @BeforeEach
  void start() {
    banks = new LocalBanks(folder);
  }

  @AfterEach
  void stop() {
    banks.close();
  }

  /** Distinct payments of 1 from a to b, each followed by its further fields. */
  static String rows(int from, int to, IntFunction<String> further) {
    return IntStream.range(from, to)
        .mapToObj(row -> "a,P%d,b,Q%d,1%s\n".formatted(row % 100, row / 100, further.apply(row)))
        .collect(Collectors.joining());
  }

  static String rows(int from, int to) {
    return rows(from, to, _ -> "");
  }

  /** A file for all banks, with these columns after the five. */
  Path file(String columns, String... rows) {
    String text = PlainLines.HEADER + columns + "\n" + String.join("\n", rows).strip() + "\n";
    try {
      return Files.writeString(Files.createTempFile(folder, "0", ".csv"), text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Ingest.Totals load(Path file) {
    return load(file, "");
  }

  Ingest.Totals load(Path file, String options) {
    return load(file, options, _ -> {});
  }

  Ingest.Totals load(Path file, String options, IntConsumer beforeSave) {
    List<String> fields = new ArrayList<>();
    String loadId = "";
    String source = Ingest.DEFAULT_SOURCE;
    String bank = null;
    Map<String, BigDecimal> rates = Map.of();
    for (String option : (" " + options).split(" --")) {
      String[] words = (option + " -").split(" ");
      String field = "'" + (option.isBlank() ? "" : words[0].replace('-', '_')) + "': ";
      switch (option.isBlank() ? "resume" : words[0]) {
        case "resume", "as-new", "correct" -> {}
        case "load-id" -> loadId = words[1];
        case "source" -> source = words[1];
        case "bank" -> bank = words[1];
        case "dollar" -> rates = Map.of("EUR", BigDecimal.ONE, "USD", new BigDecimal(words[1]));
        case "profile" -> fields.add(words[1].substring(1, words[1].length() - 1));
        case "outsiders" -> fields.add(field + "true");
        case "id-scope", "skip", "disjoint-from" -> fields.add(field + "['" + words[1] + "']");
        case "columns", "statuses", "bank-names", "iban-banks" ->
            fields.add(field + "{'" + words[1].replace("=", "': '").replace(",", "', '") + "'}");
        default -> fields.add(field + "'" + words[1] + "'");
      }
    }
    var input =
        new InputOptions(
            Options.declaring(String.join(",", fields)).profile(),
            bank,
            rates,
            options.contains("--correct"));
    Doubts doubts =
        options.contains("--resume")
            ? Doubts.SAVED
            : options.contains("--as-new") ? Doubts.NEW : Doubts.REFUSE;
    return banks.ingest(file, input, loadId, doubts, source, beforeSave);
  }

  /** Checks that the file is refused with these words, and that no bank has saved anything. */
  void assertRefused(Path file, String options, String... words) {
    var before = List.of(banks.totals(0), banks.totals(1));
    String message =
        String.valueOf(assertThrows(Failure.class, () -> load(file, options)).getMessage());
    for (String word : words) {
      assertTrue(message.contains(word), message);
    }
    assertEquals(before, List.of(banks.totals(0), banks.totals(1)));
  }

  /** Follows a refusal's advice, twice, since a job may run again. */
  void follow(Path file, String advice) {
    assertRefused(file, "", advice);
    load(file, advice);
    assertEquals(0, load(file, advice).added());
  }

  void assertSaved(long transfers, String amount) {
    assertEquals(
        transfers + " worth " + amount,
        banks.transfers() + " worth " + banks.amount().stripTrailingZeros().toPlainString());
  }

  /** Also that b has a mirror of each. */
  void assertSaved(long paymentsOfOne) {
    assertSaved(paymentsOfOne, Long.toString(paymentsOfOne));
    assertEquals(
        paymentsOfOne, banks.totals(1).stream().mapToLong(peer -> peer.mirroredRows()).sum());
  }
}
