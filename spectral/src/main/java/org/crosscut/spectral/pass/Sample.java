package org.crosscut.spectral.pass;

import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;

/**
 * Enough rows of each label to estimate its totals and its links.
 *
 * @param rows marks owned vertices
 * @param size by label, its rows on all ranks
 * @param scale by label, how many of its rows each one in the sample stands for
 * @param shareHere by label, this rank's share of its sample
 */
@SuppressWarnings("ArrayRecordComponent")
public record Sample(long[] rows, double[] size, double[] scale, double[] shareHere) {
  /** A graph with no more rows than this is read whole. */
  private static final double FEWEST_ROWS = 1 << 19;

  /** A label has this many rows for each root of its size, where every row has a cut edge. */
  private static final double ROWS_A_ROOT = 8;

  /** So many rows are drawn together, since a row costs less next to others. */
  private static final int ROWS_A_DRAW = 32;

  private static final double FEWEST_A_LABEL = 256;
  private static final int PILOT_DRAWS = 1 << 8;

  /** Its multiples, modulo 2^32, are spread evenly. */
  private static final int GOLDEN = 0x9e3779b9;

  /**
   * Does not depend on the team. Collective.
   *
   * @param label by slot; only those from 0 to {@code count - 1} are sampled
   */
  public static Sample of(Graph graph, int[] label, int count) {
    double[] size = Vertices.sizes(graph, label, count);
    double least = FEWEST_ROWS / graph.partition().total();
    // As on a map, a cut that lies in few rows is easily missed.
    double onBorder = least >= 1 ? 1 : shareOnBorders(graph, label);
    double[] share = new double[count];
    Arrays.setAll(
        share,
        c ->
            Math.max(
                least,
                Math.max(FEWEST_A_LABEL, ROWS_A_ROOT * Math.sqrt(size[c]))
                    / size[c]
                    / (onBorder * onBorder)));
    return of(graph, label, size, share);
  }

  /** The fewest rows that any label gets in such a sample, of each. */
  public static Sample small(Graph graph, int[] label, int count) {
    double[] size = Vertices.sizes(graph, label, count);
    return of(graph, label, size, Arrays.stream(size).map(rows -> FEWEST_A_LABEL / rows).toArray());
  }

  private static Sample of(Graph graph, int[] label, double[] size, double[] share) {
    int count = size.length;
    long[] rows = Marks.none(graph.owned());
    Parallel.RangeSums draw =
        (from, to, sums) -> draw(graph.first(), label, share, from, to, rows, sums);
    double[] own = Parallel.sums(graph.owned(), Vertices.grain(graph.owned(), count), count, draw);
    double[] drawn =
        Arrays.stream(share).allMatch(of -> of >= 1) ? size : Collectives.sum(graph.team(), own);
    // The rows of a label may happen to lie between the draws.
    int[] missed = Indices.where(count, c -> 4 * drawn[c] < Math.min(1, share[c]) * size[c]);
    if (missed.length > 0) {
      Arrays.stream(missed).forEach(c -> share[c] = 1);
      return of(graph, label, size, share);
    }
    double[] scale = new double[count];
    Arrays.setAll(scale, c -> Math.max(1, size[c]) / Math.max(1, drawn[c]));
    double[] shareHere = new double[count];
    Arrays.setAll(shareHere, c -> own[c] / drawn[c]);
    return new Sample(rows, size, scale, shareHere);
  }

  private static void draw(
      int first, int[] label, double[] share, int from, int to, long[] rows, double[] drawn) {
    Hoist.arrays(label, share, rows, drawn);
    for (int v = from, end; v < to; v = end) {
      int draw = (first + v) / ROWS_A_DRAW;
      int own = label[v];
      int last =
          Math.min(
              Math.min(to, (v | (Long.SIZE - 1)) + 1), v + ROWS_A_DRAW - (first + v) % ROWS_A_DRAW);
      end = v + 1;
      while (end < last && label[end] == own) {
        end++;
      }
      if (own >= 0 && own < share.length && (draw * GOLDEN >>> 1) * 0x1p-31 < share[own]) {
        rows[v >>> 6] |= -1L >>> (v - end) << v;
        drawn[own] += end - v;
      }
    }
  }

  /** About the share of the rows that have a neighbour with another label. */
  private static double shareOnBorders(Graph graph, int[] label) {
    long[] pilot = Marks.none(graph.owned());
    for (int i = 0; i < PILOT_DRAWS * ROWS_A_DRAW; i++) {
      int v =
          graph.partition().total() / PILOT_DRAWS * (i / ROWS_A_DRAW)
              + i % ROWS_A_DRAW
              - graph.first();
      if (v >= 0 && v < graph.owned()) {
        Marks.set(pilot, v);
      }
    }
    Neighbours.Summand count =
        (rows, sums) -> {
          int[] heard = rows.lookUp(label);
          for (int i = 0; i < rows.count(); i++) {
            int own = label[rows.vertices()[i]];
            boolean differs = false;
            for (int e = rows.start()[i]; e < rows.start()[i + 1]; e++) {
              differs |= heard[e] >= 0 && heard[e] != own;
            }
            sums[0] += own >= 0 ? 1 : 0;
            sums[1] += own >= 0 && differs ? 1 : 0;
          }
        };
    double[] sums = Collectives.sum(graph.team(), Neighbours.sums(graph, pilot, 2, count));
    return sums[1] / Math.max(1, sums[0]);
  }
}
