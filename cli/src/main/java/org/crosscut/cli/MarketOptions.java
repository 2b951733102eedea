package org.crosscut.cli;

import java.util.List;
import org.crosscut.lab.generate.Market;
import picocli.CommandLine.Option;

/** The options of {@code generate} and {@code feed} that make a graph uneven. */
final class MarketOptions {
  static final List<String> NAMES =
      List.of("--zipf", "--free-choice", "--merchants", "--busy-pairs", "--churn");

  @Option(
      names = "--zipf",
      paramLabel = "POWER",
      description = "Uneven banks: with 1, the i-th has 1/i of the first one's accounts.")
  private double zipf;

  @Option(
      names = "--free-choice",
      paramLabel = "SHARE",
      description = "The share of accounts whose bank is independent of their community.")
  private double freeChoice;

  @Option(
      names = "--merchants",
      paramLabel = "N",
      description = "Accounts that customers of all banks pay, in 2%% more transfers.")
  private int merchants;

  @Option(
      names = "--busy-pairs",
      paramLabel = "N",
      description = "Pairs that pay each other small sums, in 2%% more transfers.")
  private int busyPairs;

  @Option(
      names = "--churn",
      paramLabel = "SHARE",
      description = "The share of accounts that new ones replace each night.")
  private double churn;

  Market market() {
    return new Market(zipf, freeChoice, merchants, busyPairs, churn);
  }
}
