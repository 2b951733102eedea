package org.crosscut.spectral.multilevel;

import org.crosscut.base.Hoist;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Neighbours;
import org.crosscut.spectral.refine.ClusterTotals;

/**
 * How much an edge says of its ends' labels, for {@link Halving} and {@link Settling}: the root of
 * its vote, on the scale at which noise neither grows nor fades as it is passed from neighbour to
 * neighbour. That is the spin-glass threshold, at which Zhang and Moore (2014) look for significant
 * communities. Any pattern that still grows there is in the graph, and not made by the search.
 */
final class Couplings {
  /** No edge is certain. */
  private static final float MOST = 0.9f;

  private Couplings() {}

  /**
   * By set, the scale of the couplings inside it, at the threshold. Collective.
   *
   * @param members marks the owned vertices whose rows are summed
   * @param label by slot; negative to take no part
   * @param apart whether each label is a set, or else all are one
   */
  static float[] scales(Graph votes, long[] members, int[] label, boolean apart, int sets) {
    Neighbours.Summand branch =
        (rows, sums) -> {
          int[] start = rows.start();
          int[] heard = rows.lookUp(label);
          float[] vote = rows.weight();
          // Together, all labels that are not negative are as one.
          int shift = apart ? 0 : Integer.SIZE - 1;
          for (int i = 0; i < rows.count(); i++) {
            int own = label[rows.vertices()[i]] >> shift;
            double sum = 0;
            double squares = 0;
            for (int e = start[i], end = start[i + 1]; e < end; e++) {
              double inside = ClusterTotals.ifSame(own, heard[e] >> shift, vote[e]);
              sum += inside;
              squares += inside * inside;
            }
            // What arrives at a vertex, and what goes on along its other edges.
            sums[2 * own] += sum;
            sums[2 * own + 1] += sum * sum - squares;
          }
        };
    double[] sums =
        Collectives.sum(votes.team(), Neighbours.sums(votes, members, 2 * sets, branch));
    float[] scale = new float[sets];
    for (int set = 0; set < sets; set++) {
      scale[set] = sums[2 * set + 1] > 0 ? (float) Math.sqrt(sums[2 * set] / sums[2 * set + 1]) : 0;
    }
    return scale;
  }

  /** Turns a range of votes into couplings. */
  static void ofVotesInPlace(float[] vote, int from, int to, float scale) {
    Hoist.arrays(vote, vote);
    for (int e = from; e < to; e++) {
      vote[e] = Math.min(MOST, scale * (float) Math.sqrt(vote[e]));
    }
  }

  /** Within 3% of tanh, the belief that a sum of couplings gives, and the same on every machine. */
  static float belief(float field) {
    float x = Math.min(3, Math.max(-3, field));
    return x * (27 + x * x) / (27 + 9 * x * x);
  }
}
