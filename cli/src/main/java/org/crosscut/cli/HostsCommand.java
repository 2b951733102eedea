package org.crosscut.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.cluster.ClusterFolder;
import org.crosscut.cluster.NewStandby;
import org.crosscut.cluster.SiteKeys;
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
      "With --site it makes only that site's, and 'trust' takes the others' certificates.",
      "Copy DIR/nodes/NODE to each node's host, and run 'node' there.",
      "On an existing DIR it adds the standby hub that the list now has."
    },
    footer = {
      "  printf 'hub h1\\nnorth h2\\nsouth h3\\n' > hosts.txt",
      "  crosscut hosts north hosts.txt --site north --data /var/lib/crosscut"
    })
final class HostsCommand extends FolderAction {

  @Parameters(
      index = "1",
      paramLabel = "LIST",
      description =
          "A file with a line 'SITE HOST' for each node. A site's first nodes vote. The sites hub and standby are the hubs.")
  private Path list;

  @Option(
      names = "--site",
      paramLabel = "SITE",
      description = "Make only this site's keys, secret and tokens. Default: every site's.")
  private @Nullable String site;

  @Option(
      names = "--like",
      paramLabel = "FILE",
      description =
          "With --site, to replace a lost folder or ca.key: keep the nodes that this voter's node.json has.")
  private @Nullable Path like;

  @Mixin private ListFlags layout;

  @Option(
      names = "--bind",
      paramLabel = "ADDRESS",
      description =
          "Where nodes listen. Default: 0.0.0.0, or 127.0.0.1 if each host is that or localhost.")
  private @Nullable String bind;

  @Option(
      names = "--data",
      paramLabel = "FOLDER",
      description = "Nodes keep their data in FOLDER/NODE. Default: beside their configuration.")
  private @Nullable String data;

  @Option(names = "--audit", description = "Keep what 'export --audit' needs.")
  private boolean audit;

  @Option(names = "--capture", description = ClusterFlags.CAPTURE)
  private boolean capture;

  @Mixin private PolicyFlags policy;

  @Override
  void run(Terminal terminal) throws IOException {
    NodeConfig before = like == null ? null : NodeConfig.read(like);
    if (before != null && !before.site().equals(site))
      throw new Failure("--like needs --site " + before.site() + ".");
    Topology topology = before == null ? layout.read(list) : layout.read(list).withNodesOf(before);
    String address = Objects.requireNonNullElse(bind, topology.defaultBind());
    ClusterFolder made = new ClusterFolder(folder);
    if (before == null && made.isMade() && topology.sites().containsKey(NodeConfig.STANDBY)) {
      addStandby(made, topology, terminal);
      return;
    }
    Set<String> own = site == null ? topology.sites().keySet() : Set.of(site);
    made.make(
        topology,
        new ClusterFolder.Settings(
            address, data, null, audit, capture, policy.applyTo(NodeConfig.Policy.DEFAULT)),
        own);
    if (before != null) made.takeVotersOf(before);
    printNodes(
        made, own.stream().flatMap(name -> topology.members(name).stream()).toList(), terminal);
    if (site != null) {
      terminal.print(
          "Send %s to the other sites, and give theirs to 'crosscut trust'. Its SHA-256 is%n%s",
          made.certificate(site), SiteKeys.fingerprint(made, site));
    }
  }

  /** Adding a standby changes no setting, so an option must not seem to. */
  private void requireAsAsked(NodeConfig node) {
    Map<String, Boolean> differs = new TreeMap<>();
    differs.put("policy", !policy.applyTo(node.policy()).equals(node.policy()));
    differs.put("bind", bind != null && !bind.equals(node.bind()));
    differs.put("data", data != null && !Path.of(data, node.name()).equals(Path.of(node.data())));
    differs.put("audit", audit && !node.audit());
    differs.put("capture", capture && !node.capture());
    differs.values().removeIf(each -> !each);
    if (!differs.isEmpty()) {
      throw new Failure(
          ("%s has another %s than these options give, and nothing was changed. 'hosts' changes no"
                  + " setting in an existing folder: edit each node.json, or leave the options out.")
              .formatted(node.name(), String.join(" and ", differs.keySet())));
    }
  }

  private void addStandby(ClusterFolder made, Topology topology, Terminal terminal) {
    boolean known = ClusterFile.read(folder).hubs().contains(NodeConfig.STANDBY);
    boolean own = NewStandby.onHosts(made, topology, site, this::requireAsAsked);
    if (known) {
      terminal.print("%s has its standby already, so no node.json was changed.", folder);
      return;
    }
    if (own) {
      printNodes(made, topology.members(NodeConfig.STANDBY), terminal);
    } else {
      terminal.print("Added the standby's addresses. Give its standby.pem to 'crosscut trust'.");
    }
    terminal.print(
        "Then copy each bank's node.json and keys to its voters, and restart them one at a time.");
  }

  static void printNodes(ClusterFolder made, List<NodeConfig.Member> nodes, Terminal terminal) {
    Columns table = new Columns("HOST", "NODE", "ROLE", "CONFIG");
    for (NodeConfig.Member node : nodes) {
      table.add(
          node.host(), node.name(), node.voter() ? "voter" : "worker", made.config(node.name()));
    }
    table.print(terminal);
  }
}
