package org.crosscut.hub.round;

import java.util.List;
import java.util.Locale;
import org.crosscut.base.Refusal;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.Cluster;
import org.crosscut.protocol.outcome.ClusterTable;
import org.crosscut.protocol.wire.GroupNumbers;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadHeader;
import org.crosscut.spectral.refine.ClusterTotals;

/** The checks that stand between a round and its publication. Each throws {@link Refusal}. */
final class Promises {
  /** A bank's sums are rounded, so a cut is only known to lie within this of what they add to. */
  private static final double ROUNDING = 0.004;

  /** With fewer, one group could hold a whole clustered component. */
  private static final int FEWEST_GROUPS_A_CLUSTER = 20;

  /** Of the accounts that random groups would have put in a wrong cluster. */
  private static final double MOST_STRAYS = 0.25;

  /** Of the k clusters. */
  private static final double MOST_WEAK = 0.02;

  private Promises() {}

  static void checkGroupSize(RoundSpec spec, int accounts) {
    long largestGroupSize = Math.max(1, accounts / ((long) FEWEST_GROUPS_A_CLUSTER * spec.k()));
    if (spec.groupSize() > largestGroupSize) {
      throw refusal(
          "a group size of %d is too large for %d accounts in %d clusters; the most is %d",
          spec.groupSize(), accounts, spec.k(), largestGroupSize);
    }
  }

  /** What can be judged from the uploads' indexes, which are by bank. */
  static void checkUploads(RoundSpec spec, List<Upload> uploads, int accounts) {
    long bytes = uploads.stream().mapToLong(Upload::bytes).sum();
    long bound = spec.boundBytes(accounts);
    if (bytes > bound) {
      throw refusal(
          "the sparsifiers take %d bytes, above the bound of %d for %d vertices at epsilon %s",
          bytes, bound, accounts, spec.epsilon());
    }
    for (int bank = 0; bank < uploads.size(); bank++) {
      double error =
          uploads.get(bank).header().errors().getOrDefault(UploadHeader.MEASURED, Double.NaN);
      if (!(error <= spec.epsilon())) {
        throw refusal(
            "%s measured an error of %.3f in its sparsifier, above epsilon %s",
            spec.banks().get(bank), error, spec.epsilon());
      }
    }
  }

  /** Holds the banks' sums over raw edges against the merged sparsifier, under the final labels. */
  static void checkClusters(RoundSpec spec, int vertices, ClusterTable exact, ClusterTotals kept) {
    if (exact.vertices() != vertices) {
      throw refusal("the banks labelled %d accounts of %d", exact.vertices(), vertices);
    }
    for (Cluster cluster : exact) {
      if (cluster.accounts() == 0) {
        throw refusal("cluster %d is empty", cluster.cluster());
      }
      if (cluster.cluster() < spec.k()) {
        checkCut(spec.epsilon(), cluster, kept.cut(cluster.cluster()));
      } else if (cluster.cut() > 0) {
        throw refusal(
            "island %d has payments to other accounts, which the sparsifier lost",
            cluster.cluster());
      }
    }
  }

  /**
   * Mixed groups show on accounts: raw edges pull many out of their group's cluster. The banks'
   * turns mend that, unless the hub's clusters gave them too little to go on, or they had to stop.
   *
   * @param strays by bank, its {@link GroupNumbers#STRAYS_TOPIC}
   */
  static void checkGroups(
      RoundSpec spec, ClusterTable refined, List<byte[]> strays, Trials.Tried tried) {
    if (tried.inDoubt()) {
      throw refusal(
          "the groups leave it open whether close communities are one cluster or several, and either"
              + " answer could break the promised quality; use smaller groups, or a group size of 1");
    }
    long weak = tried.weak();
    List<Cluster> clusters = refined.subList(0, spec.k());
    double all = clusters.stream().mapToDouble(Cluster::accounts).sum();
    double byChance =
        clusters.stream().mapToDouble(c -> c.accounts() * (1 - c.accounts() / all)).sum();
    long moved = strays.stream().mapToLong(message -> GroupNumbers.decode(message, 1)[0]).sum();
    boolean isHidden = weak > MOST_WEAK * spec.k();
    if (moved > MOST_STRAYS * byChance && (isHidden || tried.cutShort())) {
      throw refusal(
          "%d of %.0f accounts belong in another cluster than their group, and %s; use smaller groups, or a group size of 1",
          moved,
          all,
          isHidden
              ? weak
                  + " clusters are no better than chance, so the groups may have hidden the communities"
              : "the bound on traffic leaves no room to mend that");
    }
  }

  private static void checkCut(double epsilon, Cluster cluster, double keptCut) {
    double least = (1 - epsilon) * cluster.cut() * (1 + ROUNDING);
    double most = (1 + epsilon) * cluster.cut() * (1 - ROUNDING);
    if (!(keptCut >= least && keptCut <= most)) {
      throw refusal(
          "the cut of cluster %d is %.3f times as large in the sparsifier as in the snapshot,"
              + " outside 1 +/- %s; another seed draws another sample",
          cluster.cluster(), keptCut / cluster.cut(), epsilon);
    }
  }

  private static Refusal refusal(String reason, Object... values) {
    return new Refusal(String.format(Locale.ROOT, reason, values));
  }
}
