package org.crosscut.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.client.Folders;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.NodeConfig.Member;

/**
 * Makes the keys and configuration of further workers. A worker introduces itself to its site's
 * voters, so no other node's files change.
 */
public final class NewWorkers {
  private NewWorkers() {}

  /** One worker on each of these real hosts, on the first ports that no known node has there. */
  public static List<Member> onHosts(ClusterFolder folder, String site, List<String> hosts) {
    hosts.forEach(HostList::checkHost);
    List<Member> added = new ArrayList<>();
    folder.locked(() -> {
      added.addAll(place(folder, site, hosts, false));
      write(folder, site, added);
    });
    return added;
  }

  /** Names a new node on each of these hosts, and gives it ports. */
  static List<Member> place(ClusterFolder folder, String site, List<String> hosts, boolean voting) {
    NodeConfig voter = voterConfig(folder, site);
    Map<String, Integer> lastPorts = lastPortsTaken(folder);
    int firstPort = voter.listedVoters().stream().mapToInt(Member::httpPort).min().orElseThrow();
    long before = lastNumber(folder, site);
    List<Member> added = new ArrayList<>();
    for (String host : hosts) {
      int port = lastPorts.getOrDefault(host, firstPort - 1) + 1;
      added.add(Topology.member(site, before + added.size() + 1, host, port, voting, false));
      lastPorts.put(host, added.getLast().gatewayPort());
    }
    requireReachable(voter, added);
    return added;
  }

  /** A retired worker's name is revoked for good, so it is not used again. */
  private static long lastNumber(ClusterFolder folder, String site) {
    List<String> listed =
        ClusterFile.read(folder.path()).site(site).all().map(ClusterFile.Node::name).toList();
    Set<String> retired = SiteKeys.retired(folder, site);
    long last = listed.size() + retired.stream().filter(name -> !listed.contains(name)).count();
    while (listed.contains(site + "-" + (last + 1))
        || retired.contains(site + "-" + (last + 1))
        || Files.exists(folder.node(site + "-" + (last + 1)))) {
      last++;
    }
    return last;
  }

  /** Workers of a local cluster, on the block's ports. The lock must be held. */
  static List<String> here(ClusterFolder folder, String site, int count, PortBlock block) {
    LocalSettings settings = LocalSettings.read(folder.path()).joining(site, count, false, block);
    List<Member> all = settings.topology().members(site);
    List<Member> added = all.subList(all.size() - count, all.size());
    write(folder, site, added);
    settings.write(folder.path());
    return added.stream().map(Member::name).toList();
  }

  /** Writes the workers' folders, and then lists them in cluster.json. */
  private static void write(ClusterFolder folder, String site, List<Member> workers) {
    NodeConfig voter = voterConfig(folder, site);
    ClusterFile file = ClusterFile.read(folder.path());
    ClusterFile.Site old = file.site(site);
    List<ClusterFile.Node> listed = new ArrayList<>(old.workers());
    for (Member worker : workers) {
      try {
        SiteKeys.issue(folder, site, worker);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      NodeConfig config = configOf(worker, voter);
      Folders.writeJson(folder.config(worker.name()), config);
      // A command that was killed may have come this far.
      listed.removeIf(node -> node.name().equals(worker.name()));
      listed.add(folder.listing(config));
    }
    file.withSite(
            site,
            new ClusterFile.Site(old.ca(), old.token(), old.roleTokens(), old.nodes(), listed))
        .write(folder.path());
  }

  /** The settings that a site's nodes share, with those in which they differ. */
  static NodeConfig configOf(Member added, NodeConfig shared) {
    boolean beside = shared.link() != null || added.host().equals(shared.self().host());
    List<Member> members = Stream.concat(shared.listedVoters().stream(), Stream.of(added)).toList();
    String otherData = shared.link() != null ? "data" : Path.of(shared.data()) + "-" + added.name();
    return new NodeConfig(
        NodeConfig.VERSION,
        shared.site(),
        added.name(),
        ownFolder(shared.data(), shared, added).orElse(beside ? otherData : shared.data()),
        beside ? "keys" : shared.keys(),
        shared.bind(),
        shared.banks(),
        members,
        shared.gateways(),
        shared.link(),
        shared.audit(),
        shared.capture(),
        shared.policy(),
        shared.voting(),
        shared.temporary());
  }

  /** The new node's counterpart of a voter's folder, unless on one host they would be the same. */
  private static Optional<String> ownFolder(String folder, NodeConfig voter, Member added) {
    Path path = Path.of(folder).normalize();
    if (path.endsWith(voter.name()))
      return Optional.of(path.resolveSibling(added.name()).toString());
    return Optional.of(folder).filter(_ -> !path.isAbsolute() && !path.startsWith(".."));
  }

  private static void requireReachable(NodeConfig voter, List<Member> workers) {
    for (Member worker : workers) {
      if (voter.bind().equals(Topology.LOOPBACK) && !Topology.isLoopback(worker.host())) {
        throw new Failure(
            "%s listens only on loopback, where %s cannot reach it."
                .formatted(voter.site(), worker.host()));
      }
    }
  }

  /** As it was written, with its paths still relative. */
  static NodeConfig voterConfig(ClusterFolder folder, String site) {
    List<ClusterFile.Node> voters = ClusterFile.read(folder.path()).site(site).nodes();
    SiteKeys.requireAuthority(folder, site);
    return configs(folder, voters)
        .findFirst()
        .orElseThrow(() ->
            new Failure(
                "a new node's settings come from a voter's. Copy one back, as %s."
                    .formatted(folder.config(voters.getFirst().name()))));
  }

  /** For each host in any configuration here. A node's gateway port is its last. */
  private static Map<String, Integer> lastPortsTaken(ClusterFolder folder) {
    Map<String, Integer> last = new HashMap<>();
    for (NodeConfig config : configs(folder, ClusterFile.read(folder.path()).nodes()).toList()) {
      config.members().forEach(node -> last.merge(node.host(), node.gatewayPort(), Math::max));
      config.gateways().values().stream()
          .flatMap(List::stream)
          .forEach(gateway -> last.merge(gateway.host(), gateway.port(), Math::max));
    }
    return last;
  }

  static Stream<NodeConfig> configs(ClusterFolder folder, List<ClusterFile.Node> nodes) {
    return nodes.stream()
        .map(node -> folder.config(node.name()))
        .filter(Files::exists)
        .map(OwnSettings::fileAt);
  }
}
