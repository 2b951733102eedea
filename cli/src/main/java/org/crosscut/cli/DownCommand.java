package org.crosscut.cli;

import org.crosscut.cluster.LocalCluster;
import picocli.CommandLine.Command;

@Command(
    name = "down",
    description = {"Stops a local cluster, and keeps its data."},
    footer = {"  crosscut down demo-cluster"})
final class DownCommand extends FolderAction {

  @Override
  void run(Terminal terminal) {
    try (LocalCluster cluster = localCluster()) {
      cluster.down();
      terminal.print("The cluster is down. Its data stays in %s.", folder);
    }
  }
}
