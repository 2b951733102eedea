package org.crosscut.spectral.sparsify.hierarchy;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import org.crosscut.base.Indices;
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
    weigh(share, Indices.where(share.owned(), _ -> true), locality::degree);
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
      Sets below = rounds.get(round - 1);
      for (int set = 0; set < below.count(); set++) {
        rounds
            .get(round)
            .add(parents.get(round - 1)[set], 0, below.volume(set), below.entries(set));
      }
    }
    int[] ancestor = new int[first.count()];
    Arrays.setAll(ancestor, set -> set);
    for (int round = 0; round < rounds.size() - 1; ) {
      round += new Paths(graph, this, round, ancestor).addCuts(rows);
    }
    Sets.total(graph.team(), rounds);
  }

  /**
   * Sums the cuts of several rounds in one pass. A vertex's <em>path</em> has its sets' numbers
   * side by side, the latest highest, for as many rounds as fit in a long. The highest bit in which
   * two paths differ tells in how many of those rounds the vertices are apart.
   */
  private static final class Paths {
    private final Graph share;
    private final int[] firstSet;
    private final List<Sets> rounds;
    private final long[] pathOfFirstSet;
    private final byte[] roundsApart = new byte[Long.SIZE + 1];

    /** Where each round's number begins in a path, and then where the last one ends. */
    private final int[] shift = new int[Long.SIZE];

    /** {@code ancestor} has each first set's number in that round, and is moved on in place. */
    Paths(Graph share, Hierarchy hierarchy, int firstRound, int[] ancestor) {
      this.share = share;
      this.firstSet = hierarchy.firstSet;
      this.pathOfFirstSet = new long[ancestor.length];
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
        for (int set = 0; set < ancestor.length; set++) {
          pathOfFirstSet[set] |= (long) ancestor[set] << shift[count];
          ancestor[set] = hierarchy.parents.get(round)[ancestor[set]];
        }
      }
      this.rounds = hierarchy.rounds.subList(firstRound, firstRound + count);
    }

    /** Returns the number of rounds done. */
    int addCuts(int[] rows) {
      int width = rounds.size() + 1;
      double[] ofFirstSet = new double[Math.multiplyExact(pathOfFirstSet.length, width)];
      int i = 0;
      for (float[] ofRow :
          Parallel.mapRanges(rows.length, Sweep.GRAIN, (from, to) -> sumRows(rows, from, to))) {
        for (int at = 0; at < ofRow.length; at += width, i++) {
          for (int apart = 1; apart < width; apart++) {
            ofFirstSet[firstSet[rows[i]] * width + apart] += ofRow[at + apart];
          }
        }
      }
      for (int set = 0; set < pathOfFirstSet.length; set++) {
        double leaving = 0;
        for (int round = rounds.size() - 1; round >= 0; round--) {
          leaving += ofFirstSet[set * width + round + 1];
          long number = (pathOfFirstSet[set] & ((1L << shift[round + 1]) - 1)) >>> shift[round];
          rounds.get(round).add((int) number, leaving, 0, 0);
        }
      }
      return rounds.size();
    }

    /** For each row, its weight by the number of rounds in which the ends are apart. */
    private float[] sumRows(int[] rows, int from, int to) {
      int width = rounds.size() + 1;
      float[] sums = new float[(to - from) * width];
      for (int i = from; i < to; i++) {
        sumRow(rows[i], sums, (i - from) * width);
      }
      return sums;
    }

    private void sumRow(int v, float[] sums, int at) {
      int[] target = share.target();
      float[] weight = share.weight();
      long near = pathOfFirstSet[firstSet[v]];
      for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
        long far = pathOfFirstSet[firstSet[target[e]]];
        sums[at + roundsApart[Long.numberOfLeadingZeros(near ^ far)]] += weight[e];
      }
    }
  }
}
