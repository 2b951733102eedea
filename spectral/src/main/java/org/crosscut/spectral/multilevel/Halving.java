package org.crosscut.spectral.multilevel;

import org.crosscut.base.Hashing;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Rows;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Neighbours;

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

  private static final int WORDS_A_TASK = 512;

  /** Sums for each community. */
  private static final int FIELDS = 4;

  private final Graph couplings;

  /** Marks the owned vertices that have a coupling. */
  private final long[] members;

  private final int[] community;
  private final int count;
  private final long[] busy;

  /** Marks the members that have a coupling to another rank. */
  private final long[] heardElsewhere;

  /** A belief that is sent alone needs its place too. */
  private final boolean fewAreHeardElsewhere;

  /** By slot, in units of {@link #ONE}. */
  private final byte[] belief;

  /** By owned vertex. */
  private final byte[] earlier;

  /** By owned vertex, the sum of its beliefs in the last steps. */
  private final short[] lasting;

  private Halving(Graph votes, int[] community, int count, long seed) {
    this.community = community;
    this.count = count;
    this.lasting = new short[votes.owned()];
    long[] labelled = Marks.between(community, Marks.all(votes.owned()), 0, Integer.MAX_VALUE);
    float[] scale = Couplings.scales(votes, labelled, community, true, count);
    Graph.Weigher within = Votes.keepingWithin(community);
    this.heardElsewhere = Marks.none(votes.owned());
    this.couplings =
        votes.excerpt(
            labelled,
            (rows, vertex, listed, scratch) -> {
              within.weigh(rows, vertex, listed, scratch);
              couple(rows, vertex, listed, scale);
            });
    this.members = couplings.longerThan(0);
    long[] all =
        Collectives.sum(votes.team(), new long[] {votes.entryCount(), Marks.count(heardElsewhere)});
    this.busy = votes.longerThan(BUSY_IN_MEAN_DEGREES * all[0] / votes.partition().total());
    this.fewAreHeardElsewhere = 3 * all[1] < votes.partition().total();
    this.belief = new byte[votes.slots()];
    this.earlier = new byte[votes.owned()];

    Marks.forEach(
        members,
        v -> {
          double draw = 2 * Hashing.unit(Hashing.mix(seed, votes.first() + v)) - 1;
          belief[v] = (byte) (ONE * FIRST_BELIEF * draw);
        });
  }

  /**
   * Gives the owned vertices of each second half a new label from {@code count} on, and returns the
   * number of labels. The halo is left as it was. Collective.
   *
   * @param community by slot, below {@code count}, or negative to take no part
   * @param firmness the mean square of the lasting beliefs from which a large community is halved
   */
  static int labelInPlace(Graph votes, int[] community, int count, double firmness, long seed) {
    Halving halving = new Halving(votes, community, count, seed);
    try {
      for (int step = STEPS; step > 0; step--) {
        halving.step(step <= AVERAGED_STEPS);
      }
      return halving.halves(firmness);
    } finally {
      halving.couplings.discard();
    }
  }

  private void couple(Rows rows, int[] vertex, int listed, float[] scale) {
    int[] start = rows.start();
    int[] target = rows.target();
    float[] weight = rows.weight();
    for (int i = 0; i < listed; i++) {
      int v = vertex[i];
      Couplings.ofVotesInPlace(weight, start[i], start[i + 1], scale[community[v]]);
      int leaves = 0;
      for (int e = start[i]; e < start[i + 1]; e++) {
        leaves |= (lasting.length - 1 - target[e]) & -Float.floatToRawIntBits(weight[e]);
      }
      heardElsewhere[v >>> 6] |= (long) (leaves >>> 31) << v;
    }
    Votes.round(weight, rows.size());
  }

  private void step(boolean lasts) {
    if (fewAreHeardElsewhere) {
      couplings.refreshChanged(belief, heardElsewhere);
    } else {
      couplings.refresh(belief);
    }
    double[] sums = sums(this::believe);
    int[] shift = new int[sums.length];
    for (int at = 0; at < sums.length; at += 2) {
      shift[at] = (int) Math.round(-sums[at + 1] / sums[at]);
    }
    Parallel.forRange(members.length, WORDS_A_TASK, (from, to) -> centre(from, to, shift, lasts));
  }

  /** Makes the next beliefs of some words' members current, less their mean. */
  private void centre(int from, int to, int[] shift, boolean lasts) {
    for (int word = from; word < to; word++) {
      for (long bits = members[word]; bits != 0; bits &= bits - 1) {
        int v = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        int centred = earlier[v] + shift[place(v)];
        earlier[v] = belief[v];
        belief[v] = (byte) Math.min(Byte.MAX_VALUE, Math.max(-Byte.MAX_VALUE, centred));
        lasting[v] += lasts ? belief[v] : 0;
      }
    }
  }

  /** Where an owned vertex adds its degree, and next to that its belief times its degree. */
  private int place(int v) {
    return FIELDS * community[v] + (isBusy(v) ? 2 : 0);
  }

  private boolean isBusy(int v) {
    return Marks.has(busy, v);
  }

  /** Writes the next beliefs over the earlier ones. */
  private void believe(Neighbours rows, double[] sums) {
    int[] start = rows.start();
    int[] heard = rows.target();
    float[] weight = rows.weight();
    byte[] known = belief;
    Hoist.arrays(heard, weight, known);
    for (int e = 0, end = start[rows.count()]; e < end; e++) {
      heard[e] = known[heard[e]];
    }
    for (int i = 0; i < rows.count(); i++) {
      int v = rows.vertices()[i];
      float field = 0;
      float certain = 0;
      float degree = 0;
      float squares = 0;
      for (int e = start[i], end = start[i + 1]; e < end; e++) {
        float said = weight[e] * heard[e] * (1 / ONE);
        field += said;
        certain += said * said;
        degree += weight[e];
        squares += weight[e] * weight[e];
      }

      float echo = (squares - certain) * (1 - squares / (degree * degree)) * earlier[v] / ONE;
      float next = ONE * Couplings.belief(field - echo);
      earlier[v] = (byte) Math.round(isBusy(v) ? (next + known[v]) / 2 : next);
      sums[place(v)] += degree;
      sums[place(v) + 1] += degree * earlier[v];
    }
  }

  /** A vertex counts by how much it hears, since one with a few faint edges cannot be firm. */
  private void addFirmness(Neighbours rows, double[] sums) {
    float[] weight = rows.weight();
    for (int i = 0; i < rows.count(); i++) {
      int v = rows.vertices()[i];
      double hears = 0;
      for (int e = rows.start()[i]; e < rows.start()[i + 1]; e++) {
        hears += weight[e] * weight[e];
      }
      double steady = lasting[v] / (ONE * AVERAGED_STEPS);
      sums[FIELDS * community[v]] += hears;
      sums[FIELDS * community[v] + 1] += hears * hears;
      sums[FIELDS * community[v] + 2] += hears * steady * steady;
    }
  }

  private int halves(double firmness) {
    double[] sums = sums(this::addFirmness);
    int[] other = new int[count];
    int labels = count;
    for (int c = 0; c < count; c++) {
      int at = FIELDS * c;
      double least = firmness * sums[at] + CHANCE_FIRMNESS * Math.sqrt(sums[at + 1]);
      other[c] = sums[at + 2] > least ? labels++ : c;
    }
    Marks.forEach(members, v -> community[v] = lasting[v] < 0 ? other[community[v]] : community[v]);
    return labels;
  }

  private double[] sums(Neighbours.Summand part) {
    return Collectives.sum(
        couplings.team(), Neighbours.sums(couplings, members, FIELDS * count, part));
  }
}
