package org.crosscut.protocol.wire;

import java.util.stream.IntStream;

/**
 * One bank's part of every cluster that it touches, from its raw edges. Encoding rounds the sums.
 *
 * <pre>
 * Sums    = Envelope("cluster-sums", 1, Symbols(clusters:set Cluster*))
 * Cluster = accounts inside:amount cut:amount       amounts on {@link LogScale#SUMS}
 * </pre>
 *
 * @param clusters ascending; the other arrays follow this one
 * @param accounts the bank's own accounts in the cluster
 * @param inside the weight of the bank's edges with both ends in the cluster
 * @param cut the weight of the bank's edges with exactly one end in it
 */
public record ClusterSums(int[] clusters, int[] accounts, double[] inside, double[] cut) {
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
        IntStream.of(clusters).mapToDouble(c -> cut[c]).toArray());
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
    return out.seal(TOPIC, 1);
  }

  public static ClusterSums decode(byte[] bytes, int labels) {
    SymbolReader in = SymbolReader.open(TOPIC, 1, bytes);
    int[] clusters = in.getSet(0, labels);
    int count = clusters.length;
    ClusterSums sums =
        new ClusterSums(clusters, new int[count], new double[count], new double[count]);
    for (int i = 0; i < count; i++) {
      sums.accounts[i] = in.get(ACCOUNTS);
      sums.inside[i] = LogScale.SUMS.get(in, INSIDE);
      sums.cut[i] = LogScale.SUMS.get(in, CUT);
    }
    in.expectEnd();
    return sums;
  }
}
