package org.crosscut.spectral.sparsify.draw;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Counts;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.Packed;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.rows.Sweep;

/**
 * Writes what one end has decided about an edge to both of its entries, on whatever ranks.
 *
 * <p>The far entries are found by binary searches. Those are first sorted by row, so that they go
 * through the share from front to back.
 */
final class Twins {
  /** A <em>note</em> to the far end has its row there, the near end's global id, and the value. */
  private static final int FIELDS = 3;

  /** Notes are dealt to buckets of neighbouring rows, and each is then sorted in the cache. */
  private static final int BUCKET_BITS = 9;

  private Twins() {}

  /**
   * Collective.
   *
   * @param decided owned rows, each with one of its entries in place of a second end, and a value
   * @return by owned vertex, whether its row was written
   */
  static boolean[] copyInPlace(Graph graph, float[] byEntry, List<EdgeList> decided) {
    boolean[] touched = new boolean[graph.owned()];
    List<int[][]> byList =
        Parallel.map(decided.size(), i -> writeNear(graph, decided.get(i), byEntry, touched));
    List<int[]> notes = new ArrayList<>();
    byList.forEach(hereAndAway -> notes.add(hereAndAway[0]));
    if (graph.team().size() > 1) {
      for (byte[] message : graph.team().exchange(messages(graph, byList))) {
        notes.add(Packed.ints(message));
      }
    }
    int[] start = new int[(graph.owned() >> BUCKET_BITS) + 2];
    int[] sorted = byBucket(notes, start);
    Parallel.forRange(
        start.length - 1,
        Sweep.GRAIN >> BUCKET_BITS,
        (from, to) -> {
          for (int bucket = from; bucket < to; bucket++) {
            for (int at : byRow(sorted, start[bucket], start[bucket + 1])) {
              touched[sorted[at]] = true;
              byEntry[find(graph, sorted[at], sorted[at + 1])] =
                  Float.intBitsToFloat(sorted[at + 2]);
            }
          }
        });
    return touched;
  }

  /** Where a bucket's notes begin, in the order of their rows. */
  private static int[] byRow(int[] notes, int from, int to) {
    int[] next = new int[1 << BUCKET_BITS];
    for (int at = from; at < to; at += FIELDS) {
      next[notes[at] & (next.length - 1)]++;
    }
    int[] order = new int[Counts.toStartsInPlace(next)];
    for (int at = from; at < to; at += FIELDS) {
      order[next[notes[at] & (next.length - 1)]++] = at;
    }
    return order;
  }

  /** Returns the notes to rows here, and then the others, which have a slot in place of a row. */
  private static int[][] writeNear(
      Graph graph, EdgeList edges, float[] byEntry, boolean[] touched) {
    int[][] notes = new int[2][FIELDS * edges.size()];
    int[] sizes = new int[2];
    for (int i = 0; i < edges.size(); i++) {
      int u = graph.target()[edges.to()[i]];
      byEntry[edges.to()[i]] = edges.weight()[i];
      touched[edges.from()[i]] = true;
      int isAway = (graph.owned() - 1 - u) >>> 31;
      int[] into = notes[isAway];
      into[sizes[isAway]] = u;
      into[sizes[isAway] + 1] = graph.first() + edges.from()[i];
      into[sizes[isAway] + 2] = Float.floatToRawIntBits(edges.weight()[i]);
      sizes[isAway] += FIELDS;
    }
    return new int[][] {Arrays.copyOf(notes[0], sizes[0]), Arrays.copyOf(notes[1], sizes[1])};
  }

  private static byte[][] messages(Graph graph, List<int[][]> byList) {
    IntArrayList[] messages = new IntArrayList[graph.team().size()];
    Arrays.setAll(messages, _ -> new IntArrayList());
    for (int[][] hereAndAway : byList) {
      int[] away = hereAndAway[1];
      for (int at = 0; at < away.length; at += FIELDS) {
        away[at] = graph.globalId(away[at]);
      }
      for (int at = 0; at < away.length; at += FIELDS) {
        int rank = graph.partition().owner(away[at]);
        messages[rank].add(away[at] - graph.partition().first(rank));
        messages[rank].add(away[at + 1]);
        messages[rank].add(away[at + 2]);
      }
    }
    return Arrays.stream(messages)
        .map(notes -> Packed.of(notes.toIntArray()))
        .toArray(byte[][]::new);
  }

  /** Fills {@code start} with where each bucket's notes begin. */
  private static int[] byBucket(List<int[]> lists, int[] start) {
    for (int[] notes : lists) {
      for (int at = 0; at < notes.length; at += FIELDS) {
        start[notes[at] >> BUCKET_BITS] += FIELDS;
      }
    }
    int[] sorted = new int[Counts.toStartsInPlace(start)];
    int[] next = start.clone();
    for (int[] notes : lists) {
      for (int at = 0; at < notes.length; at += FIELDS) {
        int to = next[notes[at] >> BUCKET_BITS];
        next[notes[at] >> BUCKET_BITS] = to + FIELDS;
        sorted[to] = notes[at];
        sorted[to + 1] = notes[at + 1];
        sorted[to + 2] = notes[at + 2];
      }
    }
    return sorted;
  }

  /** The entry of a row that leads to a global id, by a binary search without branches. */
  private static int find(Graph graph, int row, int id) {
    int[] target = graph.target();
    int entry = graph.start()[row];
    for (int left = graph.start()[row + 1] - entry; left > 1; left -= left >> 1) {
      entry += left >> 1 & ~((id - graph.globalId(target[entry + (left >> 1)])) >> 31);
    }
    return entry;
  }
}
