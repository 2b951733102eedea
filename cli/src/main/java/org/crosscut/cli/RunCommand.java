package org.crosscut.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.crosscut.client.Failure;
import org.crosscut.client.Tasks;
import org.crosscut.client.export.Export;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.ingest.Ingest;
import org.crosscut.client.input.Piped;
import org.crosscut.client.input.TransferInput;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.TemporaryCluster;
import org.crosscut.cluster.Topology;
import org.crosscut.protocol.Manifest;
import org.crosscut.site.node.Node;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "run",
    description = {
      "Clusters INPUT on a temporary local cluster: up, ingest, round, export and down."
    },
    footer = {
      "  crosscut run transfers/ --k 100 --out result/",
      "  crosscut run transfers.csv.gz --k 2000 --out result/ --wan --audit"
    })
final class RunCommand extends Action {
  /** Below this, starting the banks costs more than their part of the round. */
  private static final long SMALL_ROWS = 400_000;

  @Parameters(index = "0", paramLabel = "INPUT", description = InputFlags.INPUT)
  private Path input;

  @Mixin private RoundFlags round;
  @Mixin private ExportFlags export;
  @Mixin private ClusterFlags shape;
  @Mixin private InputFlags reading;

  @Option(
      names = "--load-id",
      paramLabel = "ID",
      description = "Makes this a new load, even of transfers that were sent before.")
  private String loadId = "";

  @Option(names = "--all-banks", description = "INPUT is one file for all banks.")
  private boolean allBanks;

  @Override
  void run(Terminal terminal) throws IOException {
    input = Piped.kept(input);
    RoundRequest request = round.request();
    List<String> banks = shape.banks();
    TransferInput transfers =
        banks == null ? discover() : TransferInput.open(input, reading.options(), banks);
    if (allBanks) {
      transfers.requireForAllBanks();
    }
    ClusterSpec spec = shape.applyTo(ClusterSpec.of(transfers.banks(), 1));
    try (TemporaryCluster temporary =
        new TemporaryCluster("-D" + Node.ONE_ROUND_PROPERTY + "=true")) {
      LocalCluster cluster = temporary.cluster().repeatable();
      Ingest checked = checkAndStart(transfers, cluster, spec, terminal);
      Steps.ingest(cluster.client(), checked, terminal);
      Manifest manifest = Steps.round(cluster.client(), request, terminal);
      export.export(cluster.client(), manifest.id(), spec.audit(), terminal);
    }
  }

  /** The cluster starts as soon as the input is known to be large, while the rest is checked. */
  private Ingest checkAndStart(
      TransferInput transfers, LocalCluster cluster, ClusterSpec spec, Terminal terminal)
      throws IOException {
    CompletableFuture<Boolean> large = new CompletableFuture<>();
    LongConsumer onRows =
        rows -> {
          if (rows > SMALL_ROWS) large.complete(true);
        };
    CompletableFuture<Ingest> checked =
        CompletableFuture.supplyAsync(
            () -> Ingest.checkAsOnlyLoad(transfers, loadId, terminal, onRows),
            Thread.ofPlatform().daemon()::start);
    Tasks.result(CompletableFuture.anyOf(checked, large));
    Export.prepare(export.out, input);
    Steps.up(cluster, large.isDone() ? spec : spec.forSmallGraphs(), terminal);
    return Tasks.result(checked);
  }

  private TransferInput discover() {
    TransferInput transfers = TransferInput.open(input, reading.options());
    int banks = transfers.banks().size();
    if (banks == 0) {
      throw new Failure(input + " holds no transfers.");
    }
    if (banks > Topology.MOST_BANKS) {
      throw new Failure(
          "%s names %,d banks, but a cluster has at most %d. Choose the members with --banks, and add --outsiders."
              .formatted(input, banks, Topology.MOST_BANKS));
    }
    return transfers;
  }
}
