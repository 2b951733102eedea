package org.crosscut.bank.flows;

import java.util.List;
import org.crosscut.base.Indices;

/**
 * The links of one list whose <em>weight</em> is known: both halves, less the cost of a link. They
 * are numbered in the pool's order. Live link n has the <em>ends</em> 2n at its payee, and 2n + 1
 * at its payer.
 */
final class LiveLinks {
  private final Pool pool;
  private final int[] links;
  private final byte[] weights;
  private final byte[] nearSides;
  private final int[][] byPeer;

  /**
   * {@code agreed} has for each bank, this one included, the {@link #entry entries} of its links.
   */
  LiveLinks(Pool pool, List<long[]> agreed) {
    this.pool = pool;
    long[] isLive = new long[pool.limit() / Long.SIZE + 1];
    for (long[] entries : agreed) {
      for (long entry : entries) isLive[(int) entry / Long.SIZE] |= 1L << entry;
    }
    int[] liveBefore = new int[isLive.length];
    for (int word = 1; word < isLive.length; word++) {
      liveBefore[word] = liveBefore[word - 1] + Long.bitCount(isLive[word - 1]);
    }
    this.links = Indices.of(isLive);
    this.weights = new byte[links.length];
    this.nearSides = new byte[links.length];
    for (int live = 0; live < links.length; live++)
      nearSides[live] = (byte) (1 - pool.way(links[live]) / 2);
    this.byPeer = new int[agreed.size()][];
    for (int peer = 0; peer < byPeer.length; peer++) {
      long[] entries = agreed.get(peer);
      byPeer[peer] = new int[entries.length];
      for (int i = 0; i < entries.length; i++) {
        int word = (int) entries[i] / Long.SIZE;
        int live = liveBefore[word] + Long.bitCount(isLive[word] & (1L << entries[i]) - 1);
        byPeer[peer][i] = live;
        weights[live] = (byte) (entries[i] >> Integer.SIZE);
      }
    }
  }

  static long entry(int link, int weight) {
    return (long) Math.clamp(weight, Byte.MIN_VALUE, Byte.MAX_VALUE) << Integer.SIZE | link;
  }

  Pool pool() {
    return pool;
  }

  int size() {
    return links.length;
  }

  /** Its number in the pool. */
  int link(int live) {
    return links[live];
  }

  int weight(int live) {
    return weights[live];
  }

  /** Those with the peer, in the order that it has too. */
  int[] with(int peer) {
    return byPeer[peer];
  }

  /** The end at {@link Pool#account}. The other is this bank's only if the link is inner. */
  int nearEnd(int live) {
    return 2 * live + nearSides[live];
  }

  /** The account at one of this bank's ends. */
  int account(int end) {
    int link = links[end / 2];
    return end == nearEnd(end / 2) ? pool.account(link) : pool.other(link);
  }
}
