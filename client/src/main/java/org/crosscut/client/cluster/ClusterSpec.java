package org.crosscut.client.cluster;

import java.util.List;
import org.crosscut.client.Failure;
import org.crosscut.site.NodeConfig.Policy;

/**
 * What a local cluster should be. It is kept as JSON in the cluster's folder.
 *
 * @param bank the nodes of each bank
 * @param wanMbps each link's rate, with the round trips of three continents; 0 leaves it unshaped
 * @param audit whether nodes keep what {@code export --audit} needs
 * @param small whether banks start cheaply at the price of computing slowly, which pays below a few
 *     hundred thousand transfers
 */
public record ClusterSpec(
    List<String> banks,
    Size bank,
    Size hub,
    double wanMbps,
    boolean audit,
    Policy policy,
    boolean small) {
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
    Topology.checkBanks(banks);
    if (!(wanMbps >= 0 && Double.isFinite(wanMbps))) {
      throw new Failure("the link rate must be a positive number, got " + wanMbps + ".");
    }
  }

  /** Unshaped links, no workers and the default policy. */
  public static ClusterSpec of(List<String> banks, int nodesPerSite) {
    Size size = new Size(nodesPerSite, 0);
    return new ClusterSpec(banks, size, size, 0, false, Policy.DEFAULT, false);
  }

  public ClusterSpec withSizes(Size eachBank, Size theHub) {
    return new ClusterSpec(banks, eachBank, theHub, wanMbps, audit, policy, small);
  }

  public ClusterSpec withWan(double mbps) {
    return new ClusterSpec(banks, bank, hub, mbps, audit, policy, small);
  }

  public ClusterSpec withAudit(boolean keep) {
    return new ClusterSpec(banks, bank, hub, wanMbps, keep, policy, small);
  }

  public ClusterSpec forSmallGraphs() {
    return new ClusterSpec(banks, bank, hub, wanMbps, audit, policy, true);
  }

  public int nodes() {
    return banks.size() * bank.nodes() + hub.nodes();
  }
}
