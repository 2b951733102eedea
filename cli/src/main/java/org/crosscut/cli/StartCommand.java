package org.crosscut.cli;

import org.crosscut.cluster.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "start",
    description = {"Starts one stopped node of a local cluster, at its old address."},
    footer = {"  crosscut start demo-cluster north-2"})
final class StartCommand extends FolderAction {

  @Parameters(index = "1", paramLabel = "NODE", description = "A name that 'status' lists.")
  private String node;

  @Override
  void run(Terminal terminal) {
    try (LocalCluster cluster = localCluster()) {
      boolean wasRunning = cluster.isRunning(node);
      cluster.start(node, terminal);
      terminal.print(wasRunning ? "%s was already running." : "%s is running.", node);
    }
  }
}
