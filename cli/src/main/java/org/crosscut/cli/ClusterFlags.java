package org.crosscut.cli;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import org.crosscut.client.Failure;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.ClusterSpec.Size;
import org.crosscut.cluster.OwnSettings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The shape of a local cluster. An option that is left out keeps its earlier value. */
final class ClusterFlags {
  static final String CAPTURE =
      "Write all traffic between sites, decrypted, to each voter's disk. For test data only.";

  @Option(names = "--banks", split = ",", paramLabel = "BANK", description = "The members.")
  private @Nullable List<String> banks;

  @Option(
      names = "--nodes-per-bank",
      paramLabel = "N",
      description = "Voting nodes at each bank. Default: 3 for up, 1 for run.")
  private @Nullable Integer bankVoters;

  @Option(
      names = "--hub-nodes",
      paramLabel = "N",
      description = "Voting nodes at the hub. Default: 3 for up, 1 for run.")
  private @Nullable Integer hubVoters;

  @Option(
      names = "--workers-per-bank",
      paramLabel = "N",
      description = "Further nodes at each bank, which only compute. Default: 0.")
  private @Nullable Integer bankWorkers;

  @Option(
      names = "--hub-workers",
      paramLabel = "N",
      description = "Further nodes at the hub, which only compute. Default: 0.")
  private @Nullable Integer hubWorkers;

  @Option(
      names = "--standby",
      description = "Add a second hub, the site 'standby', of the hub's size.")
  private boolean standby;

  @Option(
      names = "--wan",
      negatable = true,
      description = "Shape each link to 200 Mbps, with round trips of 80, 160 or 250 ms.")
  private @Nullable Boolean wan;

  @Option(names = "--wan-mbps", paramLabel = "N", description = "As --wan, at another rate.")
  private @Nullable Double wanMbps;

  @Option(
      names = "--audit",
      negatable = true,
      description = "Keep what is needed to export the sparsifier with its accounts named.")
  private @Nullable Boolean audit;

  @Option(names = "--capture", negatable = true, description = CAPTURE)
  private @Nullable Boolean capture;

  @Option(
      names = "--small",
      description =
          "Start banks cheaply, at the price of slower rounds. For trials on a few cores.")
  private boolean small;

  @Mixin private PolicyFlags policy;

  @Nullable List<String> banks() {
    return banks == null ? null : banks.stream().map(String::strip).toList();
  }

  ClusterSpec applyTo(ClusterSpec old) {
    return new ClusterSpec(
        requireNonNullElse(banks(), old.banks()),
        resize(old.bank(), bankVoters, bankWorkers),
        resize(old.hub(), hubVoters, hubWorkers),
        rate(old.wanMbps()),
        requireNonNullElse(audit, old.audit()),
        requireNonNullElse(capture, old.capture()),
        policy.applyTo(old.policy()),
        small || old.small(),
        old.apart(),
        standby || old.standby());
  }

  OwnSettings applyToNode(OwnSettings old) {
    return old.with(
        requireNonNullElse(audit, old.audit()),
        requireNonNullElse(capture, old.capture()),
        policy.applyTo(old.policy()));
  }

  private static Size resize(Size old, @Nullable Integer voters, @Nullable Integer workers) {
    return new Size(
        requireNonNullElse(voters, old.voters()), requireNonNullElse(workers, old.workers()));
  }

  private double rate(double old) {
    if (wanMbps != null) {
      if (!(wanMbps > 0)) {
        throw new Failure("--wan-mbps must be above zero, got " + wanMbps + ".");
      }
      return wanMbps;
    }
    if (wan == null) {
      return old;
    }
    return !wan ? 0 : old > 0 ? old : ClusterSpec.DEFAULT_WAN_MBPS;
  }
}
