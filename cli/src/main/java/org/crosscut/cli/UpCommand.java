package org.crosscut.cli;

import java.util.List;
import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "up",
    description = {
      "Starts a cluster on this machine, each node in its own process.",
      "On an existing DIR it starts the same cluster again."
    },
    footer = {
      "  crosscut up demo-cluster --banks north,south,east --wan",
      "  crosscut up nightly --banks a,b --schedule 02:30 --schedule-k 2000 --window-days 30"
    })
final class UpCommand extends FolderAction {

  private static final int NODES_A_SITE = 3;

  @Mixin private ClusterFlags flags;

  @Override
  void run(Terminal terminal) {
    try (LocalCluster cluster = localCluster()) {
      Steps.up(
          cluster,
          flags.applyTo(cluster.spec().orElseGet(this::newSpec)),
          flags::applyToNode,
          terminal);
      terminal.print("Addresses and tokens are in %s.", folder.resolve(ClusterFile.NAME));
    }
  }

  private ClusterSpec newSpec() {
    List<String> banks = flags.banks();
    if (banks == null) {
      throw new Failure(folder + " holds no cluster yet. Name its banks with --banks a,b,c.");
    }
    return ClusterSpec.of(banks, NODES_A_SITE);
  }
}
