package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Neighbours;
import org.crosscut.spectral.pass.Vertices;
import org.crosscut.spectral.refine.ClusterTotals;

/**
 * Finds the tight communities that {@link Settling} harms. Beliefs are faint where edges are few. A
 * large community is measured on a sample, which is the same before and after.
 */
final class Erosion {
  /** A tight community keeps its accounts if its conductance would rise by this factor. */
  private static final double MOST_RISE = 1.2;

  private static final double ROWS_A_COMMUNITY = 1024;

  /** So many rows are drawn together, since a row costs less next to others. */
  private static final int ROWS_A_DRAW = 8;

  private final Graph votes;

  /** By community, the share of its rows that are read. */
  private final double[] share;

  private final double[] before;

  /** The labels are by slot, and below {@code count}. Collective. */
  Erosion(Votes votes, int[] label, int count) {
    this.votes = votes.graph();
    this.share =
        Arrays.stream(Vertices.sizes(this.votes, label, count))
            .map(size -> ROWS_A_COMMUNITY / size)
            .toArray();
    this.before = conductances(this.votes, label, share);
    double tight = (1 - votes.noiseRetention()) / 2;
    Arrays.setAll(share, c -> before[c] < tight ? share[c] : 0);
  }

  /** By community, given the labels after settling. Collective. */
  boolean[] eroded(int[] label) {
    double[] after = conductances(votes, label, share);
    boolean[] eroded = new boolean[share.length];
    for (int c = 0; c < eroded.length; c++) {
      eroded[c] = share[c] > 0 && after[c] > MOST_RISE * before[c];
    }
    return eroded;
  }

  /** One for a community of which nothing is read. */
  private static double[] conductances(Graph votes, int[] label, double[] share) {
    long[] sample =
        Marks.where(
            votes.owned(),
            v ->
                label[v] >= 0
                    && Hashing.unit(Hashing.mix(0, (votes.first() + v) / ROWS_A_DRAW))
                        < share[label[v]]);
    Neighbours.Summand measure =
        (rows, sums) -> {
          int[] start = rows.start();
          int[] heard = rows.lookUp(label);
          float[] vote = rows.weight();
          for (int i = 0; i < rows.count(); i++) {
            int own = label[rows.vertices()[i]];
            float volume = 0;
            float cut = 0;
            for (int e = start[i], end = start[i + 1]; e < end; e++) {
              volume += vote[e];
              cut += vote[e] - ClusterTotals.ifSame(own, heard[e], vote[e]);
            }
            sums[2 * own] += volume;
            sums[2 * own + 1] += cut;
          }
        };
    double[] sums =
        Collectives.sum(votes.team(), Neighbours.sums(votes, sample, 2 * share.length, measure));
    return IntStream.range(0, share.length)
        .mapToDouble(c -> sums[2 * c] > 0 ? sums[2 * c + 1] / sums[2 * c] : 1)
        .toArray();
  }
}
