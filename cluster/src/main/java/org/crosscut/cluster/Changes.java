package org.crosscut.cluster;

import org.crosscut.client.Failure;

/**
 * Says how an existing cluster may change: its links, audit and policy, or by a standby, and only
 * while down.
 */
final class Changes {
  private Changes() {}

  static void check(ClusterSpec old, ClusterSpec wanted, boolean running) {
    if (!old.banks().equals(wanted.banks())) {
      throw new Failure(
          "this cluster's banks are %s. Change them with 'admit' and 'leave', or use a new folder."
              .formatted(String.join(",", old.banks())));
    }
    if (!old.bank().equals(wanted.bank()) || !old.hub().equals(wanted.hub())) {
      throw new Failure(
          "this cluster has %s at each bank and %s at the hub. Other numbers need a new folder, or 'add-workers'."
              .formatted(describe(old.bank()), describe(old.hub())));
    }
    if (old.standby() && !wanted.standby()) {
      throw new Failure("this cluster has a standby, which it cannot lose.");
    }
    if (running && !old.equals(wanted)) {
      throw whileRunning();
    }
  }

  static Failure whileRunning() {
    return new Failure("the cluster is running with other options. Run 'crosscut down' first.");
  }

  private static String describe(ClusterSpec.Size size) {
    return size.voters() + " voting and " + size.workers() + " other nodes";
  }
}
