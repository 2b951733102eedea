package org.crosscut.ledger;

import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.crosscut.base.Depot;
import org.crosscut.base.HashOrder;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.ByteHash;

/**
 * Accounts 0 to {@code count - 1} and their names, in the order of a {@link LabelTable}: by the
 * hash that picks a bucket. Any table's buckets divide that one order, whatever their number. They
 * wait in a depot, a {@link Stretch} of whole buckets at a time.
 */
final class Buckets {
  /** A look-up copies, checks and scans one bucket. */
  private static final int ACCOUNTS_PER_BUCKET = 32;

  private static final int STRETCHES_A_TASK = 4;

  /**
   * Consecutive buckets.
   *
   * @param sizes how many of the accounts each bucket has
   * @param names the accounts' names end to end, each after its length
   */
  record Stretch(int[] sizes, int[] accounts, byte[] names) {
    private byte[] pack() {
      return new ByteWriter().writeInts(sizes).writeInts(accounts).writeBytes(names).toArray();
    }

    private static Stretch unpack(byte[] packed) {
      ByteReader in = new ByteReader(packed);
      return new Stretch(in.readInts(), in.readInts(), in.readBytes());
    }
  }

  private final int accounts;
  private final int bucketsAStretch;
  private final List<Supplier<Stretch>> stretches;

  Buckets(int count, NameSource names, Depot depot) {
    HashOrder order = new HashOrder(count);
    accounts = count;
    bucketsAStretch = count / order.buckets() / ACCOUNTS_PER_BUCKET + 1;
    int buckets = order.buckets() * bucketsAStretch;
    stretches =
        names.sort(
            Indices.slices(count, depot.sliceLength()),
            order,
            Buckets::hash,
            (_, sorted) ->
                depot.put(stretch(sorted, names, buckets), Stretch::pack, Stretch::unpack));
  }

  private Stretch stretch(int[] sorted, NameSource names, int buckets) {
    int[] sizes = new int[bucketsAStretch];
    ByteWriter joined = new ByteWriter(16 * sorted.length);
    names.forEach(
        sorted,
        (_, bytes, from, to) -> {
          sizes[bucketOf(hash(bytes, from, to), buckets) % bucketsAStretch]++;
          joined.writeVarInt(to - from).writeRaw(bytes, from, to);
        });
    return new Stretch(sizes, sorted, joined.toArray());
  }

  static long hash(byte[] bytes, int from, int to) {
    return ByteHash.of(0, bytes, from, to);
  }

  static int bucketOf(long hash, int buckets) {
    return (int) Math.unsignedMultiplyHigh(hash, buckets);
  }

  int accounts() {
    return accounts;
  }

  int count() {
    return stretches.size() * bucketsAStretch;
  }

  /** Each stretch's names, which stay in the depot until they are asked for. */
  List<Supplier<byte[]>> names() {
    return stretches.stream().<Supplier<byte[]>>map(stretch -> () -> stretch.get().names).toList();
  }

  /** What the task makes of each few stretches, in order. It runs on several threads. */
  <T> List<T> map(Function<List<Stretch>, T> task) {
    return Parallel.mapRanges(
        stretches.size(),
        STRETCHES_A_TASK,
        (from, to) -> task.apply(Depot.view(stretches.subList(from, to))));
  }

  /** Each account's cluster in a table with the given buckets, or -1. Both are read in order. */
  int[] clustersIn(int tableBuckets, IntFunction<Bucket> open) {
    int[] clusters = new int[accounts];
    map(some -> {
      BucketCursor cursor = new BucketCursor(tableBuckets, open);
      for (Stretch stretch : some) {
        ByteReader in = new ByteReader(stretch.names);
        for (int account : stretch.accounts) {
          int length = in.readVarInt();
          in.skip(length);
          clusters[account] =
              cursor.clusterOf(stretch.names, in.position() - length, in.position());
        }
      }
      return cursor;
    });
    return clusters;
  }
}
