package org.crosscut.cli;

import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.crosscut.client.Failure;
import org.crosscut.client.input.Column;
import org.crosscut.client.input.InputOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that reads an INPUT. */
final class InputFlags {
  static final String INPUT = "A folder with a BANK.csv for each bank, or one file for all.";

  @Option(
      names = "--columns",
      split = ",",
      paramLabel = "COLUMN=NAME",
      description =
          "The file's names for from_bank, from_account, to_bank, to_account, amount, currency"
              + " and direction.")
  private Map<Column, String> columns = new HashMap<>();

  @Option(
      names = "--bank",
      paramLabel = "BANK",
      description = "The file is this bank's own export, and may leave out its name.")
  private @Nullable String bank;

  @Option(
      names = "--bank-names",
      split = ",",
      paramLabel = "NAME=MEMBER",
      description = "Other names that the files use for members.")
  private Map<String, String> bankNames = new HashMap<>();

  @Option(
      names = "--decimal",
      paramLabel = "point|comma",
      description = "The decimal mark, for amounts such as 1,234.")
  private InputOptions.@Nullable DecimalMark decimalMark;

  @Option(
      names = "--rates",
      split = ",",
      paramLabel = "CURRENCY=RATE",
      description = "What one unit of each currency is worth.")
  private Map<String, BigDecimal> rates = new HashMap<>();

  @Option(
      names = "--skip",
      split = ",",
      paramLabel = "KIND",
      description =
          "Count and leave out rows: 'outsiders' name a bank that is no member, 'incomplete'"
              + " ones have an empty field, 'placeholders' an id such as NULL, and 'credits' are"
              + " marked so.")
  private Set<InputOptions.Skip> skip = new HashSet<>();

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "Of text without a byte-order mark. Default: UTF-8.")
  private Charset encoding = StandardCharsets.UTF_8;

  @Option(
      names = "--literal-ids",
      description = "Take ids such as NULL, 12345.0, 1.2E+15 or =\"007\" exactly as they are.")
  private boolean literalIds;

  @Option(
      names = "--credits",
      paramLabel = "incoming|signed|negative|reversals|payments",
      description =
          "What rows marked as credits are: money from to_account ('signed' if debits have a minus, 'negative' if credits do), reversals, or payments like the"
              + " rest.")
  private InputOptions.@Nullable Credits credits;

  InputOptions options() {
    rates.forEach((currency, rate) -> {
      if (rate.signum() <= 0) {
        throw new Failure("the rate for " + currency + " must be above zero, got " + rate);
      }
    });
    return new InputOptions(
        columns, bank, bankNames, decimalMark, rates, skip, encoding, literalIds, credits);
  }
}
