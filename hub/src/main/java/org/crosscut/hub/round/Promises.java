package org.crosscut.hub.round;

import java.util.List;
import java.util.Locale;
import org.crosscut.base.Refusal;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.Cluster;
import org.crosscut.protocol.outcome.ClusterTable;
import org.crosscut.protocol.wire.ClusterSums;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadHeader;

/** The checks that stand between a round and its publication. Each throws {@link Refusal}. */
final class Promises {
  /** A bank's sums are rounded, so a cut is only known to lie within this of what they add to. */
  private static final double ROUNDING = 0.004;

  private Promises() {}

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
  static void checkClusters(
      RoundSpec spec, int vertices, ClusterTable exact, List<ClusterSums> sums, double[] keptCuts) {
    if (exact.vertices() != vertices) {
      throw refusal("the banks labelled %d accounts of %d", exact.vertices(), vertices);
    }
    for (Cluster cluster : exact) {
      if (cluster.accounts() == 0) {
        throw refusal("cluster %d is empty", cluster.cluster());
      }
      if (cluster.cluster() < spec.k()) {
        double coarse = sums.stream().mapToDouble(sum -> sum.coarseCut(cluster.cluster())).sum();
        checkCut(spec.epsilon(), cluster, coarse, keptCuts[cluster.cluster()]);
      } else if (cluster.cut() > 0) {
        throw refusal(
            "island %d has payments to other accounts, which the sparsifier lost",
            cluster.cluster());
      }
    }
  }

  /** The {@code coarse} part of the cut stands for any weights that round to it. */
  private static void checkCut(double epsilon, Cluster cluster, double coarse, double keptCut) {
    double fine = cluster.cut() - coarse;
    double least = (1 - epsilon) * (fine * (1 + ROUNDING) + coarse / (1 + WeightCode.MAX_ERROR));
    double most = (1 + epsilon) * (fine * (1 - ROUNDING) + coarse * (1 + WeightCode.MAX_ERROR));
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
