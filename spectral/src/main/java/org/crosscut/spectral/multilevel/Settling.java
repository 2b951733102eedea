package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.base.Hoist;
import org.crosscut.base.Pool;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Neighbours;
import org.crosscut.spectral.pass.Vertices;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.tuning.Effort;

/**
 * Lets single accounts find their communities, by votes in which each counts as far as it is sure.
 *
 * <p>A plain vote stops where a few wrong neighbours hold each other fast. Here an account's belief
 * in its label rests on that label's lead over the next, less its own echo, so such knots come
 * loose, and a ragged border straightens. This is belief propagation cut down to one label and one
 * belief an account, so its cost does not depend on k.
 */
final class Settling {
  /** At least twice the threshold of {@link Couplings}, since a label has many rivals. */
  private static final double LEAST_STRENGTH = 2;

  /** The more rivals, the more a neighbour's label says. */
  private static final double STRENGTH_A_NAT = 0.5;

  /** The runner-up and the echo count by this share. In full they let faint communities fade. */
  private static final float DOUBT = 0.5f;

  /** A community attracts less by this power of its growth, so that none floods a close one. */
  private static final double CROWDING = 0.75;

  /**
   * The size that it has grown from follows by this share in each turn, or a wrong one would last.
   */
  private static final double DRIFT = 0.15;

  /** The odds that a payment stays in its community by more than chance, roughly. */
  private static final double ODDS = 2;

  private static final int MOST_SWEEPS = 16;

  /** A large community takes longer to grow out of noise, and halving what is left costs more. */
  private static final int MOST_SWEEPS_IF_LARGE = 32;

  /** Sweeps end with one that moves a smaller share of the accounts. */
  private static final double CALM_SHARE = 0.03;

  /**
   * In a large graph they also end with one that moves less than this share, and nearly as many as
   * the last. What then goes on is between parts of one community, which the search joins at once.
   */
  private static final double STEADY_SHARE = 0.08;

  private static final double STEADY_FALL = 0.8;

  /** If a sweep moves this share after so many turns, large communities will not all appear. */
  private static final double RESTLESS_SHARE = 0.16;

  private static final int TRIAL_TURNS = 11;

  /** The couplings' scale is taken from about so many. */
  private static final double SAMPLED_ROWS = 1 << 18;

  private static final int BELIEF_BITS = 7;
  private static final int ONE = (1 << BELIEF_BITS) - 1;

  private final Graph votes;
  private final long[] members;
  private final float scale;
  private final int count;
  private final Pool<float[]> tallies;

  /** Like the tallies, by label plus one. */
  private final float[] appeal;

  /** By slot, a label above the belief in it. */
  private final int[] state;

  /** By owned vertex that votes in a turn, its state after it. */
  private final int[] next;

  private Settling(Graph votes, int[] label, long[] members, int count, double strength) {
    this.votes = votes;
    this.members = members;
    long[] sample = Marks.sample(members, votes, SAMPLED_ROWS, 0);
    this.scale = (float) strength * Couplings.scales(votes, sample, label, false, 1)[0];
    this.count = count;
    this.tallies = new Pool<>(() -> new float[1 + count]);
    this.appeal = new float[1 + count];
    this.state = label;
    this.next = new int[votes.owned()];
  }

  /**
   * Some labels may go out of use. Collective.
   *
   * @param label by slot, below {@code count}, or -1 to take no part
   * @param members marks the owned vertices that may move; all take part
   */
  static void moveInPlace(Graph votes, int[] label, long[] members, int count, long seed) {
    var _ = moveInPlace(votes, label, members, count, false, seed);
  }

  private static boolean moveInPlace(
      Graph votes, int[] label, long[] members, int count, boolean mayGiveUp, long seed) {
    double[] size = Vertices.sizes(votes, label, count);
    double all = Arrays.stream(size).sum();
    // What a neighbour in each community says. One in a giant says little, since chance would put
    // it there too.
    double[] nats =
        Arrays.stream(size).map(s -> StrictMath.log(1 + ODDS * all / (1 + s))).toArray();
    double mean = IntStream.range(0, count).mapToDouble(c -> nats[c] * size[c] / all).sum();
    Settling settling =
        new Settling(votes, label, members, count, Math.max(LEAST_STRENGTH, STRENGTH_A_NAT * mean));
    Vertices.setAll(label, label.length, v -> label[v] << BELIEF_BITS | ONE / 2);
    double[] evidence = Arrays.stream(nats).map(of -> of / mean).toArray();
    boolean ended = settling.run(size, evidence, mayGiveUp, seed);
    Vertices.setAll(label, label.length, v -> label[v] >> BELIEF_BITS);
    return ended;
  }

  /** The same, and the other owned vertices keep their labels unheard. The halo is left right. */
  static void amongInPlace(Graph votes, int[] label, long[] members, int count, long seed) {
    var _ = amongInPlace(votes, label, members, count, false, seed);
  }

