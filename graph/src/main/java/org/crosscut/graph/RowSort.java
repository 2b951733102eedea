package org.crosscut.graph;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Counts;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;

/**
 * Sorts edges into compressed rows, with global ids as targets.
 *
 * <p>Entries are first dealt into {@link Buckets} of neighbouring rows, and a {@link BucketSorter}
 * then sorts each bucket in cache.
 */
final class RowSort {
  private static final int FEWEST_EDGES_A_TASK = 1 << 17;
  private static final int TASKS_A_THREAD = 2;
  private static final int SORTERS_A_THREAD = 4;

  /** Arrays that parallel edges have left emptier than this are replaced by shorter ones. */
  private static final double LEAST_FILL = 0.85;

  private final int first;
  private final int rows;

  /** Whether an edge stands in the rows of both its ends, and not only of the first. */
  private final boolean bothEnds;

  private final int[] start;
  private int[] target = new int[0];
  private float[] weight = new float[0];

  private RowSort(int first, int rows, boolean bothEnds) {
    this.bothEnds = bothEnds;
    this.first = first;
    this.rows = rows;
    this.start = new int[rows + 1];
  }

  /** This rank's rows, of edges that any rank may give. Collective. */
  static RowSort sort(Team team, Partition partition, List<EdgeList> given) {
    List<EdgeList> lists = team.size() == 1 ? given : route(team, partition, given);
    long edges = lists.stream().mapToLong(EdgeList::size).sum();
    long edgesATask = Math.max(FEWEST_EDGES_A_TASK, edges / (TASKS_A_THREAD * Parallel.threads()));
    int rank = team.rank();
    RowSort result = new RowSort(partition.first(rank), partition.count(rank), team.size() == 1);
    result.fill(EdgeSlice.tasks(EdgeSlice.cut(lists), edgesATask), partition.total());
    return result;
  }

  /** Sends each edge to the owners of its ends, turned so that it comes from there. */
  private static List<EdgeList> route(Team team, Partition partition, List<EdgeList> given) {
    List<EdgeList> byRank = Stream.generate(EdgeList::new).limit(team.size()).toList();
    for (EdgeList list : given) {
      for (int i = 0; i < list.size(); i++) {
        int u = list.from()[i];
        int v = list.to()[i];
        byRank.get(partition.owner(u)).add(u, v, list.weight()[i]);
        byRank.get(partition.owner(v)).add(v, u, list.weight()[i]);
      }
    }
    List<EdgeList> sent = byRank.stream().map(EdgeList::trimmed).toList();
    int[][] from =
        Collectives.exchange(team, sent.stream().map(EdgeList::from).toArray(int[][]::new));
    int[][] to = Collectives.exchange(team, sent.stream().map(EdgeList::to).toArray(int[][]::new));
    float[][] weight =
        Collectives.exchange(team, sent.stream().map(EdgeList::weight).toArray(float[][]::new));
    return IntStream.range(0, team.size())
        .mapToObj(rank -> new EdgeList(from[rank], to[rank], weight[rank], from[rank].length))
        .toList();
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

  private void fill(List<List<EdgeSlice>> tasks, int vertices) {
    List<int[]> counts = Parallel.map(tasks.size(), i -> countByGranule(tasks.get(i)));
    Buckets buckets = Buckets.of(rows, counts);
    int[][] cursors = counts.stream().map(buckets::add).toArray(int[][]::new);
    int[] bucketStart = new int[buckets.count() + 1];
    for (int bucket = 0; bucket < buckets.count(); bucket++) {
      bucketStart[bucket + 1] = Counts.toStartsInPlace(cursors, bucket, bucketStart[bucket]);
    }
    int entries = bucketStart[buckets.count()];
    target = new int[entries];
    weight = new float[entries];
    char[] lowRow = new char[entries];
    Parallel.forEach(tasks.size(), i -> deal(tasks.get(i), buckets, cursors[i], lowRow));
    int[] firstRow = buckets.firstRow();
    int[] kept = new int[buckets.count() + 1];
    Parallel.forRange(
        buckets.count(),
        1 + buckets.count() / (SORTERS_A_THREAD * Parallel.threads()),
        (from, to) -> {
          BucketSorter sorter = new BucketSorter(target, weight, lowRow, vertices);
          for (int b = from; b < to; b++) {
            int count = firstRow[b + 1] - firstRow[b];
            int[] ends =
                sorter.sort(bucketStart[b], bucketStart[b + 1], first + firstRow[b], count);
            System.arraycopy(ends, 0, start, firstRow[b] + 1, count);
            kept[b] = ends[count - 1];
          }
        });
    Counts.toStartsInPlace(kept);
    closeGaps(firstRow, bucketStart, kept);
  }

  private int[] countByGranule(List<EdgeSlice> slices) {
    int[] counts = new int[Math.ceilDiv(rows, 1 << Buckets.shift(rows))];
    slices.forEach(slice -> count(slice, counts));
    return counts;
  }

  private void count(EdgeSlice slice, int[] counts) {
    int[] from = slice.edges().from();
    int[] to = slice.edges().to();
    int shift = Buckets.shift(rows);
    Hoist.arrays(from, to, counts);
    for (int i = slice.from(), end = slice.to(); i < end; i++) {
      if (from[i] != to[i]) {
        counts[(from[i] - first) >> shift]++;
        if (bothEnds) counts[(to[i] - first) >> shift]++;
      }
    }
  }

  private void deal(List<EdgeSlice> slices, Buckets buckets, int[] cursor, char[] lowRow) {
    for (EdgeSlice slice : slices) {
      deal(slice, buckets, cursor, lowRow);
    }
  }

  private void deal(EdgeSlice slice, Buckets buckets, int[] cursor, char[] lowRow) {
    int[] from = slice.edges().from();
    int[] to = slice.edges().to();
    float[] given = slice.edges().weight();
    char[] bucketOf = buckets.ofGranule();
    int shift = buckets.shift();
    Hoist.arrays(from, to, given, cursor);
    Hoist.arrays(lowRow, bucketOf, target, weight);
    for (int i = slice.from(), end = slice.to(); i < end; i++) {
      int u = from[i];
      int v = to[i];
      if (u != v) {
        put(cursor[bucketOf[(u - first) >> shift]]++, u, v, given[i], lowRow);
        if (bothEnds) put(cursor[bucketOf[(v - first) >> shift]]++, v, u, given[i], lowRow);
      }
    }
  }

  private void put(int entry, int row, int other, float itsWeight, char[] lowRow) {
    lowRow[entry] = (char) row;
    target[entry] = other;
    weight[entry] = itsWeight;
  }

  /** Moves each bucket from where it was dealt to {@code keptStart}, and its rows' ends with it. */
  private void closeGaps(int[] firstRow, int[] bucketStart, int[] keptStart) {
    int buckets = firstRow.length - 1;
    int[] oldTarget = target;
    float[] oldWeight = weight;
    IntConsumer move =
        b -> {
          int length = keptStart[b + 1] - keptStart[b];
          System.arraycopy(oldTarget, bucketStart[b], target, keptStart[b], length);
          System.arraycopy(oldWeight, bucketStart[b], weight, keptStart[b], length);
          for (int row = firstRow[b]; row < firstRow[b + 1]; row++) {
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
