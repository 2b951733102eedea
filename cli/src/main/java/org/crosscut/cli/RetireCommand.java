package org.crosscut.cli;

import java.util.List;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.Retirement;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "retire",
    description = {
      "Takes a worker out of its site for good, so that 'status' no longer expects it.",
      "On real hosts, stop it first."
    },
    footer = {"  crosscut retire demo-cluster north-4"})
final class RetireCommand extends FolderAction {

  @Parameters(index = "1", paramLabel = "NODE", description = "A worker that 'status' lists.")
  private String node;

  @Override
  void run(Terminal terminal) {
    try (LocalCluster cluster = localCluster()) {
      List<String> changed = Retirement.retire(cluster, node);
      terminal.print("%s is retired.", node);
      if (!changed.isEmpty()) {
        terminal.print(
            "The metrics count it as down until these nodes restart with their new node.json: %s.",
            String.join(", ", changed));
      }
    }
  }
}
