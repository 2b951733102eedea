package org.crosscut.bank.round.build;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import org.crosscut.base.Hoist;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * What the end of a round needs to know of the ledger, and the share has lost: its weights are
 * rounded, and it has no pair that cancels.
 */
public final class Residue {
  public static final int BUCKETS = 1 << 17;

  private static final long ODD = 0xd1342543de82ef95L;

  private final short[] checksums = new short[BUCKETS];
  private final Int2LongOpenHashMap cancelled = new Int2LongOpenHashMap();
  private long strangers;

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
  private static long hashOf(int payer, int payee, float weight) {
    long hash = ((long) payee << Integer.SIZE | payer) * ODD;
    return (hash ^ hash >>> Integer.SIZE ^ Float.floatToRawIntBits(weight)) * ODD;
  }

  void addPairs(int size, int[] payer, int[] payee, float[] weight) {
    Hoist.arrays(payer, payee, weight, checksums);
    for (int i = 0; i < size; i++) addPair(payer[i], payee[i], weight[i], 1);
  }

  /**
   * Adds a directed pair, or takes it out again if {@code times} is -1.
   *
   * @param weight zero if its sum is not positive
   */
  public void add(int payer, int payee, float weight, long count, int times) {
    if (weight > 0) addPair(payer, payee, weight, times);
    else addCancelled(payee, times * count);
  }

  private void addPair(int payer, int payee, float weight, int times) {
    long hash = hashOf(payer, payee, weight);
    checksums[keyOf(payee) & BUCKETS - 1] += (short) (times * (int) (hash >>> 48));
    checksums[keyOf(payer) & BUCKETS - 1] += (short) (times * (int) (hash >>> 32));
  }

  /** Whether any pair pays a bank that has left, and so is not in the share. */
  public boolean paysStrangers() {
    return strangers > 0;
  }

  /** How many do. */
  long strangers() {
    return strangers;
  }

  public void addStranger(int payer, int payee, float weight) {
    strangers++;
    checksums[keyOf(payer) & BUCKETS - 1] += (short) (hashOf(payer, payee, weight) >>> 32);
  }

  public void addCancelled(int payee, long count) {
    if (count != 0) cancelled.addTo(payee, count);
  }

  public void write(ByteWriter out) {
    for (int bucket = 0; bucket < BUCKETS; bucket += 2) {
      out.writeInt(checksums[bucket] << Short.SIZE | (char) checksums[bucket + 1]);
    }
    out.writeVarLong(strangers).writeVarInt(cancelled.size());
    cancelled.forEach((payee, count) -> out.writeVarInt(payee).writeSignedVarLong(count));
  }

  public static Residue read(ByteReader in) {
    Residue residue = new Residue();
    for (int bucket = 0; bucket < BUCKETS; bucket += 2) {
      int two = in.readInt();
      residue.checksums[bucket] = (short) (two >>> Short.SIZE);
      residue.checksums[bucket + 1] = (short) two;
    }
    residue.strangers = in.readVarLong();
    int count = in.readVarInt();
    // Keys that come in another table's order would pile up in a growing one.
    residue.cancelled.ensureCapacity(count);
    for (int i = 0; i < count; i++) residue.addCancelled(in.readVarInt(), in.readSignedVarLong());
    return residue;
  }

  public void add(Residue other) {
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      checksums[bucket] += other.checksums[bucket];
    }
    strangers += other.strangers;
    cancelled.ensureCapacity(cancelled.size() + other.cancelled.size());
    other.cancelled.forEach(this::addCancelled);
  }
}
