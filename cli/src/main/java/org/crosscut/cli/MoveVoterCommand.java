package org.crosscut.cli;

import java.util.List;
import org.crosscut.client.Failure;
import org.crosscut.cluster.LocalCluster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "move-voter",
    description = {
      "Gives a voter a new address. No other node restarts, at any site.",
      "On real hosts, stop it first. On a local cluster it restarts on other ports."
    },
    footer = {"  crosscut move-voter consortium north-2 10.1.0.9"})
final class MoveVoterCommand extends FolderAction {
  @Parameters(index = "1", paramLabel = "NODE", description = "A voter that 'status' lists.")
  private String node;

  @Parameters(
      index = "2",
      arity = "0..1",
      paramLabel = "HOST",
      description = "On real hosts: where it is to run.")
  private @Nullable String host;

  @Override
  void run(Terminal terminal) {
    try (LocalCluster cluster = localCluster()) {
      boolean local = cluster.client().file().link() != null;
      if (local == (host != null)) {
        throw new Failure(
            folder
                + (local
                    ? " is a local cluster, which has no hosts."
                    : " describes real hosts. Name the new HOST."));
      }
      if (host == null) {
        cluster.voters(terminal).moveHere(node);
        terminal.print("%s has moved: see cluster.json.", node);
      } else {
        HostsCommand.printNodes(
            cluster.folder(), List.of(cluster.voters(terminal).moveTo(node, host)), terminal);
        terminal.print("Start it there with these settings and keys.");
        AddVoterCommand.printWhatToCopy(cluster.client().file().siteOf(node), terminal);
      }
    }
  }
}
