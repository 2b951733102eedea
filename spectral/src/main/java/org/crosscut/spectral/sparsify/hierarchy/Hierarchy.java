package org.crosscut.spectral.sparsify.hierarchy;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.rows.Locality;
import org.crosscut.spectral.sparsify.rows.Sweep;

/**
 * Nested sets of a share's vertices, as far as this rank sees them. The last round's are the
 * components.
 *
 * @param firstSet by slot, the number of its set in the first round
 * @param parents for each round and set, its number in the next round
 */
public record Hierarchy(int[] firstSet, List<Sets> rounds, List<int[]> parents) {
  /** The same sets, to be weighed again. */
  public Hierarchy unweighed() {
    return new Hierarchy(firstSet, rounds.stream().map(Sets::unweighed).toList(), parents);
  }

  /** Gives every set its cut, volume and entries. Collective. */
  void weigh(Graph share, Locality locality) {
    weigh(share, Sweep.allRows(share), locality::degree);
  }

  /**
   * Gives every set what some rows have of its cut, volume and entries. Only positive weights are
   * added, so nothing cancels: a cut of 1e-15 is found as surely as any other. Collective.
   */
  public void weigh(Graph graph, int[] rows, IntToDoubleFunction volume) {
    Sets first = rounds.getFirst();
    for (int v : rows) {
      first.add(firstSet[v], 0, volume.applyAsDouble(v), graph.start()[v + 1] - graph.start()[v]);
    }
    for (int round = 1; round < rounds.size(); round++) {
      rounds.get(round).addParts(rounds.get(round - 1), parents.get(round - 1));
    }
    for (int round = 0; round < rounds.size() - 1; ) {
      round += new Paths(graph, this, round).addCuts(rows);
    }

    Sets.total(graph.team(), rounds);
  }

  /**
   * Sums the cuts of several rounds in one pass. A vertex's <em>path</em> has its sets' numbers
   * side by side, the latest highest, for as many rounds as fit in a long. The highest bit in which
   * two paths differ tells in how many of those rounds the vertices are apart.
   */
  private static final class Paths {
    private static final int ENTRIES_A_BATCH = 1 << 10;
    private static final int RUNS_A_THREAD = 16;

    private final Graph share;
    private final int[] firstSet;
    private final Sets[] rounds;
    private final long[] pathOfFirstSet;
    private final byte[] roundsApart = new byte[Long.SIZE + 1];

    /** Where each round's number begins in a path, and then where the last one ends. */
    private final int[] shift = new int[Long.SIZE];

    Paths(Graph share, Hierarchy hierarchy, int firstRound) {
      this.share = share;
      this.firstSet = hierarchy.firstSet;

      int count = 0;
      for (int round = firstRound; round < hierarchy.rounds.size() - 1; round++, count++) {
        int end =
            shift[count]
                + Integer.SIZE
                - Integer.numberOfLeadingZeros(hierarchy.rounds.get(round).count());
        if (end >= Long.SIZE) {
          break;
        }
        shift[count + 1] = end;
        Arrays.fill(roundsApart, Long.SIZE - end, Long.SIZE - shift[count], (byte) (count + 1));
      }
      this.rounds = hierarchy.rounds.subList(firstRound, firstRound + count).toArray(Sets[]::new);
      long[] above = new long[hierarchy.rounds.get(firstRound + count).count()];
      for (int round = firstRound + count - 1; round >= 0; round--) {
        int[] parent = hierarchy.parents.get(round);
        long unit = round < firstRound ? 0 : 1L << shift[round - firstRound];
        long[] path = new long[parent.length];
        for (int set = 0; set < path.length; set++) {
          path[set] = above[parent[set]] | set * unit;
        }
        above = path;
      }
      this.pathOfFirstSet = above;
    }

    /** Returns the number of rounds done. */
    int addCuts(int[] rows) {
      // A few runs at a time, so that their sums stay small.
      int stride = Sweep.GRAIN * RUNS_A_THREAD * Parallel.threads();
      for (int base = 0; base < rows.length; base += stride) {
        int first = base;
        List<Sums> runs =
            Parallel.mapRanges(
                Math.min(stride, rows.length - base),
                Sweep.GRAIN,
                (from, to) -> sumRows(rows, first + from, first + to));
        Parallel.forEach(rounds.length, round -> runs.forEach(sums -> add(sums, round)));
      }
      return rounds.length;
    }

    private void add(Sums sums, int round) {
      int width = rounds.length + 1;
      long mask = (1L << shift[round + 1]) - 1;
      for (int row = 0; row < sums.path.length; row++) {
        double leaving = 0;
        for (int apart = rounds.length; apart > round; apart--) {
          leaving += sums.weight[row * width + apart];
        }
        rounds[round].addCut((int) ((sums.path[row] & mask) >>> shift[round]), leaving);
      }
    }

    /** For each row, its path, and its weight by the number of rounds that part the ends. */
    private record Sums(long[] path, float[] weight) {}

    /** The far ends' paths are read first, in flat loops that overlap their cache misses. */
    private Sums sumRows(int[] rows, int from, int to) {
      int[] start = share.start();
      int width = rounds.length + 1;
      Sums sums = new Sums(new long[to - from], new float[(to - from) * width]);
      for (int i = from; i < to; i++) {
        sums.path[i - from] = pathOfFirstSet[firstSet[rows[i]]];
      }
      int[] far = new int[0];
      long[] path = new long[0];
      for (int i = from; i < to; ) {
        int end = i;
        int size = 0;
        for (; end < to && size < ENTRIES_A_BATCH; end++) {
          int length = start[rows[end] + 1] - start[rows[end]];
          far =
              size + length <= far.length ? far : Arrays.copyOf(far, 2 * ENTRIES_A_BATCH + length);
          System.arraycopy(share.target(), start[rows[end]], far, size, length);
          size += length;
        }
        path = path.length < size ? new long[far.length] : path;
        readPaths(size, far, path);
        for (int place = 0; i < end; i++) {
          place =
              sumRow(rows[i], sums.path[i - from], path, place, sums.weight, (i - from) * width);
        }
      }
      return sums;
    }

    private void readPaths(int size, int[] slots, long[] into) {
      Hoist.arrays(slots, firstSet);
      for (int i = 0; i < size; i++) {
        slots[i] = firstSet[slots[i]];
      }
      Hoist.arrays(into, pathOfFirstSet, slots);
      for (int i = 0; i < size; i++) {
        into[i] = pathOfFirstSet[slots[i]];
      }
    }

    /** Returns the place in {@code far} after the row's. */
    private int sumRow(int v, long near, long[] far, int firstPlace, float[] sums, int at) {
      float[] weight = share.weight();
      int place = firstPlace;
      Hoist.arrays(sums, roundsApart, far, weight);
      for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
        sums[at + roundsApart[Long.numberOfLeadingZeros(near ^ far[place++])]] += weight[e];
      }
      return place;
    }
  }
}
