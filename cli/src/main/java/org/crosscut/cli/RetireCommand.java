package org.crosscut.cli;

import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.Retirement;
import org.crosscut.cluster.SiteKeys;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "retire",
    description = {
      "Takes a worker out of its site for good, and revokes its certificates.",
      "On real hosts, stop it first."
    },
    footer = {"  crosscut retire demo-cluster north-4"})
final class RetireCommand extends FolderAction {

  @Parameters(index = "1", paramLabel = "NODE", description = "A worker that 'status' lists.")
  private String node;

  @Override
  void run(Terminal terminal) {
    try (LocalCluster cluster = localCluster()) {
      String site = cluster.client().file().siteOf(node);
      Retirement.retire(cluster, node);
      terminal.print("%s is retired.", node);
      if (cluster.client().file().link() == null) {
        terminal.print(
            "Its keys work until you copy %s to the key folder of %s's voters. None need restart.",
            SiteKeys.retiredFile(cluster.folder(), site), site);
      }
    }
  }
}
