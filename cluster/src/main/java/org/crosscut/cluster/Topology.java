package org.crosscut.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.protocol.members.Membership;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.NodeConfig.Address;
import org.crosscut.site.NodeConfig.Member;

/**
 * Every node's name, host and ports.
 *
 * @param sites the banks in configured order, then the hub and any standby, then the sites that
 *     joined later
 */
public record Topology(Map<String, List<Member>> sites) {
  public static final int MOST_BANKS = Membership.MOST_BANKS;

  static final int PORTS_A_NODE = 3;
  static final String LOOPBACK = "127.0.0.1";

  private static final int LAST_PORT = 65_535;

  /**
   * The hosts of one site's nodes, of which the first {@code voters} vote.
   *
   * @param apart whether each node counts as a machine, even if it shares its host
   */
  record Placement(List<String> hosts, int voters, boolean apart) {}

  /** Names nodes SITE-1, SITE-2, ... and gives those of each host consecutive ports. */
  static Topology of(Map<String, Placement> placements, int firstPort) {
    Map<String, Integer> nodesOnHost = new HashMap<>();
    Map<String, List<Member>> sites = new LinkedHashMap<>();
    placements.forEach((site, placement) -> {
      List<Member> members = new ArrayList<>();
      for (String host : placement.hosts) {
        int port = firstPort + PORTS_A_NODE * (nodesOnHost.merge(host, 1, Integer::sum) - 1);
        boolean voter = members.size() < placement.voters;
        members.add(member(site, members.size() + 1, host, port, voter, placement.apart));
      }
      sites.put(site, List.copyOf(members));
    });
    return new Topology(sites);
  }

  /** A site's node with that number, whose ports begin at {@code port}. */
  static Member member(
      String site, long number, String host, int port, boolean voter, boolean apart) {
    if (port < 1 || port + PORTS_A_NODE - 1 > LAST_PORT) {
      throw new Failure("the ports of " + host + " would not lie between 1 and 65535.");
    }
    String name = site + "-" + number;
    return new Member(name, host, apart ? name : null, voter, port, port + 1, gatewayPort(port));
  }

  /** The same node at another address. */
  static Member moved(Member node, String host, int port) {
    return new Member(
        node.name(), host, node.machine(), node.voter(), port, port + 1, gatewayPort(port));
  }

  /** That of the node whose first port, for HTTPS, this is. */
  static int gatewayPort(int httpPort) {
    return httpPort + 2;
  }

  static boolean isLoopback(String host) {
    return host.equals(LOOPBACK) || host.equals("localhost");
  }

  static Topology onLoopback(ClusterSpec spec, int firstPort) {
    Map<String, Placement> placements = new LinkedHashMap<>();
    spec.sites()
        .forEach(site -> {
          ClusterSpec.Size size = spec.size(site);
          List<String> hosts = Collections.nCopies(size.nodes(), LOOPBACK);
          placements.put(site, new Placement(hosts, size.voters(), spec.apart().contains(site)));
        });
    return of(placements, firstPort);
  }

  /** Refuses names that could not also be those of folders, on any file system. */
  static void checkBanks(List<String> banks) {
    if (banks.isEmpty() || banks.size() > MOST_BANKS) {
      throw new Failure("a cluster has 1 to %d banks, got %d.".formatted(MOST_BANKS, banks.size()));
    }
    List<String> seen = new ArrayList<>();
    for (String bank : banks) {
      String folded = bank.toLowerCase(Locale.ROOT);
      if (!Membership.canName(bank)) {
        throw new Failure(
            "\"%s\" cannot name a bank. Use up to 48 letters, digits, spaces and _ . & + -, and"
                    .formatted(bank)
                + " not \"hub\". In input files, --bank-names maps other names.");
      }
      if (seen.contains(folded)) {
        throw new Failure("the bank " + bank + " is named twice, letter case aside.");
      }
      seen.add(folded);
    }
  }

  static void checkStandby(List<String> banks) {
    if (banks.stream().anyMatch(NodeConfig.STANDBY::equalsIgnoreCase)) {
      throw new Failure("a cluster with a bank named standby cannot have a standby hub.");
    }
  }

  public List<String> banks() {
    List<String> hubs = ClusterFile.hubsAmong(sites.keySet());
    return sites.keySet().stream().filter(site -> !hubs.contains(site)).toList();
  }

  /** That of a bank which is listed as having joined later, among all that ever have. */
  OptionalInt numberOfNewcomer(String site, List<String> banks) {
    List<String> order = List.copyOf(sites.keySet());
    return banks.contains(site) && order.indexOf(site) > order.indexOf(NodeConfig.HUB)
        ? OptionalInt.of(banks.indexOf(site))
        : OptionalInt.empty();
  }

  /** Loopback if that is where all nodes are, and otherwise every interface. */
  public String defaultBind() {
    boolean local =
        sites.values().stream().flatMap(List::stream).allMatch(node -> isLoopback(node.host()));
    return local ? LOOPBACK : "0.0.0.0";
  }

  public List<Member> members(String site) {
    return sites.getOrDefault(site, List.of());
  }

  /** The same, but that node's site has the nodes that it lists. */
  public Topology withNodesOf(NodeConfig node) {
    requireSite(node.site());
    if (!node.voterSet().voters().contains(node.name())) {
      throw new Failure(node.name() + " is no voter. Give the node.json of a present one.");
    }
    Map<String, List<Member>> all = new LinkedHashMap<>(sites);
    all.put(node.site(), node.members());
    return new Topology(all);
  }

  void requireSite(String site) {
    if (!sites.containsKey(site)) {
      throw ClusterFile.noSuchSite(site, sites.keySet());
    }
  }

  Member member(String node) {
    return sites.values().stream()
        .flatMap(List::stream)
        .filter(member -> member.name().equals(node))
        .findFirst()
        .orElseThrow(() -> ClusterFile.noSuchNode(node));
  }

  /** Each site's gateway addresses, in site order. */
  Map<String, List<Address>> gateways() {
    Map<String, List<Address>> gateways = new LinkedHashMap<>();
    sites.forEach((site, members) ->
        gateways.put(
            site,
            members.stream()
                .filter(Member::voter)
                .map(member -> new Address(member.host(), member.gatewayPort()))
                .toList()));
    return gateways;
  }
}
