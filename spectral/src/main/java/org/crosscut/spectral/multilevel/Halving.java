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
 *
 * <p>The mean belief is taken out in each step, so that no half gets all. That is done apart for
 * busy and quiet accounts, and the busy ones change only by half, or shops and their customers
 * would swap beliefs for ever.
 */
final class Halving {
  /** Enough for a pattern to grow out of the noise of a million accounts. */
  private static final int STEPS = 40;

  /** Noise may swing widely, but not stay, so the beliefs of so many last steps are averaged. */
  private static final int AVERAGED_STEPS = 8;

  /** Over the root of its effective size, the firmness that one community may have by chance. */
  private static final double CHANCE_FIRMNESS = 2.2;

  private static final double BUSY_IN_MEAN_DEGREES = 2;
  private static final float FIRST_BELIEF = 0.3f;
  private static final float ONE = Byte.MAX_VALUE;

  /** Sums for each community. */
  private static final int FIELDS = 4;

  private final Graph couplings;
  private final int[] community;
  private final int count;
  private final double busyNeighbours;

  /** By slot, in units of {@link #ONE}. */
  private byte[] belief;

  private byte[] earlier;

  /** By owned vertex, the sum of its beliefs in the last steps. */
  private final short[] lasting;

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
    double entries = Collectives.sum(votes.team(), votes.entries());
    this.busyNeighbours = BUSY_IN_MEAN_DEGREES * entries / votes.partition().total();
    this.belief = new byte[votes.slots()];
    this.earlier = new byte[votes.slots()];
    this.lasting = new short[votes.owned()];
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
    double[] sums = sums(this::believe);
    byte[] next = earlier;
    Parallel.forRange(
        couplings.owned(),
        Couplings.GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            if (community[v] >= 0 && sums[place(v)] > 0) {
              double centred = next[v] - sums[place(v) + 1] / sums[place(v)];
              next[v] = (byte) Math.clamp(Math.round(centred), -Byte.MAX_VALUE, Byte.MAX_VALUE);
              lasting[v] += lasts ? next[v] : 0;
            }
          }
        });
    earlier = belief;
    belief = next;
    couplings.refresh(belief);
  }

  /** Where an owned vertex adds its degree, and next to that its belief times its degree. */
  private int place(int v) {
    return FIELDS * community[v] + (isBusy(v) ? 2 : 0);
  }

  private boolean isBusy(int v) {
    return couplings.start()[v + 1] - couplings.start()[v] > busyNeighbours;
  }

  /** Writes the next beliefs over the earlier ones. */
  private void believe(int from, int to, double[] sums) {
    int[] start = couplings.start();
    int[] target = couplings.target();
    float[] weight = couplings.weight();
    byte[] heard = belief;
    for (int v = from; v < to; v++) {
      float field = 0;
      float certain = 0;
      float degree = 0;
      float squares = 0;
      for (int e = start[v], end = start[v + 1]; e < end; e++) {
        float said = weight[e] * heard[target[e]] * (1 / ONE);
        field += said;
        certain += said * said;
        degree += weight[e];
        squares += weight[e] * weight[e];
      }
      if (degree > 0) {
        float echo = (squares - certain) * (1 - squares / (degree * degree)) * earlier[v] / ONE;
        float next = ONE * Couplings.belief(field - echo);
        earlier[v] = (byte) Math.round(isBusy(v) ? (next + heard[v]) / 2 : next);
        sums[place(v)] += degree;
        sums[place(v) + 1] += degree * earlier[v];
      }
    }
  }

  /** A vertex counts by how much it hears, since one with a few faint edges cannot be firm. */
  private void addFirmness(int from, int to, double[] sums) {
    for (int v = from; v < to; v++) {
      double hears = 0;
      for (int e = couplings.start()[v]; e < couplings.start()[v + 1]; e++) {
        hears += couplings.weight()[e] * couplings.weight()[e];
      }
      if (hears > 0) {
        double steady = lasting[v] / (ONE * AVERAGED_STEPS);
        sums[FIELDS * community[v]] += hears;
        sums[FIELDS * community[v] + 1] += hears * hears;
        sums[FIELDS * community[v] + 2] += hears * steady * steady;
      }
    }
  }

  private Halves halves(double firmness) {
    double[] sums = sums(this::addFirmness);
    int[] other = new int[count];
    int labels = count;
    for (int c = 0; c < count; c++) {
      int at = FIELDS * c;
      double least = firmness * sums[at] + CHANCE_FIRMNESS * Math.sqrt(sums[at + 1]);
      other[c] = sums[at + 2] > least ? labels++ : c;
    }
    int[] label = Arrays.copyOf(community, couplings.slots());
    for (int v = 0; v < lasting.length; v++) {
      label[v] = lasting[v] < 0 ? other[label[v]] : label[v];
    }
    couplings.refresh(label);
    return new Halves(label, labels);
  }

  private double[] sums(Parallel.RangeSums part) {
    return Collectives.sum(
        couplings.team(), Parallel.sums(couplings.owned(), Couplings.GRAIN, FIELDS * count, part));
  }
}
