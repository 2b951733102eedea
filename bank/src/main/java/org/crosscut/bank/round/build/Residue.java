package org.crosscut.bank.round.build;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import org.crosscut.base.Hashing;

/**
 * What the end of a round needs to know of a rank's shards, and the share has lost: its weights are
 * rounded, and it has no pair that cancels.
 */
public final class Residue {
  public static final int BUCKETS = 1 << 17;

  private final short[] checksums = new short[BUCKETS];
  private final Int2LongOpenHashMap cancelled = new Int2LongOpenHashMap();

  /** A number that lasts from round to round, and whose low bits are the account's bucket. */
  public static int keyOf(int id) {
    return (int) Hashing.mix(0, id);
  }

  /** Of the pairs of a bucket's accounts: each one's weight, direction and other end. */
  public short checksum(int bucket) {
    return checksums[bucket];
  }

  /** The payments less the reversals to an account, in pairs whose sums are not positive. */
  public long cancelledTo(int id) {
    return cancelled.get(id);
  }

  void addChecksums(RowBatch batch) {
    int[] payee = batch.target;
    float[] weight = batch.weight;
    for (int row = 0; row < batch.rows; row++) {
      int payer = batch.account[row];
      short ofRow = 0;
      for (int pair = batch.start[row], end = batch.start[row + 1]; pair < end; pair++) {
        long paid = (long) payee[pair] << Integer.SIZE | Float.floatToRawIntBits(weight[pair]);
        long hash = Hashing.mix(payer, paid);
        checksums[keyOf(payee[pair]) & BUCKETS - 1] += (short) hash;
        ofRow += (short) (hash >>> Short.SIZE);
      }
      checksums[keyOf(payer) & BUCKETS - 1] += ofRow;
    }
  }

  void addCancelled(int payee, long count) {
    cancelled.addTo(payee, count);
  }

  void add(Residue other) {
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      checksums[bucket] += other.checksums[bucket];
    }
    other.cancelled.forEach(this::addCancelled);
  }
}
