package org.crosscut.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.crosscut.cluster.ClusterFolder;
import org.crosscut.cluster.HostList;
import org.crosscut.cluster.Topology;
import org.crosscut.site.NodeConfig;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "hosts",
    description = {
      "Makes configuration, certificates and tokens for a list of real hosts.",
      "Copy DIR/nodes/NODE to each node's host, and run 'node' there."
    },
    footer = {
      "  printf 'hub h1\\nnorth h2\\nsouth h3\\n' > hosts.txt",
      "  crosscut hosts consortium hosts.txt --data /var/lib/crosscut"
    })
final class HostsCommand extends FolderAction {

  @Parameters(
      index = "1",
      paramLabel = "LIST",
      description = "A file with a line 'SITE HOST' for each node. A site's first nodes vote.")
  private Path list;

  @Option(
      names = "--voters",
      paramLabel = "N",
      description = "Voting nodes at each site. Default: 3.")
  private int voters = 3;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The first of a host's ports, and its HTTPS port. Default: 7400.")
  private int port = 7400;

  @Option(
      names = "--bind",
      paramLabel = "ADDRESS",
      description = "Where nodes listen. Default: 0.0.0.0, or loopback if all hosts are.")
  private @Nullable String bind;

  @Option(
      names = "--data",
      paramLabel = "FOLDER",
      description = "Nodes keep their data in FOLDER/NODE. Default: beside their configuration.")
  private @Nullable String data;

  @Option(names = "--audit", description = "Keep what 'export --audit' needs.")
  private boolean audit;

  @Mixin private PolicyFlags policy;

  @Override
  void run(Terminal terminal) throws IOException {
    Topology topology = HostList.parse(Files.readAllLines(list), voters, port);
    String address = Objects.requireNonNullElse(bind, topology.defaultBind());
    ClusterFolder made = new ClusterFolder(folder);
    made.make(
        topology,
        new ClusterFolder.Settings(
            address, data, null, audit, policy.applyTo(NodeConfig.Policy.DEFAULT)));
    Columns table = new Columns("HOST", "NODE", "ROLE", "CONFIG");
    for (List<NodeConfig.Member> site : topology.sites().values()) {
      for (NodeConfig.Member node : site) {
        table.add(
            node.host(), node.name(), node.voter() ? "voter" : "worker", made.config(node.name()));
      }
    }
    table.print(terminal);
  }
}
