package org.crosscut.cluster;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.NodeConfig.Policy;

/**
 * What a local cluster should be. It is kept as JSON in the cluster's folder.
 *
 * @param bank the nodes of each bank
 * @param standby whether there is a second hub, of the same size
 * @param wanMbps each link's rate, with the round trips of three continents; 0 leaves it unshaped
 * @param audit see {@link NodeConfig}
 * @param capture see {@link NodeConfig}
 * @param small whether banks start cheaply at the price of computing slowly. It saves 40% of the
 *     demo's CPU time, and is off because it pays only below a few hundred thousand transfers
 *     (journal/node-jvm.md).
 * @param apart the sites whose voters all compute, as if each had a machine. By default there are
 *     none, since one voter with all the cores is faster. Name some in tests, to cover what real
 *     hosts do (journal/workers.md).
 */
public record ClusterSpec(
    List<String> banks,
    Size bank,
    Size hub,
    double wanMbps,
    boolean audit,
    boolean capture,
    Policy policy,
    boolean small,
    Set<String> apart,
    boolean standby) {
  public static final double DEFAULT_WAN_MBPS = 200;

  /** How many nodes of a site keep its log, and how many more only compute. */
  public record Size(int voters, int workers) {
    private static final int MOST_VOTERS = 7;

    public Size {
      if (voters < 1 || voters > MOST_VOTERS) {
        throw new Failure(
            "a site has 1 to %d voting nodes, got %d. Add more as workers."
                .formatted(MOST_VOTERS, voters));
      }
      if (workers < 0) {
        throw new Failure("the number of workers cannot be negative, got " + workers + ".");
      }
    }

    public int nodes() {
      return voters + workers;
    }
  }

  public ClusterSpec {
    banks = List.copyOf(banks);
    apart = Set.copyOf(Objects.requireNonNullElse(apart, Set.of()));
    Topology.checkBanks(banks);
    if (standby) Topology.checkStandby(banks);
    if (!(wanMbps >= 0 && Double.isFinite(wanMbps))) {
      throw new Failure("the link rate must be a positive number, got " + wanMbps + ".");
    }
  }

  /** With one hub. */
  public ClusterSpec(
      List<String> banks,
      Size bank,
      Size hub,
      double wanMbps,
      boolean audit,
      boolean capture,
      Policy policy,
      boolean small,
      Set<String> apart) {
    this(banks, bank, hub, wanMbps, audit, capture, policy, small, apart, false);
  }

  /** Unshaped links, no workers and the default policy. */
  public static ClusterSpec of(List<String> banks, int nodesPerSite) {
    Size size = new Size(nodesPerSite, 0);
    return new ClusterSpec(banks, size, size, 0, false, false, Policy.DEFAULT, false, Set.of());
  }

  public ClusterSpec withSizes(Size eachBank, Size theHub) {
    return new ClusterSpec(
        banks, eachBank, theHub, wanMbps, audit, capture, policy, small, apart, standby);
  }

  ClusterSpec withBanks(List<String> others) {
    return new ClusterSpec(
        others, bank, hub, wanMbps, audit, capture, policy, small, apart, standby);
  }

  public ClusterSpec withWan(double mbps) {
    return new ClusterSpec(banks, bank, hub, mbps, audit, capture, policy, small, apart, standby);
  }

  public ClusterSpec withAudit(boolean keep) {
    return new ClusterSpec(banks, bank, hub, wanMbps, keep, capture, policy, small, apart, standby);
  }

  public ClusterSpec withStandby() {
    return new ClusterSpec(banks, bank, hub, wanMbps, audit, capture, policy, small, apart, true);
  }

  public ClusterSpec withCapture() {
    return new ClusterSpec(banks, bank, hub, wanMbps, audit, true, policy, small, apart, standby);
  }

  public ClusterSpec forSmallGraphs() {
    return new ClusterSpec(banks, bank, hub, wanMbps, audit, capture, policy, true, apart, standby);
  }

  /** Puts every second site {@link #apart}, beginning with the first if {@code turn} is even. */
  public ClusterSpec withHalfApart(long turn) {
    List<String> sites = sites();
    Set<String> half =
        sites.stream().filter(site -> (sites.indexOf(site) + turn) % 2 == 0).collect(toSet());
    return new ClusterSpec(banks, bank, hub, wanMbps, audit, capture, policy, small, half, standby);
  }

  /** The banks, then the hubs. */
  List<String> sites() {
    Stream<String> hubs =
        standby ? Stream.of(NodeConfig.HUB, NodeConfig.STANDBY) : Stream.of(NodeConfig.HUB);
    return Stream.concat(banks.stream(), hubs).toList();
  }

  Size size(String site) {
    return banks.contains(site) ? bank : hub;
  }

  /** How many nodes may compute at once. */
  int computingNodes() {
    // Only one hub computes at a time.
    return sites().stream()
        .limit(banks.size() + 1L)
        .mapToInt(site -> apart.contains(site) ? size(site).nodes() : 1 + size(site).workers())
        .sum();
  }

  public int nodes() {
    return banks.size() * bank.nodes() + (standby ? 2 : 1) * hub.nodes();
  }
}
