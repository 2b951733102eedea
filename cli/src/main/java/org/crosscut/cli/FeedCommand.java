package org.crosscut.cli;

import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.lab.feed.Feeder;
import org.crosscut.lab.feed.MadeUpGraph;
import org.crosscut.lab.generate.AccountIds;
import org.crosscut.lab.generate.HardGraph;
import org.crosscut.lab.generate.Market;
import org.crosscut.lab.generate.Month;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "feed",
    description =
        "Streams a made-up graph of any size into a test cluster of bank0, bank1, ..., with no files.",
    showDefaultValues = true,
    footer = {
      "  crosscut feed cluster --accounts 3333333 --k 2000",
      "  crosscut feed consortium --accounts 400000000 --k 2000 --only bank3",
      "  crosscut feed cluster --accounts 3333333 --k 2000 --scattered --day 2027-01-28 --days 28",
      "  crosscut feed cluster --accounts 1000000 --month --day 2027-01-30 --days 30",
      "  crosscut feed cluster --accounts 3333333 --k 2000 --night 1 --rate 60000 --seconds 60"
    })
final class FeedCommand extends FolderAction {
  @Option(names = "--accounts", paramLabel = "N", description = "Accounts at all banks.")
  private int accounts = HardGraph.STANDARD_ACCOUNTS;

  @Option(names = "--k", description = "Planted clusters. Default: one for 1000 accounts.")
  private @Nullable Integer k;

  @Option(names = "--rings", paramLabel = "N", description = "Rings, in place of k / 10.")
  private @Nullable Integer rings;

  @Option(names = "--seed", description = "Fixes the accounts, the clusters and the transfers.")
  private long seed = 1;

  @Option(names = "--mixing", description = "The share of transfers that leave their community.")
  private double mixing = 0.15;

  @Option(names = "--processors", paramLabel = "N", description = "Payment processors a bank.")
  private int processors = 4;

  @Option(
      names = "--first-bank",
      paramLabel = "SHARE",
      description = "The share of the communities that are at bank0. Default: as the others.")
  private @Nullable Double firstBankShare;

  @Option(
      names = "--scattered",
      description =
          "Communities span three banks, and transfers that leave them join any two accounts.")
  private boolean scattered;

  @Option(
      names = "--month",
      description =
          "Days of a month with 40 transfers an account, all with ids: uneven banks, large"
              + " merchants, and pairs that repeat and mostly cross banks. Needs --day.")
  private boolean month;

  @Option(names = "--families", paramLabel = "N", description = "Nest communities, N in a family.")
  private int families;

  @Mixin private MarketOptions uneven;

  @Option(names = "--ids", description = "How accounts are named: ${COMPLETION-CANDIDATES}.")
  private AccountIds ids = AccountIds.IBAN;

  @Option(names = "--night", description = "Another night's transfers among the same accounts.")
  private int night;

  @Option(names = "--transfers", paramLabel = "N", description = "Default: 15 an account.")
  private @Nullable Long transfers;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description =
          "Instead of a load, send N a second to all banks together, and time the replies.")
  private @Nullable Integer rate;

  @Option(names = "--seconds", paramLabel = "N", description = "How long to keep up the rate.")
  private int seconds = 60;

  @Option(names = "--day", paramLabel = "DATE", description = "Every row's booking date.")
  private @Nullable LocalDate day;

  @Option(
      names = "--days",
      paramLabel = "N",
      description = "Spread a load's rows evenly over N booking days, which end with --day.")
  private int days = 1;

  @Option(names = "--transaction-ids", description = "Give each transfer an id.")
  private boolean transactionIds;

  @Option(names = "--only", paramLabel = "BANK", description = "Feed only this bank.")
  private @Nullable String only;

  @Override
  void run(Terminal terminal) {
    if (rate != null && (rate < 1 || seconds < 1 || transfers != null)) {
      throw new Failure(
          "--rate and --seconds must be positive, and take the place of --transfers.");
    }
    if (days < 1 || (days > 1 && (day == null || rate != null))) {
      throw new Failure("--days must be positive, needs --day, and does not go with --rate.");
    }
    if (month
        && (day == null
            || transfers != null
            || firstBankShare != null
            || !uneven.market().equals(Market.TIDY))) {
      throw new Failure("--month needs --day, and sets the transfers and the market itself.");
    }
    int clusters = k == null ? HardGraph.k(accounts) : k;
    int ringCount = rings == null ? clusters / 10 : rings;
    MadeUpGraph graph =
        new MadeUpGraph(
            accounts,
            clusters,
            ringCount,
            seed,
            mixing,
            processors,
            firstBankShare,
            ids,
            uneven.market(),
            scattered,
            families,
            month);
    long anAccount = month ? Month.TRANSFERS_AN_ACCOUNT : 15;
    long loaded = transfers == null ? anAccount * accounts : transfers;
    try (ClusterClient cluster = client()) {
      List<String> banks = only == null ? cluster.banks() : List.of(only);
      Feeder feeder =
          new Feeder(
              cluster,
              graph,
              banks,
              night,
              rate == null ? loaded : (long) rate * seconds,
              new Feeder.Columns(day, days, transactionIds || month));
      long began = System.nanoTime();
      long owned =
          rate == null
              ? feeder.load(terminal)
              : feeder.live(rate, Duration.ofSeconds(seconds), line -> terminal.print("%s", line));
      terminal.print("Fed %,d transfers in %.1f s.", owned, (System.nanoTime() - began) / 1e9);
    }
  }
}
