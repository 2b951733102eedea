package org.crosscut.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.Repairs;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "replace",
    description = {
      "Gives a node of a local cluster an empty disk, and waits until it has caught up."
    },
    footer = {"  crosscut replace demo-cluster north-2"})
final class ReplaceCommand extends FolderAction {

  @Parameters(index = "1", paramLabel = "NODE", description = "A name that 'status' lists.")
  private String node;

  @Override
  void run(Terminal terminal) {
    try (LocalCluster cluster = localCluster()) {
      Path old = Repairs.replace(cluster, node, terminal);
      terminal.print("%s has caught up on a new disk.", node);
      if (Files.exists(old)) {
        terminal.print("Its old one is in %s, and can be deleted.", old);
      }
    }
  }
}
