package org.crosscut.cli;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.crosscut.base.Release;
import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.client.http.Probe;
import org.crosscut.cluster.Link;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.protocol.control.HubSite;
import org.crosscut.site.http.NodeStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = {"Shows each node's health, at the sites that DIR has a token for."},
    footer = {"  crosscut status demo-cluster", "  crosscut status demo-cluster --check || alert"})
final class StatusCommand extends FolderAction {

  private static final String READY = "ready";

  @Option(
      names = "--check",
      description = "Fail unless every node is ready, hears every site and has no trouble.")
  private boolean check;

  @Override
  void run(Terminal terminal) {
    try (LocalCluster local = localCluster();
        ClusterClient cluster = client()) {
      boolean isLocal = cluster.file().link() != null;
      Map<String, Probe> probes = cluster.probes();
      List<ClusterFile.Node> nodes = ownNodes(cluster);
      Columns table = new Columns("SITE", "NODE", "ROLE", "STATE", "PID", "URL", "NOTES");
      int healthy = 0;
      for (ClusterFile.Node node : nodes) {
        String site = cluster.file().siteOf(node.name());
        Optional<Probe> probe = Optional.ofNullable(probes.get(node.name()));
        Optional<NodeStatus> own = probe.flatMap(Probe::status);
        boolean stopped = isLocal && !local.isRunning(node.name());
        String state = stopped ? "stopped" : state(site, node, probes);
        table.add(
            site,
            node.name(),
            role(node, own),
            state,
            stopped || node.pid() == null ? "-" : node.pid(),
            Objects.requireNonNullElse(node.url(), "-"),
            own.map(StatusCommand::notes).or(() -> probe.flatMap(Probe::obstacle)).orElse(""));
        boolean hearsAll = own.map(NodeStatus::healthy).orElse(true);
        healthy += state.equals(READY) && hearsAll ? 1 : 0;
      }
      table.print(terminal);
      if (isLocal) {
        printLink(local, terminal);
      }
      if (cluster.file().hubs().size() > 1) {
        printPublisher(probes, terminal);
      }
      printLevels(probes, terminal);
      printTraces(probes, terminal);
      terminal.print("%d of %d nodes are healthy.", healthy, nodes.size());
      if (check && healthy < nodes.size()) {
        throw new Failure("the cluster is not healthy.");
      }
    }
  }

  private static List<ClusterFile.Node> ownNodes(ClusterClient cluster) {
    List<ClusterFile.Node> nodes =
        cluster.file().sites().keySet().stream()
            .filter(cluster::hasToken)
            .flatMap(site -> cluster.file().site(site).all())
            .toList();
    if (nodes.isEmpty()) {
      throw new Failure(cluster.folder().resolve(ClusterFile.NAME) + " has no site's token.");
    }
    return nodes;
  }

  private static String role(ClusterFile.Node node, Optional<NodeStatus> own) {
    if (node.url() == null) {
      return "worker";
    }
    return own.filter(NodeStatus::leads).isPresent() ? "leader" : "voter";
  }

  /** A worker serves no HTTP, so its leader speaks for it. */
  private static String state(String site, ClusterFile.Node node, Map<String, Probe> probes) {
    Probe own = probes.get(node.name());
    if (own != null) {
      return own.status()
          .map(status -> status.ready() ? READY : "not ready")
          .orElse(own.obstacle().isPresent() ? "refused" : "silent");
    }
    boolean seen =
        probes.values().stream()
            .flatMap(probe -> probe.status().stream())
            .anyMatch(status -> status.site().equals(site) && status.vouchesFor(node.name()));
    return seen ? READY : "silent";
  }

  private static String notes(NodeStatus status) {
    List<String> notes = new ArrayList<>();
    if (status.takingOver()) {
      notes.add("is taking over");
    }
    status.troubles().forEach(trouble -> notes.add(trouble.detail()));
    if (!Release.VERSION.equals(status.version())) {
      notes.add("runs " + status.version());
    }
    if (!status.ready()) {
      notes.add(status.log());
    }
    if (status.stale()) {
      notes.add(
          status.refusal() == null
              ? "stale"
              : "stale, since a round was refused: " + status.refusal());
    }
    if (!status.unreachable().isEmpty()) {
      notes.add("cannot reach " + String.join(", ", status.unreachable()));
    }
    if (status.slowLinks() != null) {
      status
          .slowLinks()
          .forEach((site, bits) ->
              notes.add(
                  String.format(
                      Locale.ROOT, "the link to %s is slow: %.1f Mbit/s", site, bits / 1e6)));
    }
    return String.join("; ", notes);
  }

  private static void printPublisher(Map<String, Probe> probes, Terminal terminal) {
    probes.values().stream()
        .flatMap(probe -> probe.status().stream())
        .map(NodeStatus::hubEpoch)
        .max(Comparator.naturalOrder())
        .map(HubSite::of)
        .ifPresent(hub ->
            terminal.print(
                "%s publishes, and %s stands by.", hub.siteName(), hub.other().siteName()));
  }

  /** One line, unless an upgrade is under way. */
  private static void printLevels(Map<String, Probe> probes, Terminal terminal) {
    Map<String, NodeStatus.Level> bySite = new TreeMap<>();
    for (Probe probe : probes.values()) {
      NodeStatus status = probe.status().filter(NodeStatus::leads).orElse(null);
      if (status != null && status.level() != null) bySite.put(status.site(), status.level());
    }
    List<Integer> levels = bySite.values().stream().map(NodeStatus.Level::site).distinct().toList();
    if (levels.size() == 1
        && bySite.values().stream().allMatch(level -> !level.held() && level.awaited().isEmpty())) {
      terminal.print("The level is %d.", levels.getFirst());
    } else {
      bySite.forEach((site, level) -> terminal.print("%s", LevelCommand.describe(site, level)));
    }
  }

  /** Nothing, while all banks take part and no notice waits. */
  private static void printTraces(Map<String, Probe> probes, Terminal terminal) {
    Map<String, NodeStatus.Traces> bySite = new TreeMap<>();
    for (Probe probe : probes.values()) {
      NodeStatus status = probe.status().filter(NodeStatus::leads).orElse(null);
      if (status != null && status.traces() != null) bySite.put(status.site(), status.traces());
    }
    List<String> off =
        bySite.entrySet().stream()
            .filter(one -> !one.getValue().enabled())
            .map(Map.Entry::getKey)
            .toList();
    if (!off.isEmpty()) terminal.print("Traces are off at %s.", String.join(", ", off));
    bySite.forEach((site, traces) -> {
      if (traces.unsent() + traces.unmatched() == 0) return;
      terminal.print(
          "Notices of traces at %s: %,d undelivered, and %,d with no mirror.",
          site, traces.unsent(), traces.unmatched());
    });
  }

  private static void printLink(LocalCluster local, Terminal terminal) {
    if (!local.isRunning(Link.NAME)) {
      terminal.print("The link process is stopped.");
    } else {
      local.link().cutSites().forEach(site -> terminal.print("%s is cut off.", site));
    }
  }
}
