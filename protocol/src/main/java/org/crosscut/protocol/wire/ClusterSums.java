package org.crosscut.protocol.wire;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.codec.Envelope;

/**
 * One bank's part of every cluster that it touches, from its raw edges. Encoding rounds the sums.
 *
 * <pre>
 * Sums    = Envelope("cluster-sums", 1 or 2, Symbols(clusters:set Cluster* coarseCuts:set?))
 * Cluster = accounts inside:amount cut:amount       amounts on {@link LogScale#SUMS}
 * </pre>
 *
 * @param clusters ascending; the other arrays follow this one
 * @param accounts the bank's own accounts in the cluster
 * @param inside the weight of the bank's edges with both ends in the cluster
 * @param cut the weight of the bank's edges with exactly one end in it
 * @param coarseCuts the clusters whose cut is one pair here, and was rounded as a pair's weight is.
 *     Version 2 has them, and is written only if there are any.
 */
public record ClusterSums(
    int[] clusters, int[] accounts, double[] inside, double[] cut, int[] coarseCuts) {
  public static final String TOPIC = "cluster-sums";

  private static final int ACCOUNTS = SymbolWriter.ASCENDING_CONTEXTS;
  private static final int INSIDE = ACCOUNTS + 1;
  private static final int CUT = INSIDE + 2;

  /** Keeps the clusters that the bank touches, from arrays with an entry for every cluster. */
  public static ClusterSums ofAll(int[] accounts, double[] inside, double[] cut) {
    int[] clusters =
        IntStream.range(0, accounts.length)
            .filter(c -> accounts[c] > 0 || inside[c] > 0 || cut[c] > 0)
            .toArray();
    return new ClusterSums(
        clusters,
        IntStream.of(clusters).map(c -> accounts[c]).toArray(),
        IntStream.of(clusters).mapToDouble(c -> inside[c]).toArray(),
        IntStream.of(clusters).mapToDouble(c -> cut[c]).toArray(),
        new int[0]);
  }

  public ClusterSums withCoarseCuts(int[] ascending) {
    return new ClusterSums(clusters, accounts, inside, cut, ascending);
  }

  /** The part of a cluster's cut that was rounded coarsely. */
  public double coarseCut(int cluster) {
    int place = Arrays.binarySearch(clusters, cluster);
    return place < 0 || Arrays.binarySearch(coarseCuts, cluster) < 0 ? 0 : cut[place];
  }

  /** {@code labels} is the number of clusters and islands. */
  public byte[] encode(int labels) {
    SymbolWriter out = new SymbolWriter();
    out.putSet(0, clusters, labels);
    for (int i = 0; i < clusters.length; i++) {
      out.put(ACCOUNTS, accounts[i]);
      LogScale.SUMS.put(out, INSIDE, inside[i]);
      LogScale.SUMS.put(out, CUT, cut[i]);
    }
    if (coarseCuts.length > 0) out.putSet(0, coarseCuts, labels);
    return out.seal(TOPIC, coarseCuts.length > 0 ? 2 : 1);
  }

  public static ClusterSums decode(byte[] bytes, int labels) {
    int version = Math.clamp(Envelope.version(bytes), 1, 2);
    SymbolReader in = SymbolReader.open(TOPIC, version, bytes);
    int[] clusters = in.getSet(0, labels);
    int count = clusters.length;
    ClusterSums sums =
        new ClusterSums(clusters, new int[count], new double[count], new double[count], new int[0]);
    for (int i = 0; i < count; i++) {
      sums.accounts[i] = in.get(ACCOUNTS);
      sums.inside[i] = LogScale.SUMS.get(in, INSIDE);
      sums.cut[i] = LogScale.SUMS.get(in, CUT);
    }
    int[] coarseCuts = version == 1 ? new int[0] : in.getSet(0, labels);
    in.expectEnd();
    return sums.withCoarseCuts(coarseCuts);
  }
}
