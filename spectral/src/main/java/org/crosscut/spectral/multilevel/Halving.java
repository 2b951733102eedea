package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;

/**
 * Halves every community that is really two or more, and no other.
 *
 * <p>What halves keep cannot tell: those of close communities keep less than a good cut through a
 * sparse one does. So each account holds a belief, from -1 to 1, of which half it is in, and takes
 * the next from its neighbours', less the echo of its own (belief propagation in the form of
 * Thouless, Anderson and Palmer). With {@link Couplings} at the threshold, random beliefs fade in
 * one community, and grow until they are firm in two. All communities are tested at once, for a
 * byte an account and step, whatever their number.
 */
final class Halving {
  /** Enough for a pattern to grow out of the noise of a million accounts. */
  private static final int STEPS = 40;

  /** Noise may swing widely, but not stay, so the beliefs of so many last steps are averaged. */
  private static final int AVERAGED_STEPS = 8;

  /** Over the root of its size, the firmness that a single community may have by chance. */
  private static final double CHANCE_FIRMNESS = 2.2;

  private static final float FIRST_BELIEF = 0.3f;
  private static final float ONE = Byte.MAX_VALUE;

  private final Graph couplings;
  private final int[] community;
  private final int count;

  /** By slot, in units of {@link #ONE}. Only owned vertices have an earlier one. */
  private byte[] belief;

  private byte[] earlier;

  /** By owned vertex, the sum of its beliefs in the last steps. */
  private final short[] lasting;

  /** By community, its mean belief, which is taken out so that no half gets all. */
  private final float[] mean;

  /**
   * @param label by slot: the old community, or a new one from the old count on
   * @param count all labels are below this
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Halves(int[] label, int count) {}

  private Halving(Graph votes, int[] community, int count, long seed) {
    this.couplings = Couplings.of(votes, v -> community[v], count, 1);
    this.community = community;
    this.count = count;
    this.belief = new byte[votes.slots()];
    this.earlier = new byte[votes.slots()];
    this.lasting = new short[votes.owned()];
    this.mean = new float[count];
    for (int v = 0; v < belief.length; v++) {
      double draw = 2 * Hashing.unit(Hashing.mix(seed, votes.globalId(v))) - 1;
      belief[v] = (byte) (ONE * FIRST_BELIEF * draw);
    }
  }

  /**
   * Collective.
   *
   * @param community by slot, below {@code count}, or negative to take no part
   * @param firmness the mean square of the lasting beliefs from which a large community is halved
   */
  static Halves of(Graph votes, int[] community, int count, double firmness, long seed) {
    Halving halving = new Halving(votes, community, count, seed);
    for (int step = STEPS; step > 0; step--) {
      halving.step(step <= AVERAGED_STEPS);
    }
    return halving.halves(firmness);
  }

  private void step(boolean lasts) {
    double[] sums = sums((from, to, into) -> believe(from, to, lasts, into));
    for (int c = 0; c < count; c++) {
      mean[c] = sums[2 * c] > 0 ? (float) (sums[2 * c + 1] / sums[2 * c]) : 0;
    }
    byte[] next = earlier;
    earlier = belief;
    belief = next;
    couplings.refresh(belief);
  }

  /** Writes the next beliefs over the earlier ones. */
  private void believe(int from, int to, boolean lasts, double[] sums) {
    int[] start = couplings.start();
    int[] target = couplings.target();
    float[] weight = couplings.weight();
    byte[] heard = belief;
    for (int v = from; v < to; v++) {
      int own = community[v];
      if (own < 0) {
        continue;
      }
      float field = 0;
      float echo = 0;
      float degree = 0;
      float squares = 0;
      for (int e = start[v], end = start[v + 1]; e < end; e++) {
        float said = weight[e] * heard[target[e]] * (1 / ONE);
        field += said;
        echo += said * said;
        degree += weight[e];
        squares += weight[e] * weight[e];
      }
      if (degree > 0) {
        float back = (squares - echo) * (1 - squares / (degree * degree)) * earlier[v] / ONE;
        float next = Couplings.belief(field - mean[own] * degree - back);
        earlier[v] = (byte) Math.round(ONE * next);
        lasting[v] += lasts ? earlier[v] : 0;
        sums[2 * own] += degree;
        sums[2 * own + 1] += degree * next;
      }
    }
  }

  private Halves halves(double firmness) {
    double[] sums =
        sums((from, to, into) -> {
          for (int v = from; v < to; v++) {
            if (community[v] >= 0) {
              double steady = lasting[v] / (ONE * AVERAGED_STEPS) - mean[community[v]];
              into[2 * community[v]]++;
              into[2 * community[v] + 1] += steady * steady;
            }
          }
        });
    int[] other = new int[count];
    int labels = count;
    for (int c = 0; c < count; c++) {
      double size = sums[2 * c];
      boolean isTwo = sums[2 * c + 1] > firmness * size + CHANCE_FIRMNESS * Math.sqrt(size);
      other[c] = isTwo ? labels++ : c;
    }
    int[] label = Arrays.copyOf(community, couplings.slots());
    for (int v = 0; v < lasting.length; v++) {
      label[v] = lasting[v] < 0 ? other[label[v]] : label[v];
    }
    couplings.refresh(label);
    return new Halves(label, labels);
  }

  /** Two for each community, over all ranks. */
  private double[] sums(Parallel.RangeSums part) {
    return Collectives.sum(
        couplings.team(), Parallel.sums(couplings.owned(), Couplings.GRAIN, 2 * count, part));
  }
}
