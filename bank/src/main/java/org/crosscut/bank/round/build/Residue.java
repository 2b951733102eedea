package org.crosscut.bank.round.build;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import org.crosscut.base.Hoist;

/**
 * What the end of a round needs to know of a rank's shards, and the share has lost: its weights are
 * rounded, and it has no pair that cancels.
 */
public final class Residue {
  public static final int BUCKETS = 1 << 17;

  private static final long ODD = 0xd1342543de82ef95L;

  private final short[] checksums = new short[BUCKETS];
  private final Int2LongOpenHashMap cancelled = new Int2LongOpenHashMap();
  private boolean paysStrangers;

  /** A number that lasts from round to round, and whose low bits are the account's bucket. */
  public static int keyOf(int id) {
    return (int) (id * ODD >>> Integer.SIZE);
  }

  /** Of the pairs of a bucket's accounts: each one's weight, direction and other end. */
  public short checksum(int bucket) {
    return checksums[bucket];
  }

  /** The payments less the reversals to an account, in pairs whose sums are not positive. */
  public long cancelledTo(int id) {
    return cancelled.get(id);
  }

  /**
   * A pair's part of the checksums: its payee's in the top 16 bits, and its payer's in the next.
   */
  static long hashOf(int payer, int payee, float weight) {
    long hash = ((long) payee << Integer.SIZE | payer) * ODD;
    return (hash ^ hash >>> Integer.SIZE ^ Float.floatToRawIntBits(weight)) * ODD;
  }

  /** Each has a part in its top bits, and a bucket in its low half. The cache's misses overlap. */
  void addChecksums(int size, long[] parts) {
    short[] sums = checksums;
    Hoist.arrays(parts, sums);
    for (int i = 0; i < size; i++)
      sums[(int) parts[i]] += (short) (parts[i] >>> Long.SIZE - Short.SIZE);
  }

  void addChecksum(int id, int part) {
    checksums[keyOf(id) & BUCKETS - 1] += (short) part;
  }

  /** Whether any pair pays a bank that has left, and so is not in the share. */
  public boolean paysStrangers() {
    return paysStrangers;
  }

  void addStranger(int payer, int payee, float weight) {
    paysStrangers = true;
    addChecksum(payer, (int) (hashOf(payer, payee, weight) >>> Integer.SIZE));
  }

  void addCancelled(int payee, long count) {
    cancelled.addTo(payee, count);
  }

  void add(Residue other) {
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      checksums[bucket] += other.checksums[bucket];
    }
    paysStrangers |= other.paysStrangers;
    other.cancelled.forEach(this::addCancelled);
  }
}
