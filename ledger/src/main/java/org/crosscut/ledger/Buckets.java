package org.crosscut.ledger;

import java.util.Arrays;
import java.util.function.IntFunction;
import org.crosscut.graph.Counts;
import org.crosscut.graph.HashOrder;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.codec.ByteReader;
import org.crosscut.graph.codec.ByteWriter;
import org.crosscut.ledger.store.ByteHash;

/**
 * Accounts 0 to {@code count - 1} and their names, in the order of a {@link LabelTable}: by the
 * hash that picks a bucket. Any table's buckets divide that one order, whatever their number.
 */
final class Buckets {
  static final int BUCKETS_A_TASK = 1 << 9;

  /** A look-up copies, checks and scans one bucket. */
  private static final int ACCOUNTS_PER_BUCKET = 32;

  private static final int GRAIN = 1 << 15;

  private static final byte[] TAKEN = new byte[0];

  private final int[] order;
  private final int[] starts;

  /** By bucket, its names end to end, each after its length. */
  private final byte[][] names;

  Buckets(int count, IntFunction<byte[]> name) {
    long[] hashes = new long[count];
    Parallel.forRange(
        count,
        GRAIN,
        (from, to) -> {
          for (int account = from; account < to; account++) {
            byte[] bytes = name.apply(account);
            hashes[account] = hash(bytes, 0, bytes.length);
          }
        });
    order = HashOrder.sort(hashes, (a, b) -> Arrays.compareUnsigned(name.apply(a), name.apply(b)));
    names = new byte[count / ACCOUNTS_PER_BUCKET + 1][];
    starts = new int[names.length + 1];
    for (long hash : hashes) {
      starts[bucketOf(hash, names.length)]++;
    }
    Counts.toStartsInPlace(starts);
    Parallel.forRange(
        names.length,
        BUCKETS_A_TASK,
        (from, to) -> {
          for (int bucket = from; bucket < to; bucket++) {
            names[bucket] = join(accounts(bucket), name);
          }
        });
  }

  /** The accounts' names end to end, each after its length. */
  static byte[] join(int[] accounts, IntFunction<byte[]> name) {
    ByteWriter out = new ByteWriter(16 * accounts.length);
    for (int account : accounts) {
      out.writeBytes(name.apply(account));
    }
    return out.toArray();
  }

  static long hash(byte[] bytes, int from, int to) {
    return ByteHash.of(0, bytes, from, to);
  }

  static int bucketOf(long hash, int buckets) {
    return (int) Math.unsignedMultiplyHigh(hash, buckets);
  }

  int count() {
    return names.length;
  }

  int[] accounts(int bucket) {
    return Arrays.copyOfRange(order, starts[bucket], starts[bucket + 1]);
  }

  /** What {@link #join} gives for the bucket's accounts. It is given once, and then freed. */
  byte[] takeNames(int bucket) {
    byte[] taken = names[bucket];
    names[bucket] = TAKEN;
    return taken;
  }

  /** Each account's cluster in a table with the given buckets, or -1. Both are read in order. */
  int[] clustersIn(int tableBuckets, IntFunction<byte[]> block) {
    int[] clusters = new int[order.length];
    Parallel.forRange(
        names.length,
        BUCKETS_A_TASK,
        (from, to) -> {
          BucketCursor cursor = new BucketCursor(tableBuckets, block);
          for (int bucket = from; bucket < to; bucket++) {
            ByteReader in = new ByteReader(names[bucket]);
            for (int place = starts[bucket]; place < starts[bucket + 1]; place++) {
              int length = in.readVarInt();
              in.skip(length);
              clusters[order[place]] =
                  cursor.clusterOf(names[bucket], in.position() - length, in.position());
            }
          }
        });
    return clusters;
  }
}
