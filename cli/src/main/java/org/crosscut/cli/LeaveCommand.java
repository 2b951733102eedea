package org.crosscut.cli;

import org.crosscut.client.http.ClusterFile;
import org.crosscut.cluster.Admissions;
import org.crosscut.cluster.ClusterFolder;
import org.crosscut.cluster.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "leave",
    description = {
      "Has a bank leave a running cluster for good, on behalf of each bank that DIR has a token for.",
      "It leaves on its own admin's word, or on that of all the others, once no round is running.",
      "On a local cluster this also stops it. Its data stays."
    },
    footer = {"  crosscut leave demo-cluster west"})
final class LeaveCommand extends FolderAction {
  @Parameters(
      index = "1",
      paramLabel = "BANK",
      description = "The member. For a bank that has yet to join, this takes back 'admit'.")
  private String bank;

  @Override
  void run(Terminal terminal) {
    if (ClusterFile.read(folder).link() != null) {
      try (LocalCluster cluster = localCluster()) {
        cluster.leave(bank, terminal);
      }
    } else {
      Admissions admissions = new Admissions(new ClusterFolder(folder), terminal);
      if (!admissions.release(bank)) {
        terminal.print(
            "%s leaves once all the other members' admins, or its own, have said so too.", bank);
        return;
      }
      admissions.unlist(bank);
    }
    terminal.print("%s is no member.", bank);
  }
}
