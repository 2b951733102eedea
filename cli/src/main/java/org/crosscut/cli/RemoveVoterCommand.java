package org.crosscut.cli;

import java.util.List;
import org.crosscut.cluster.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "remove-voter",
    description = {
      "Takes one voter, dead or alive, out of a running site for good.",
      "It stops, its certificates are revoked, and its data stays on its disk."
    },
    footer = {"  crosscut remove-voter demo-cluster north-1"})
final class RemoveVoterCommand extends FolderAction {
  @Parameters(index = "1", paramLabel = "NODE", description = "A voter that 'status' lists.")
  private String node;

  @Override
  void run(Terminal terminal) {
    try (LocalCluster cluster = localCluster()) {
      String site = cluster.client().file().siteOf(node);
      List<String> rest = cluster.voters(terminal).remove(node);
      terminal.print("%s is removed. %s goes on with %s.", node, site, String.join(", ", rest));
      if (cluster.client().file().link() == null) AddVoterCommand.printWhatToCopy(site, terminal);
    }
  }
}
