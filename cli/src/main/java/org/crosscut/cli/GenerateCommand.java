package org.crosscut.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.lab.generate.AccountIds;
import org.crosscut.lab.generate.Amounts;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.DatasetFiles;
import org.crosscut.lab.generate.HardGraph;
import org.crosscut.lab.generate.Payments;
import org.crosscut.lab.generate.RingShape;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "generate",
    description =
        "Writes synthetic transfers, one CSV a bank, and their planted clusters to FOLDER.truth.csv.",
    showDefaultValues = true,
    footer = {
      "  crosscut generate transfers",
      "  crosscut generate big --accounts 3333333 --transfers 50000000 --k 2000",
      "  crosscut generate tonight --transfers 30000 --night 1",
      "  crosscut generate hard --graph processors"
    })
final class GenerateCommand extends Action {
  /** The options that a hard graph sets for itself. */
  private static final List<String> PAYMENTS_OPTIONS =
      List.of(
          "--transfers",
          "--k",
          "--banks",
          "--rings",
          "--shapes",
          "--mixing",
          "--spread",
          "--cap",
          "--night");

  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "FOLDER")
  private Path folder;

  @Option(names = "--accounts", paramLabel = "N", description = "Accounts.")
  private int accounts = HardGraph.STANDARD_ACCOUNTS;

  @Option(names = "--transfers", paramLabel = "N", description = "Default: 15 an account.")
  private @Nullable Long transfers;

  @Option(
      names = "--k",
      description = "Planted clusters, a tenth of them rings. Default: one for 1000 accounts.")
  private @Nullable Integer k;

  @Option(names = "--seed", description = "Fixes the accounts, the clusters and the transfers.")
  private long seed = 1;

  @Option(names = "--banks", paramLabel = "N", description = "Banks, up to 256.")
  private int banks = 9;

  @Option(names = "--rings", paramLabel = "N", description = "Rings, in place of k / 10.")
  private @Nullable Integer rings;

  @Option(
      names = "--shapes",
      split = ",",
      defaultValue = "web",
      paramLabel = "SHAPE",
      description = "The rings' shapes, in turn: ${COMPLETION-CANDIDATES}.")
  private List<RingShape> shapes;

  @Option(names = "--mixing", description = "The share of transfers that leave their community.")
  private double mixing = 0.2;

  @Option(names = "--spread", description = "The deviation of log amounts; 0 makes them equal.")
  private double spread = 1.5;

  @Option(names = "--cap", description = "The largest ordinary amount.")
  private double cap = Double.POSITIVE_INFINITY;

  @Mixin private MarketOptions uneven;

  @Option(names = "--ids", description = "How accounts are named: ${COMPLETION-CANDIDATES}.")
  private AccountIds ids = AccountIds.NUMBERS;

  @Option(names = "--night", description = "Another night's transfers among the same accounts.")
  private int night;

  @Option(
      names = "--graph",
      paramLabel = "NAME",
      description = "A hard graph instead: ${COMPLETION-CANDIDATES}.")
  private @Nullable HardGraph graph;

  @Option(names = "--no-mirrors", description = "Write each transfer to its payer's bank only.")
  private boolean noMirrors;

  @Option(names = "--only", paramLabel = "BANK", description = "Write only this bank's file.")
  private @Nullable String only;

  @Override
  void run(Terminal terminal) throws IOException {
    int clusters = k == null ? HardGraph.k(accounts) : k;
    Dataset dataset = graph == null ? payments(clusters) : hardGraph(graph);
    if (only == null) {
      DatasetFiles.write(dataset, folder, !noMirrors, ids);
    } else if (dataset.bankNames().contains(only)) {
      int[] bank = {dataset.bankNames().indexOf(only)};
      DatasetFiles.writeBanks(dataset, bank, folder, !noMirrors, ids);
    } else {
      throw new Failure("--only must be one of " + String.join(", ", dataset.bankNames()));
    }
    terminal.print("Wrote %s. Cluster it with --k %d.", folder, clusters);
  }

  private Dataset payments(int clusters) {
    Payments payments =
        new Payments(accounts, transfers == null ? 15L * accounts : transfers, clusters, seed)
            .banks(banks)
            .market(uneven.market())
            .shapes(shapes)
            .mixing(mixing)
            .amounts(Amounts.logNormal(spread, cap))
            .night(night);
    return (rings == null ? payments : payments.rings(rings)).build();
  }

  private Dataset hardGraph(HardGraph chosen) {
    for (String option :
        Stream.concat(PAYMENTS_OPTIONS.stream(), MarketOptions.NAMES.stream()).toList()) {
      if (spec.commandLine().getParseResult().hasMatchedOption(option)) {
        throw new Failure(option + " cannot be used with --graph, which sets it.");
      }
    }
    return chosen.build(accounts, seed);
  }
}
