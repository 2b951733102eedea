package org.crosscut.protocol;

import java.util.List;
import org.crosscut.base.Method;
import org.crosscut.base.Weighting;

/**
 * What a round was asked to do. The same for all its attempts, at every site.
 *
 * @param groupSize the least size that banks aim at for the groups of accounts that the hub sees.
 *     Groups save bytes between sites and the hub's memory. The default is 1, since they make no
 *     round faster and break the Quality promise more often. Raise it where links are slow or the
 *     hub is small (journal/groups.md).
 * @param banks the members; a bank's site number is its place here, and the hub's is their count
 * @param audit whether sites keep what is needed to name the merged graph again
 * @param weights what a pair's transfers add up to
 */
public record RoundSpec(
    long round,
    int k,
    double epsilon,
    long seed,
    Method method,
    int groupSize,
    List<String> banks,
    boolean audit,
    Weighting weights) {
  public static final double DEFAULT_EPSILON = 0.5;
  public static final int MOST_CLUSTERS = 1 << 16;

  /** Larger groups break the Quality promise on some of the hard graphs. */
  public static final int LARGEST_GROUP_SIZE = 8;

  /** The Traffic promise's allowance for each bank, whatever the size of the graph. */
  public static final long OVERHEAD_BYTES_A_BANK = 128 << 10;

  /** About what is gone of that before any message: signals, TLS and what the hub keeps back. */
  public static final long KEPT_BYTES_A_BANK = 48 << 10;

  public RoundSpec {
    if (k < 1 || k > MOST_CLUSTERS) {
      throw new IllegalArgumentException("k must be from 1 to " + MOST_CLUSTERS + ", got " + k);
    }
    if (!(epsilon >= 0.1 && epsilon < 1)) {
      throw new IllegalArgumentException("epsilon must be from 0.1 to below 1, got " + epsilon);
    }
    if (groupSize < 1 || groupSize > LARGEST_GROUP_SIZE) {
      throw new IllegalArgumentException(
          "the group size must be from 1 to " + LARGEST_GROUP_SIZE + ", got " + groupSize);
    }
    banks = List.copyOf(banks);
  }

  /** The hub's site number. */
  public int hub() {
    return banks.size();
  }

  /** The Traffic promise: n log2(n) / epsilon^2 bytes, and the fixed allowance. */
  public long boundBytes(long vertices) {
    return growingBytes(vertices, epsilon) + OVERHEAD_BYTES_A_BANK * banks.size();
  }

  /** The part of the bound that follows the vertices. */
  public static long growingBytes(long vertices, double epsilon) {
    return (long) (vertices * Math.log(Math.max(vertices, 1)) / Math.log(2) / (epsilon * epsilon));
  }

  /** The round as a site runs it: another site's wish for an audit binds no site that has none. */
  public RoundSpec auditedOnlyIf(boolean allowed) {
    return new RoundSpec(
        round, k, epsilon, seed, method, groupSize, banks, audit && allowed, weights);
  }

  /** Whether the hub's vertices are groups of accounts. */
  public boolean hasGroups() {
    return groupSize > 1;
  }
}
