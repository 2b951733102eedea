package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.Counts;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Owners;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;

/**
 * Puts weights into rows that were built from the pairs alone, by one exchange of a byte an edge.
 *
 * <p>An uploaded edge has a <em>near</em> entry, in the row that listed it, and a <em>far</em> one
 * at its other end. A rank sends its near entries' steps in the order of its rows, which the
 * receiver gets by sorting its far entries by their neighbours. An entry is both if two accounts at
 * different banks pay each other.
 */
final class LateWeights {
  private final Team team;
  private final float[] weight;
  private final List<EdgeList> paid;

  /** By strip, the far entry of each of its paid edges. */
  private final List<int[]> paidEntries;

  /** By strip, the near entry of each of its edges. */
  private final List<int[]> entryOfEdge;

  /** By the other end's rank, in the order of the message. */
  private final int[][] near;

  private final List<int[]> far;

  /** The rows must not be a graph yet. */
  LateWeights(Team team, Tiling tiling, List<StripEdges> edges, MergedRows rows) {
    Partition ids = tiling.vertices();
    int first = ids.first(team.rank());
    this.team = team;
    this.weight = rows.weight();
    this.paid = rows.paid();
    this.paidEntries = paid.stream().map(list -> Arrays.copyOf(list.from(), list.size())).toList();
    this.entryOfEdge = Parallel.map(edges.size(), i -> nearEntries(edges.get(i), rows, first));
    this.near = byOwner(marks(entryOfEdge), rows.target(), ids);
    BitSet isFar = marks(paidEntries);
    edges.forEach(some -> markEarlierRows(some.strip(), rows, first, isFar));
    int[][] unsorted = byOwner(isFar, rows.target(), ids);
    this.far =
        Parallel.map(team.size(), rank -> sortInPlace(unsorted[rank], rows.target(), ids, rank));
  }

  /** {@code steps} are by strip, and in the order of its edges. Collective. */
  void fill(List<int[]> steps) {
    Parallel.forEach(steps.size(), strip -> fillNear(strip, steps.get(strip)));
    int[][] sent = new int[team.size()][];
    Parallel.forEach(
        sent.length,
        rank -> {
          sent[rank] = new int[near[rank].length];
          Arrays.setAll(sent[rank], i -> WeightCode.step(weight[near[rank][i]]));
        });
    int[][] arrived = Collectives.exchange(team, sent);
    Parallel.forEach(arrived.length, rank -> put(arrived[rank], far.get(rank)));
    Parallel.forEach(paid.size(), this::addNearToPaid);
  }

  /** Until the far weight has come, a paid edge keeps its entry's near one, or zero. */
  private void fillNear(int strip, int[] steps) {
    int[] entries = paidEntries.get(strip);
    for (int entry : entries) {
      weight[entry] = 0;
    }
    put(steps, entryOfEdge.get(strip));
    float[] kept = paid.get(strip).weight();
    for (int i = 0; i < entries.length; i++) {
      kept[i] = weight[entries[i]];
    }
  }

  private void addNearToPaid(int strip) {
    int[] entries = paidEntries.get(strip);
    float[] amount = paid.get(strip).weight();
    for (int i = 0; i < entries.length; i++) {
      float nearWeight = amount[i];
      amount[i] = weight[entries[i]];
      weight[entries[i]] += nearWeight;
    }
  }

  private void put(int[] steps, int[] entries) {
    if (steps.length != entries.length) {
      throw new FormatException(
          "expected %d weights, found %d".formatted(entries.length, steps.length));
    }
    for (int i = 0; i < entries.length; i++) {
      weight[entries[i]] = WeightCode.weight(steps[i]);
    }
  }

  private static int[] nearEntries(StripEdges edges, MergedRows rows, int first) {
    IntArrayList entries = new IntArrayList(edges.start(edges.strip().rows()) - edges.start(0));
    int[] start = rows.start();
    int[] target = rows.target();
    edges.forEach((from, to, _) -> {
      // A row's edges inside its bank have consecutive entries.
      int guess = entries.isEmpty() ? 0 : entries.topInt() + 1;
      int begin = start[from - first];
      int end = start[from - first + 1];
      boolean isNext = guess >= begin && guess < end && target[guess] == to;
      entries.add(isNext ? guess : Arrays.binarySearch(target, begin, end, to));
    });
    return entries.toIntArray();
  }

  /** Inside a bank, an edge is listed at its lower end. */
  private static void markEarlierRows(
      Tiling.Strip strip, MergedRows rows, int first, BitSet marks) {
    int bankVertex = strip.firstVertex() - strip.firstRow();
    int[] target = rows.target();
    for (int id = strip.firstVertex(); id < strip.firstVertex() + strip.rows(); id++) {
      int from = rows.start()[id - first];
      int to = from;
      for (int e = from, end = rows.start()[id - first + 1]; e < end; e++) {
        from += (target[e] - bankVertex) >>> 31;
        to += (target[e] - id) >>> 31;
      }
      marks.set(from, to);
    }
  }

  private static BitSet marks(List<int[]> lists) {
    BitSet marks = new BitSet();
    for (int[] entries : lists) {
      for (int entry : entries) marks.set(entry);
    }
    return marks;
  }

  /** The marked entries, ascending, by the rank of their neighbour. */
  private static int[][] byOwner(BitSet marks, int[] target, Partition ids) {
    Owners owners = new Owners(ids);
    int[] next = new int[ids.ranks()];
    marks.stream().forEach(e -> next[owners.of(target[e])]++);
    int[][] entries = IntStream.of(next).mapToObj(int[]::new).toArray(int[][]::new);
    Arrays.fill(next, 0);
    marks.stream()
        .forEach(e -> {
          int rank = owners.of(target[e]);
          entries[rank][next[rank]++] = e;
        });
    return entries;
  }

  /** Sorts entries by their neighbours, which this rank owns, in about one bucket for each. */
  private static int[] sortInPlace(int[] entries, int[] target, Partition ids, int rank) {
    long[] keys = new long[entries.length];
    int first = ids.first(rank);
    Arrays.setAll(keys, i -> (long) (target[entries[i]] - first) << Integer.SIZE | entries[i]);
    int shift = Integer.SIZE - Integer.numberOfLeadingZeros(ids.count(rank) / (keys.length + 1));
    long[] sorted =
        Counts.sortByRow(
            List.of(new Counts.Range(keys, 0, keys.length)),
            Integer.SIZE + shift,
            new int[(ids.count(rank) >> shift) + 2]);
    Arrays.setAll(entries, i -> (int) sorted[i]);
    return entries;
  }
}
