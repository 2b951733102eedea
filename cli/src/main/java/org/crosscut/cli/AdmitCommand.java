package org.crosscut.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.cluster.Admissions;
import org.crosscut.cluster.ClusterFolder;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.SiteKeys;
import org.crosscut.cluster.Topology;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "admit",
    description = {
      "Admits a bank to a running cluster, on behalf of each bank that DIR has a token for.",
      "It joins once every member's admin has done so, and no round is running.",
      "On a local cluster this also makes and starts it."
    },
    footer = {
      "  crosscut admit demo-cluster west",
      "  crosscut admit north west --hosts hosts.txt --certificate received/west.pem"
    })
final class AdmitCommand extends FolderAction {
  @Parameters(
      index = "1",
      paramLabel = "BANK",
      description =
          "The new bank. For a member, this takes back a 'leave' that has yet to take effect.")
  private String bank;

  @Option(
      names = "--hosts",
      paramLabel = "LIST",
      description = "On real hosts: the cluster's list, with the new bank's lines last.")
  private @Nullable Path list;

  @Option(
      names = "--certificate",
      paramLabel = "BANK.pem",
      description = "On real hosts: that of its authority. Default: make its keys in DIR.")
  private @Nullable Path certificate;

  @Mixin private ListFlags layout;

  @Override
  void run(Terminal terminal) throws IOException {
    if (ClusterFile.read(folder).link() == null) {
      admitOnHosts(terminal);
      return;
    }
    if (list != null || certificate != null) {
      throw new Failure(folder + " is a local cluster, which needs no --hosts or --certificate.");
    }
    try (LocalCluster cluster = localCluster()) {
      cluster.admit(bank, terminal);
    }
    terminal.print("%s is a member.", bank);
  }

  private void admitOnHosts(Terminal terminal) throws IOException {
    ClusterFolder made = new ClusterFolder(folder);
    Admissions admissions = new Admissions(made, terminal);
    List<String> listed = null;
    if (list != null) {
      Topology topology = layout.read(list);
      listed = topology.banks();
      if (admissions.list(bank, topology, certificate)) {
        HostsCommand.printNodes(made, topology.members(bank), terminal);
        terminal.print("Start these nodes, and then give this command again to admit %s.", bank);
        return;
      }
    } else if (certificate != null || !ClusterFile.read(folder).banks().contains(bank)) {
      throw new Failure("name the list that has the hosts of %s, with --hosts.".formatted(bank));
    }
    terminal.print(
        "The SHA-256 of %s's certificate is%n%s", bank, SiteKeys.fingerprint(made, bank));
    terminal.print(
        "%s %s",
        bank,
        admissions.admit(bank, listed)
            ? "is a member."
            : "joins once every member's admin has admitted it, and no round is running.");
  }
}