  /** The same, but it may give up early if many keep moving, and then returns false. */
  static boolean amongInPlace(
      Graph votes, int[] label, long[] members, int count, boolean mayGiveUp, long seed) {
    int[] silent =
        Marks.list(Marks.filter(Marks.others(members, votes.owned()), v -> label[v] >= 0));
    int[] kept = Tables.select(label, silent);
    Vertices.assign(votes, label, silent, Regions.OUT);
    boolean ended = moveInPlace(votes, label, members, count, mayGiveUp, seed);
    Vertices.assign(votes, label, silent, kept);
    return ended;
  }

  /** The evidence is by community, and 1 for the mean account's. */
  private boolean run(double[] first, double[] evidence, boolean mayGiveUp, long seed) {
    double[] size = first.clone();

    double calm = CALM_SHARE * votes.partition().total();
    double[] before = {1, 1};
    int sweeps = Effort.isLarge(votes) ? MOST_SWEEPS_IF_LARGE : MOST_SWEEPS;
    for (int turn = 0; turn < 2 * sweeps; turn++) {
      for (int c = 0; c < count; c++) {
        appeal[1 + c] =
            (float) (evidence[c] * StrictMath.pow((1 + first[c]) / (1 + size[c]), CROWDING));
      }
      double[] change = turn(Hashing.mix(seed, turn / 2), turn % 2);
      for (int c = 0; c < count; c++) {
        size[c] += change[c];
        first[c] += DRIFT * (size[c] - first[c]);
      }
      if (turn > 2 && 2 * change[count] <= calm) {
        return true;
      }
      double moved = 2 * change[count] / votes.partition().total();
      if (Effort.isLarge(votes) && moved < STEADY_SHARE && moved > STEADY_FALL * before[turn % 2]) {
        return true;
      }
      before[turn % 2] = moved;
      if (mayGiveUp && turn == TRIAL_TURNS && moved > RESTLESS_SHARE) {
        return false;
      }
    }
    return true;
  }

  /** Half of the accounts vote. Returns the change in each size, and last the number of moves. */
  private double[] turn(long salt, int side) {
    long[] changed = Marks.none(votes.owned());
    double[] change =
        Neighbours.sums(
            votes,
            Marks.halfInRuns(members, votes, salt, side),
            count + 1,
            (rows, sums) -> tallies.use(tally -> poll(rows, tally, changed, sums)));
    Marks.forEach(changed, v -> state[v] = next[v]);
    votes.refreshChanged(state, changed);
    return Collectives.sum(votes.team(), change);
  }

  private void poll(Neighbours rows, float[] tally, long[] changed, double[] change) {
    int[] start = rows.start();
    int[] heard = rows.lookUp(state);
    float[] weight = rows.weight();
    Couplings.ofVotesInPlace(weight, 0, start[rows.count()], scale);
    for (int i = 0; i < rows.count(); i++) {
      int v = rows.vertices()[i];
      int before = state[v];
      int after = vote(before, heard, weight, start[i], start[i + 1], tally);
      next[v] = after;
      changed[v >>> 6] |= (long) Integer.signum(before ^ after) << v;
      if (after >> BELIEF_BITS != before >> BELIEF_BITS) {
        change[before >> BELIEF_BITS]--;
        change[after >> BELIEF_BITS]++;
        change[count]++;
      }
    }
  }

  /** The tally is all zeros, before and after. */
  private int vote(int before, int[] heard, float[] weight, int from, int to, float[] tally) {
    float[] factor = appeal;
    Hoist.arrays(heard, weight, tally, factor);
    int own = 1 + (before >> BELIEF_BITS);
    float echo = 0;
    for (int e = from; e < to; e++) {
      int label = 1 + (heard[e] >> BELIEF_BITS);
      float said = weight[e] * (heard[e] & ONE) * (1f / ONE);
      tally[label] += said;
      echo += ClusterTotals.ifSame(label, own, weight[e] * weight[e] - said * said);
    }
    // A field's bits above its place, so that the best two are found without a branch.
    float ofOwn = Math.max(0, tally[own] - DOUBT * echo * (before & ONE) / ONE) * factor[own];
    long stays = (long) Float.floatToRawIntBits(ofOwn) << Integer.SIZE | Integer.MAX_VALUE;
    tally[own] = 0;
    long best = stays;
    long second = 0;
    for (int e = from; e < to; e++) {
      int label = 1 + (heard[e] >> BELIEF_BITS);
      long field =
          (long) Float.floatToRawIntBits(tally[label] * factor[label]) << Integer.SIZE | (to - e);
      tally[label] = 0;
      second = Math.max(second, Math.min(best, field));
      best = Math.max(best, field);
    }
    float lead =
        Float.intBitsToFloat((int) (best >> Integer.SIZE))
            - DOUBT * Float.intBitsToFloat((int) (second >> Integer.SIZE));
    int winner = best == stays ? before : heard[to - (int) best];
    return (winner & ~ONE) | (int) (ONE * Couplings.belief(lead) + 0.5f);
  }
}
