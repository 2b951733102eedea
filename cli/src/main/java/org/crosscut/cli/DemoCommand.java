package org.crosscut.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.crosscut.client.export.PagedTable;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.ingest.Ingest;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.TransferInput;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.TemporaryCluster;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.Payments;
import org.crosscut.lab.generate.Weeks;
import org.crosscut.protocol.Manifest;
import org.crosscut.site.NodeConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
    name = "demo",
    description =
        "Makes a small graph, clusters it with nine banks and a hub, and shows the result.",
    footer = {"  crosscut demo", "  crosscut demo --wait > demo.log &"})
final class DemoCommand extends Action {
  private static final int ACCOUNTS = 20_000;
  private static final int TRANSFERS = 300_000;
  private static final int K = 40;
  private static final long SEED = 1;
  private static final int CLUSTERS_SHOWN = 8;
  private static final int FLOWS = 5;
  private static final double AMOUNT_LAUNDERED = 2000;

  @Option(
      names = "--wait",
      description = "Keep serving the console until interrupted, even without a terminal.")
  private boolean wait;

  @Override
  void run(Terminal terminal) throws IOException, InterruptedException {
    try (TemporaryCluster temporary = new TemporaryCluster()) {
      Path folder = temporary.scratch("transfers");
      writeTransfers(folder);
      terminal.print(
          "Made %,d accounts in communities, with a few rings and flows across banks.", ACCOUNTS);
      TransferInput input = TransferInput.open(folder, InputOptions.DEFAULT);
      LocalCluster cluster = temporary.cluster();
      Steps.up(cluster, ClusterSpec.of(input.banks(), 1).forSmallGraphs(), terminal);
      ClusterClient client = cluster.client();
      Steps.ingest(client, Ingest.check(input, "", terminal), terminal);
      Manifest manifest = Steps.round(client, RoundRequest.of(K), terminal);
      showTightest(PagedTable.clusters(client.hub(), manifest.id()).rows(), terminal);
      PagedTable.flows(client.hub(), manifest.id())
          .ifPresent(flows -> showFlows(flows.rows(), terminal));
      offerConsole(client.file(), terminal);
    }
  }

  private static void writeTransfers(Path folder) throws IOException {
    Dataset dataset = new Payments(ACCOUNTS, TRANSFERS, K, SEED).build();
    Weeks weeks = Weeks.of(dataset);
    weeks.launder(FLOWS, AMOUNT_LAUNDERED);
    Files.createDirectories(folder);
    for (int bank = 0; bank < dataset.banks(); bank++) {
      Files.write(
          folder.resolve(dataset.bankNames().get(bank) + ".csv"),
          weeks.csv(bank, weeks.payments()));
    }
  }

  private static void showFlows(List<JsonNode> flows, Terminal terminal) {
    terminal.print("%nThe strongest flows of new payments among accounts in ordinary use:%n");
    Columns table = new Columns("FLOW", "SHAPE", "ACCOUNTS", "BANKS", "SCORE");
    flows.stream()
        .limit(FLOWS)
        .forEach(row ->
            table.add(
                row.path("id").asString(),
                row.path("shape").asString(),
                row.path("accounts").asInt(),
                row.path("banks").asInt(),
                Math.round(row.path("score").asDouble())));
    table.print(terminal);
    flows.stream()
        .limit(1)
        .forEach(row ->
            terminal.print("%n%s: %s", row.path("id").asString(), row.path("reason").asString()));
  }

  private static void showTightest(List<JsonNode> clusters, Terminal terminal) {
    terminal.print("%nThe clusters that keep most money among themselves. Small ones are rings:%n");
    Columns table = new Columns("CLUSTER", "ACCOUNTS", "BANKS", "VOLUME", "CONDUCTANCE");
    clusters.stream()
        .filter(row -> row.path("cluster").asInt() < K)
        .sorted(Comparator.comparingDouble(row -> row.path("conductance").asDouble()))
        .limit(CLUSTERS_SHOWN)
        .forEach(row ->
            table.add(
                row.path("cluster").asInt(),
                row.path("accounts").asLong(),
                row.path("banks").asInt(),
                String.format(Locale.ROOT, "%,.0f", row.path("volume").asDouble()),
                String.format(Locale.ROOT, "%.4f", row.path("conductance").asDouble())));
    table.print(terminal);
  }

  private void offerConsole(ClusterFile cluster, Terminal terminal) throws InterruptedException {
    if (!wait && !Terminal.isInteractive()) {
      terminal.print("%nTo explore this in the web console, run it on a terminal or add --wait.");
      return;
    }
    terminal.print("%nExplore it in the web console:");
    terminal.print("  the hub's view:  %s", consoleOf(cluster.site(NodeConfig.HUB)));
    terminal.print("  a bank's view:   %s", consoleOf(cluster.site(cluster.banks().getFirst())));
    terminal.print("The certificates are the demo's own, so your browser will warn about them.");
    terminal.print("Press %s to stop the cluster and delete it.", wait ? "Ctrl-C" : "Enter");
    if (wait) {
      Thread.currentThread().join();
    }
    IO.readln();
  }

  /** A browser sends no fragment to the server, so the token stays out of its logs. */
  private static String consoleOf(ClusterFile.Site site) {
    return site.nodes().getFirst().url() + "/#token=" + site.token();
  }
}
