package org.crosscut.cli;

import java.io.IOException;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.cluster.ClusterFolder;
import org.crosscut.cluster.SiteKeys;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "renew",
    description = {"Gives one node a new key and certificate. No node restarts."},
    footer = {"  crosscut renew demo-cluster north-2"})
final class RenewCommand extends FolderAction {

  @Parameters(index = "1", paramLabel = "NODE", description = "A name that 'status' lists.")
  private String node;

  @Override
  void run(Terminal terminal) throws IOException {
    ClusterFolder made = new ClusterFolder(folder);
    terminal.print("%s's new certificate is valid until %s.", node, SiteKeys.renew(made, node));
    if (ClusterFile.read(folder).link() == null) {
      terminal.note(
          "Copy node.key, node.pem and ca.pem from %s to its host, and no other file: the host's may be newer."
              .formatted(made.keys(node)));
    }
  }
}
