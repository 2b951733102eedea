package org.crosscut.cli;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import org.crosscut.client.Failure;
import org.crosscut.client.input.InputOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that reads an INPUT. */
final class InputFlags {
  static final String INPUT =
      "A folder with a file for each bank, one file for all, or - for standard input. A file is"
          + " CSV, Parquet, pacs.008, camt.053 or a folder of parts.";

  @Option(
      names = "--bank",
      paramLabel = "BANK",
      description = "The file is this bank's own export, and may leave out its name.")
  private @Nullable String bank;

  @Option(
      names = "--rates",
      split = ",",
      paramLabel = "CURRENCY=RATE",
      description = "What one unit of each currency is worth.")
  private Map<String, BigDecimal> rates = new HashMap<>();

  @Option(
      names = "--correct",
      description = "A row replaces an earlier one that has its id and says something else.")
  private boolean correct;

  @Mixin private ProfileFlags declared;

  InputOptions options() {
    rates.forEach((currency, rate) -> {
      if (rate.signum() <= 0) {
        throw new Failure("the rate for " + currency + " must be above zero, got " + rate);
      }
    });
    return new InputOptions(declared.profile(), bank, rates, correct);
  }
}
