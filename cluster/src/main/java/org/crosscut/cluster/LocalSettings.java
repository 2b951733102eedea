package org.crosscut.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosscut.base.files.Disk;
import org.crosscut.client.Failure;
import org.crosscut.client.Folders;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.protocol.control.HubSite;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.NodeConfig.Address;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.Tokens;

/**
 * {@code local.json}: this record as JSON, version 1. A local cluster's configuration follows from
 * it.
 *
 * @param basePort the start of its {@link PortBlock}
 * @param linkToken the secret that commands the link process
 * @param added the nodes that joined later, in order
 * @param retired the nodes that have left for good; their numbers and ports stay taken
 * @param admitted the banks beyond the spec's, in order
 * @param left the banks that have left; their numbers and ports stay taken too
 * @param moved the first ports of the voters that have been given new ones
 */
record LocalSettings(
    int version,
    ClusterSpec spec,
    int basePort,
    String linkToken,
    List<Added> added,
    List<String> retired,
    List<Added> admitted,
    List<String> left,
    Map<String, Integer> moved) {
  private static final int VERSION = 1;
  private static final String NAME = "local.json";

  /**
   * A node or a bank beyond the spec's. The cluster's block had no room, so its ports lie
   * elsewhere.
   */
  record Added(String site, int firstPort, boolean voter) {}

  LocalSettings {
    added = List.copyOf(Objects.requireNonNullElse(added, List.of()));
    retired = List.copyOf(Objects.requireNonNullElse(retired, List.of()));
    admitted = List.copyOf(Objects.requireNonNullElse(admitted, List.of()));
    left = List.copyOf(Objects.requireNonNullElse(left, List.of()));
    moved = Map.copyOf(Objects.requireNonNullElse(moved, Map.of()));
    if (version != VERSION) {
      throw new IllegalArgumentException("expected version " + VERSION + ", found " + version);
    }
  }

  /** Makes a new local cluster's folder, and returns the claim on its ports. */
  static PortBlock makeCluster(ClusterFolder folder, ClusterSpec spec) {
    PortBlock block = PortBlock.claimAny(spec.nodes());
    LocalSettings settings =
        new LocalSettings(
            VERSION,
            spec,
            block.base(),
            Tokens.draw(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            Map.of());
    Path draft = folder.path().resolve(ClusterFolder.UNFINISHED);
    try {
      folder.begin(settings.topology(), settings.shared(), settings.topology().sites().keySet());
      Folders.writeJson(draft, settings);
      Disk.publish(draft, folder.path().resolve(NAME));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return block;
  }

  static boolean exist(Path folder) {
    return Files.exists(folder.resolve(NAME));
  }

  static LocalSettings read(Path folder) {
    if (new ClusterFolder(folder).isUnfinished()) {
      throw new Failure(
          folder + " holds no cluster yet, since its first 'up' or 'hosts' did not end.");
    }
    if (!exist(folder)) {
      throw new Failure(
          ClusterFile.read(folder).link() == null
              ? folder + " describes real hosts, whose nodes are run with 'crosscut node'."
              : folder + " has lost its " + NAME + ".");
    }
    return Folders.readJson(folder.resolve(NAME), LocalSettings.class);
  }

  void write(Path folder) {
    Folders.writeJson(folder.resolve(NAME), this);
  }

  Topology topology() {
    Map<String, List<Member>> sites = new LinkedHashMap<>();
    Topology.onLoopback(spec, PortBlock.firstNodePort(basePort))
        .sites()
        .forEach((site, members) -> sites.put(site, new ArrayList<>(members)));
    Topology.Placement bank =
        new Topology.Placement(
            Collections.nCopies(spec.bank().nodes(), Topology.LOOPBACK),
            spec.bank().voters(),
            false);
    for (Added later : admitted) {
      sites.put(
          later.site,
          new ArrayList<>(
              Topology.of(Map.of(later.site, bank), later.firstPort).members(later.site)));
    }
    for (Added worker : added) {
      List<Member> members = Objects.requireNonNull(sites.get(worker.site));
      boolean apart = spec.apart().contains(worker.site);
      members.add(
          Topology.member(
              worker.site,
              members.size() + 1,
              Topology.LOOPBACK,
              worker.firstPort,
              worker.voter,
              apart));
    }
    sites.values().forEach(members -> members.removeIf(node -> retired.contains(node.name())));
    sites.values().forEach(members -> members.replaceAll(this::whereItIs));
    left.forEach(sites::remove);
    return new Topology(sites);
  }

  private Member whereItIs(Member node) {
    return Topology.moved(node, node.host(), moved.getOrDefault(node.name(), node.httpPort()));
  }

  LocalSettings moving(String voter, PortBlock block) {
    Map<String, Integer> all = new HashMap<>(moved);
    all.put(voter, PortBlock.firstNodePort(block.base()));
    return new LocalSettings(
        version, spec, basePort, linkToken, added, retired, admitted, left, all);
  }

  /** All that have ever joined, by number. */
  List<String> banks() {
    return Stream.concat(spec.banks().stream(), admitted.stream().map(Added::site)).toList();
  }

  /** The sites that have not left, by their numbers on the links. */
  Map<Integer, String> sitesByNumber() {
    Map<Integer, String> sites = new TreeMap<>();
    banks().forEach(bank -> sites.put(sites.size(), bank));
    sites.values().removeAll(left);
    sites.put(HubSite.HUB.site(), NodeConfig.HUB);
    if (spec.standby()) sites.put(HubSite.STANDBY.site(), NodeConfig.STANDBY);
    return sites;
  }

  /** The spec, with the banks that the cluster has now. */
  ClusterSpec presentSpec() {
    return spec.withBanks(topology().banks());
  }

  LocalSettings admitting(String bank, PortBlock block) {
    Added newcomer = new Added(bank, PortBlock.firstNodePort(block.base()), false);
    return with(Stream.concat(admitted.stream(), Stream.of(newcomer)).toList(), left);
  }

  LocalSettings leaving(String bank) {
    return with(admitted, Stream.concat(left.stream(), Stream.of(bank)).distinct().toList());
  }

  /** Without a bank that never became a member, whose number is free again. */
  LocalSettings forgetting(String bank) {
    Predicate<Added> stays = each -> !each.site.equals(bank);
    return new LocalSettings(
        version,
        spec,
        basePort,
        linkToken,
        added.stream().filter(stays).toList(),
        retired,
        admitted.stream().filter(stays).toList(),
        left,
        moved);
  }

  private LocalSettings with(List<Added> later, List<String> gone) {
    return new LocalSettings(
        version, spec, basePort, linkToken, added, retired, later, gone, moved);
  }

  LocalSettings retiring(String worker) {
    List<String> all = Stream.concat(retired.stream(), Stream.of(worker)).distinct().toList();
    return new LocalSettings(version, spec, basePort, linkToken, added, all, admitted, left, moved);
  }

  /** With so many new nodes. An addition that was cut short may have left a retired name ahead. */
  LocalSettings joining(String site, int count, boolean voters, PortBlock block) {
    int before = topology().members(site).size();
    LocalSettings grown = this;
    for (int joined = 0; joined < count; joined = grown.topology().members(site).size() - before) {
      int port = PortBlock.firstNodePort(block.base()) + joined * Topology.PORTS_A_NODE;
      List<Added> all =
          Stream.concat(grown.added.stream(), Stream.of(new Added(site, port, voters))).toList();
      grown =
          new LocalSettings(
              version, spec, basePort, linkToken, all, retired, admitted, left, moved);
    }
    return grown;
  }

  /** With these further nodes, on the block's ports. */
  private LocalSettings adding(List<Added> nodes, PortBlock block) {
    List<Added> all = new ArrayList<>(added);
    int port = PortBlock.firstNodePort(block.base());
    for (Added node : nodes) {
      all.add(new Added(node.site, port, node.voter));
      port += Topology.PORTS_A_NODE;
    }
    return new LocalSettings(
        version, spec, basePort, linkToken, all, retired, admitted, left, moved);
  }

  /** For a new start, on the same ports where they are free. Adds its claims to {@code claims}. */
  LocalSettings reclaim(ClusterSpec wanted, List<PortBlock> claims) {
    LocalSettings first = reclaimFirstSites(wanted, claims);
    List<Added> later = new ArrayList<>();
    for (Added bank : admitted) {
      claims.add(
          PortBlock.reclaim(bank.firstPort - PortBlock.firstNodePort(0), spec.bank().nodes()));
      later.add(new Added(bank.site, PortBlock.firstNodePort(claims.getLast().base()), false));
    }
    return first.with(later, left);
  }

  private LocalSettings reclaimFirstSites(ClusterSpec wanted, List<PortBlock> claims) {
    claims.add(PortBlock.reclaim(basePort, wanted.nodes()));
    int base = claims.getLast().base();
    if (base == basePort
        && moved.values().stream().allMatch(PortBlock::isFreeFrom)
        && added.stream().allMatch(worker -> PortBlock.isFreeFrom(worker.firstPort))) {
      return new LocalSettings(
          version, wanted, base, linkToken, added, retired, admitted, left, moved);
    }
    claims.add(PortBlock.claimAny(added.size()));
    return new LocalSettings(
            version, wanted, base, linkToken, List.of(), retired, admitted, left, Map.of())
        .adding(added, claims.getLast());
  }

  Address link() {
    return new Address(Topology.LOOPBACK, PortBlock.linkPort(basePort));
  }

  ClusterFolder.Settings shared() {
    return new ClusterFolder.Settings(
        Topology.LOOPBACK, null, link(), spec.audit(), spec.capture(), spec.policy());
  }
}
