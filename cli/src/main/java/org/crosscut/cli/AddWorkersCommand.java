package org.crosscut.cli;

import java.util.List;
import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.cluster.ClusterFolder;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.NewWorkers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "add-workers",
    description = {
      "Adds workers to a running site. No other node changes or restarts.",
      "On real hosts, copy DIR/nodes/NODE to each worker's host, and run 'node' there."
    },
    footer = {
      "  crosscut add-workers demo-cluster north --count 2",
      "  crosscut add-workers consortium north 10.1.0.5 10.1.0.6"
    })
final class AddWorkersCommand extends FolderAction {

  @Parameters(index = "1", paramLabel = "SITE", description = "A bank, or hub.")
  private String site;

  @Parameters(index = "2..*", paramLabel = "HOST", description = "On real hosts: one a worker.")
  private List<String> hosts = List.of();

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "On a local cluster: how many. Default: 1.")
  private @Nullable Integer count;

  @Override
  void run(Terminal terminal) {
    if (ClusterFile.read(folder).link() == null) {
      addOnHosts(terminal);
    } else {
      addHere(terminal);
    }
  }

  private void addOnHosts(Terminal terminal) {
    if (hosts.isEmpty() || count != null) {
      throw new Failure(folder + " describes real hosts. Name a HOST for each new worker.");
    }
    ClusterFolder made = new ClusterFolder(folder);
    HostsCommand.printNodes(made, NewWorkers.onHosts(made, site, hosts), terminal);
  }

  private void addHere(Terminal terminal) {
    if (!hosts.isEmpty()) {
      throw new Failure(folder + " is a local cluster, which has no hosts. Use --count.");
    }
    if (count != null && count < 1) {
      throw new Failure("--count must be at least 1, got " + count + ".");
    }
    try (LocalCluster cluster = localCluster()) {
      List<String> added = cluster.addWorkers(site, count == null ? 1 : count, terminal);
      terminal.print("%s joined %s.", String.join(", ", added), site);
    }
  }
}
