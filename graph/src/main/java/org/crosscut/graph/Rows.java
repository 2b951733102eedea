package org.crosscut.graph;

import org.crosscut.base.Hoist;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.crosscut.base.Counts;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Partition;

/**
 * Sorts edges into compressed rows, with global ids as targets.
 *
 * <p>Entries are first dealt into buckets of neighbouring rows, and a {@link BucketSorter} then
 * sorts each bucket in cache.
 */
final class Rows {
  private static final int FEWEST_EDGES_A_TASK = 1 << 17;
  private static final int TASKS_A_THREAD = 2;
  private static final int ENTRIES_A_BUCKET = 1 << 13;
  private static final int MOST_BUCKETS = 1 << 11;
  private static final int BUCKETS_A_TASK = 16;

  /** Arrays that parallel edges have left emptier than this are replaced by shorter ones. */
  private static final double LEAST_FILL = 0.85;

  private final int first;
  private final int rows;
  private final int shift;
  private final int buckets;
  private final int[] start;
  private int[] target = new int[0];
  private float[] weight = new float[0];

  /** Hears of edges as the entries that they give to the rows of one of their ends. */
  private interface Side {
    void visit(EdgeSlice slice, int[] row, int[] other);
  }

  private Rows(int first, int rows, long edges) {
    this.first = first;
    this.rows = rows;
    long wanted = Math.clamp(2 * edges / ENTRIES_A_BUCKET, 1, MOST_BUCKETS);
    int bits = Long.SIZE - Long.numberOfLeadingZeros(rows / wanted);
    this.shift = Math.min(bits, Character.SIZE);
    this.buckets = Math.ceilDiv(rows, 1 << shift);
    this.start = new int[rows + 1];
  }

  /** The rows of the vertices that the partition gives to the rank. */
  static Rows sort(List<? extends EdgeSource> sources, Partition partition, int rank) {
    long edges = sources.stream().mapToLong(EdgeSource::size).sum();
    long edgesATask = Math.max(FEWEST_EDGES_A_TASK, edges / (TASKS_A_THREAD * Parallel.threads()));
    Rows result = new Rows(partition.first(rank), partition.count(rank), edges);
    result.fill(EdgeSource.tasks(List.<EdgeSource>copyOf(sources), edgesATask), partition.total());
    return result;
  }

  int[] start() {
    return start;
  }

  int[] target() {
    return target;
  }

  float[] weight() {
    return weight;
  }

  private void fill(List<List<EdgeSource>> tasks, int vertices) {
    int[][] cursors =
        Parallel.map(tasks.size(), i -> countByBucket(tasks.get(i))).toArray(int[][]::new);
    int[] bucketStart = new int[buckets + 1];
    for (int bucket = 0; bucket < buckets; bucket++) {
      bucketStart[bucket + 1] = Counts.toStartsInPlace(cursors, bucket, bucketStart[bucket]);
    }
    int entries = bucketStart[buckets];
    target = new int[entries];
    weight = new float[entries];
    char[] rowInBucket = new char[entries];
    Parallel.forEach(tasks.size(), i -> deal(tasks.get(i), cursors[i], rowInBucket));
    int[] kept = new int[buckets + 1];
    Parallel.forRange(
        buckets,
        BUCKETS_A_TASK,
        (from, to) -> {
          BucketSorter sorter = new BucketSorter(target, weight, rowInBucket, vertices);
          for (int b = from; b < to; b++) {
            int count = Math.min(rows - (b << shift), 1 << shift);
            int[] ends =
                sorter.sort(bucketStart[b], bucketStart[b + 1], first + (b << shift), count);
            System.arraycopy(ends, 0, start, (b << shift) + 1, count);
            kept[b] = ends[count - 1];
          }
        });
    Counts.toStartsInPlace(kept);
    closeGaps(bucketStart, kept);
  }

  private int[] countByBucket(List<EdgeSource> sources) {
    int[] counts = new int[buckets];
    forEachSide(sources, (edges, row, other) -> count(edges, row, other, counts));
    return counts;
  }

  private void deal(List<EdgeSource> sources, int[] cursor, char[] rowInBucket) {
    forEachSide(sources, (edges, row, other) -> deal(edges, row, other, cursor, rowInBucket));
  }

  private static void forEachSide(List<EdgeSource> sources, Side action) {
    EdgeList buffer = new EdgeList(0);
    for (EdgeSource source : sources) {
      EdgeSlice slice = source.read(buffer);
      action.visit(slice, slice.edges().from(), slice.edges().to());
      if (source.isForBothEnds()) {
        action.visit(slice, slice.edges().to(), slice.edges().from());
      }
    }
  }

  private void count(EdgeSlice slice, int[] row, int[] other, int[] counts) {
    Hoist.arrays(row, other, counts);
    for (int i = slice.from(), end = slice.to(); i < end; i++) {
      if (row[i] != other[i]) {
        counts[(row[i] - first) >> shift]++;
      }
    }
  }

  private void deal(EdgeSlice slice, int[] row, int[] other, int[] cursor, char[] rowInBucket) {
    float[] itsWeight = slice.edges().weight();
    int mask = (1 << shift) - 1;
    Hoist.arrays(row, other, cursor, itsWeight);
    Hoist.arrays(rowInBucket, target, weight);
    for (int i = slice.from(), end = slice.to(); i < end; i++) {
      if (row[i] != other[i]) {
        int entry = cursor[(row[i] - first) >> shift]++;
        rowInBucket[entry] = (char) ((row[i] - first) & mask);
        target[entry] = other[i];
        weight[entry] = itsWeight[i];
      }
    }
  }

  /** Moves each bucket from where it was dealt to {@code keptStart}, and its rows' ends with it. */
  private void closeGaps(int[] bucketStart, int[] keptStart) {
    int[] oldTarget = target;
    float[] oldWeight = weight;
    IntConsumer move =
        b -> {
          int length = keptStart[b + 1] - keptStart[b];
          System.arraycopy(oldTarget, bucketStart[b], target, keptStart[b], length);
          System.arraycopy(oldWeight, bucketStart[b], weight, keptStart[b], length);
          int end = (int) Math.min(rows, (b + 1L) << shift);
          for (int row = b << shift; row < end; row++) {
            start[row + 1] += keptStart[b];
          }
        };
    if (keptStart[buckets] < LEAST_FILL * bucketStart[buckets]) {
      target = new int[keptStart[buckets]];
      weight = new float[keptStart[buckets]];
      Parallel.forEach(buckets, move);
    } else {
      // In order, as a bucket may land where the one before it was.
      IntStream.range(0, buckets).forEach(move);
      Arrays.fill(weight, keptStart[buckets], weight.length, 0);
    }
  }
}
