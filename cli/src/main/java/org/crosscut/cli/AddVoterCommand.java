package org.crosscut.cli;

import java.util.List;
import java.util.Objects;
import org.crosscut.client.Failure;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.VoterChanges;
import org.crosscut.site.NodeConfig.Member;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "add-voter",
    description = {
      "Adds one voter to a running site. It copies the site's data before it counts.",
      "On real hosts, name its HOST, start it there, and run this again without HOST."
    },
    footer = {
      "  crosscut add-voter demo-cluster north",
      "  crosscut add-voter consortium north 10.1.0.4"
    })
final class AddVoterCommand extends FolderAction {
  @Parameters(index = "1", paramLabel = "SITE", description = "A bank, hub or standby.")
  private String site;

  @Parameters(
      index = "2",
      arity = "0..1",
      paramLabel = "HOST",
      description = "On real hosts: where it is to run.")
  private @Nullable String host;

  @Override
  void run(Terminal terminal) {
    try (LocalCluster cluster = localCluster()) {
      if (cluster.client().file().link() == null) {
        addOnHosts(cluster, terminal);
      } else if (host == null) {
        terminal.print("%s is a voter of %s.", cluster.voters(terminal).addHere(site), site);
      } else {
        throw new Failure(folder + " is a local cluster, which has no hosts.");
      }
    }
  }

  private void addOnHosts(LocalCluster cluster, Terminal terminal) {
    VoterChanges voters = cluster.voters(terminal);
    Member newcomer = voters.newcomer(site).orElse(null);
    if (newcomer == null && host == null) {
      throw new Failure(folder + " describes real hosts. Name the new voter's HOST.");
    } else if (newcomer == null) {
      HostsCommand.printNodes(
          cluster.folder(), List.of(voters.makeOn(site, Objects.requireNonNull(host))), terminal);
      terminal.print("Start it on its host. Then run: crosscut add-voter %s %s", folder, site);
    } else if (host == null || host.equals(newcomer.host())) {
      voters.seat(newcomer.name());
      terminal.print("%s is a voter of %s.", newcomer.name(), site);
      printWhatToCopy(site, terminal);
    } else {
      throw new Failure(
          "%s is still being added. Finish that by running this without HOST, or give it up with 'remove-voter'."
              .formatted(newcomer.name()));
    }
  }

  static void printWhatToCopy(String site, Terminal terminal) {
    terminal.print(
        "Copy each node.json of %s to its host, for its next start. None need restart.", site);
  }
}
