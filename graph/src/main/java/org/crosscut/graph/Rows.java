package org.crosscut.graph;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Sorts edges into compressed rows, with global ids as targets.
 *
 * <p>Entries are first dealt into buckets of neighbouring rows, and each bucket is then sorted in
 * cache. Parallel edges are added in order of weight, so both ends of an edge get the same sum.
 */
final class Rows {
  private static final int EDGES_A_SLICE = 1 << 17;
  private static final int ENTRIES_A_BUCKET = 1 << 15;
  private static final int MOST_BUCKETS = 1 << 11;
  private static final int INSERTION_SORT_LIMIT = 32;

  private final int first;
  private final int rows;
  private final int shift;
  private final int buckets;
  private final int[] start;
  private int[] target = new int[0];
  private float[] weight = new float[0];

  private record Slice(EdgeList edges, int from, int to) {}

  private Rows(int first, int rows, long edges) {
    this.first = first;
    this.rows = rows;
    long wanted = Math.clamp(2 * edges / ENTRIES_A_BUCKET, 1, MOST_BUCKETS);
    int bits = Long.SIZE - Long.numberOfLeadingZeros(rows / wanted);
    this.shift = Math.min(bits, Character.SIZE);
    this.buckets = Math.ceilDiv(rows, 1 << shift);
    this.start = new int[rows + 1];
  }

  /** The rows of the vertices {@code first} to {@code first + rows - 1}. */
  static Rows sort(List<EdgeList> lists, int first, int rows) {
    List<Slice> slices = new ArrayList<>();
    long edges = 0;
    for (EdgeList list : lists) {
      edges += list.size();
      for (int from = 0; from < list.size(); from += EDGES_A_SLICE) {
        slices.add(new Slice(list, from, Math.min(list.size(), from + EDGES_A_SLICE)));
      }
    }
    Rows result = new Rows(first, rows, edges);
    result.fill(slices);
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

  private void fill(List<Slice> slices) {
    List<int[]> cursors = Parallel.map(slices.size(), i -> countByBucket(slices.get(i)));
    int[] bucketStart = new int[buckets + 1];
    for (int bucket = 0; bucket < buckets; bucket++) {
      int end = bucketStart[bucket];
      for (int[] cursor : cursors) {
        int count = cursor[bucket];
        cursor[bucket] = end;
        end = Math.addExact(end, count);
      }
      bucketStart[bucket + 1] = end;
    }
    int entries = bucketStart[buckets];
    target = new int[entries];
    weight = new float[entries];
    char[] rowInBucket = new char[entries];
    Parallel.forEach(slices.size(), i -> deal(slices.get(i), cursors.get(i), rowInBucket));
    int[] kept = new int[buckets + 1];
    Parallel.forEach(
        buckets, b -> kept[b + 1] = sortBucket(b, bucketStart[b], bucketStart[b + 1], rowInBucket));
    Arrays.parallelPrefix(kept, Integer::sum);
    closeGaps(bucketStart, kept);
  }

  private boolean owns(int id) {
    return Integer.compareUnsigned(id - first, rows) < 0;
  }

  private int[] countByBucket(Slice slice) {
    int[] counts = new int[buckets];
    int[] from = slice.edges.from();
    int[] to = slice.edges.to();
    for (int i = slice.from; i < slice.to; i++) {
      if (from[i] != to[i]) {
        if (owns(from[i])) {
          counts[(from[i] - first) >> shift]++;
        }
        if (owns(to[i])) {
          counts[(to[i] - first) >> shift]++;
        }
      }
    }
    return counts;
  }

  private void deal(Slice slice, int[] cursor, char[] rowInBucket) {
    int[] from = slice.edges.from();
    int[] to = slice.edges.to();
    float[] w = slice.edges.weight();
    for (int i = slice.from; i < slice.to; i++) {
      if (from[i] != to[i]) {
        put(from[i], to[i], w[i], cursor, rowInBucket);
        put(to[i], from[i], w[i], cursor, rowInBucket);
      }
    }
  }

  private void put(int u, int v, float w, int[] cursor, char[] rowInBucket) {
    if (owns(u)) {
      int entry = cursor[(u - first) >> shift]++;
      rowInBucket[entry] = (char) ((u - first) & ((1 << shift) - 1));
      target[entry] = v;
      weight[entry] = w;
    }
  }

  /** Leaves the merged entries at the bucket's front, and each row's end, counted from there. */
  private int sortBucket(int bucket, int from, int to, char[] rowInBucket) {
    int firstRow = bucket << shift;
    int count = Math.min(rows - firstRow, 1 << shift);
    int[] cursor = new int[count + 1];
    for (int e = from; e < to; e++) {
      cursor[rowInBucket[e] + 1]++;
    }
    for (int row = 0; row < count; row++) {
      cursor[row + 1] += cursor[row];
    }
    long[] keys = new long[to - from];
    for (int e = from; e < to; e++) {
      keys[cursor[rowInBucket[e]]++] =
          (long) target[e] << 32 | Integer.toUnsignedLong(Float.floatToRawIntBits(weight[e]));
    }
    int out = from;
    for (int row = 0, begin = 0; row < count; begin = cursor[row++]) {
      out = mergeRow(keys, begin, cursor[row], out);
      start[firstRow + row + 1] = out - from;
    }
    return out - from;
  }

  private int mergeRow(long[] keys, int begin, int end, int firstOut) {
    sortKeys(keys, begin, end);
    int out = firstOut;
    for (int i = begin; i < end; out++) {
      int neighbour = (int) (keys[i] >>> 32);
      double sum = 0;
      for (; i < end && (int) (keys[i] >>> 32) == neighbour; i++) {
        sum += Float.intBitsToFloat((int) keys[i]);
      }
      target[out] = neighbour;
      weight[out] = (float) sum;
    }
    return out;
  }

  private static void sortKeys(long[] keys, int begin, int end) {
    if (end - begin > INSERTION_SORT_LIMIT) {
      Arrays.sort(keys, begin, end);
      return;
    }
    for (int i = begin + 1; i < end; i++) {
      long key = keys[i];
      int j = i;
      for (; j > begin && keys[j - 1] > key; j--) {
        keys[j] = keys[j - 1];
      }
      keys[j] = key;
    }
  }

  private void closeGaps(int[] bucketStart, int[] kept) {
    int[] oldTarget = target;
    float[] oldWeight = weight;
    if (kept[buckets] < bucketStart[buckets]) {
      target = new int[kept[buckets]];
      weight = new float[kept[buckets]];
    }
    Parallel.forEach(
        buckets,
        b -> {
          if (target != oldTarget) {
            System.arraycopy(oldTarget, bucketStart[b], target, kept[b], kept[b + 1] - kept[b]);
            System.arraycopy(oldWeight, bucketStart[b], weight, kept[b], kept[b + 1] - kept[b]);
          }
          int end = (int) Math.min(rows, (b + 1L) << shift);
          for (int row = b << shift; row < end; row++) {
            start[row + 1] += kept[b];
          }
        });
  }
}
