package org.crosscut.cli;

import java.nio.file.Path;
import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.ingest.ClusterReceivers;
import org.crosscut.client.ingest.Doubts;
import org.crosscut.client.ingest.Ingest;
import org.crosscut.client.input.Piped;
import org.crosscut.client.input.TransferInput;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "ingest",
    description = {
      "Checks transfers, and then sends them to their banks.",
      "Running it again resumes, and doubles nothing."
    },
    footer = {
      "  crosscut ingest demo-cluster transfers/",
      "  crosscut ingest demo-cluster north.csv --source core --correct",
      "  crosscut ingest demo-cluster all-banks.csv.gz --rates EUR=1,USD=0.92",
      "  crosscut ingest demo-cluster export.csv --bank north --decimal comma \\",
      "      --columns from_account=IBAN,to_bank=BIC,to_account=Payee"
    })
final class IngestCommand extends FolderAction {

  @Parameters(index = "1", paramLabel = "INPUT", description = InputFlags.INPUT)
  private Path input;

  @Option(
      names = "--load-id",
      paramLabel = "ID",
      description = "Makes rows with no id a new load, even if equal ones were sent before.")
  private String loadId = "";

  @Option(
      names = "--resume",
      description =
          "Where a bank cannot tell whether it has some rows: it has, so add only the rest.")
  private boolean resume;

  @Option(
      names = "--as-new",
      description = "They are further transfers. Rows that are surely saved are still left out.")
  private boolean asNew;

  @Option(
      names = "--all-banks",
      description = "The file is for all banks, though it looks like one bank's own.")
  private boolean allBanks;

  @Option(
      names = "--source",
      paramLabel = "NAME",
      description =
          "The source of these rows, whose profile 'declare' may have stored (default: default).")
  private @Nullable String source;

  @Mixin private InputFlags flags;

  @Override
  void run(Terminal terminal) {
    input = Piped.kept(input);
    if (resume && asNew) {
      throw new Failure("--resume and --as-new say opposite things of the same rows. Give one.");
    }
    try (ClusterClient cluster = client().amongMembers()) {
      cluster.ownBanks().forEach(own -> cluster.site(own).keepReceipts(terminal));
      ClusterReceivers receivers = new ClusterReceivers(cluster, source, terminal);
      TransferInput transfers = TransferInput.open(input, flags.options(), receivers);
      if (allBanks) {
        transfers.requireForAllBanks();
      }
      if (transfers.files().getFirst().path().equals(input)) {
        transfers
            .files()
            .getFirst()
            .holder()
            .ifPresent(bank ->
                terminal.note(
                    "%s is %s's own file, and goes only there."
                        .formatted(input, cluster.banks().get(bank))));
      }
      try (Ingest checked = Ingest.check(transfers, loadId, terminal)) {
        if (!allBanks) {
          checked.refuseIfOneBanks();
        }
        receivers.requireSameProfileAt(checked.receivers());
        Doubts doubts = resume ? Doubts.SAVED : asNew ? Doubts.NEW : Doubts.REFUSE;
        Steps.ingest(cluster, checked, doubts, receivers.source(), terminal);
      }
    }
  }
}
