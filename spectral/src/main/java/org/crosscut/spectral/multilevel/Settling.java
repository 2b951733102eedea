package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Neighbours;
import org.crosscut.spectral.pass.Tally;
import org.crosscut.spectral.pass.Vertices;
import org.crosscut.spectral.refine.ClusterTotals;

/**
 * Lets single accounts find their communities, by votes in which each counts as far as it is sure.
 *
 * <p>A plain vote stops where a few wrong neighbours hold each other fast. Here an account's belief
 * in its label rests on that label's lead over the next, less its own echo, so such knots come
 * loose, and a ragged border straightens. This is belief propagation cut down to one label and one
 * belief an account, so its cost does not depend on k.
 */
final class Settling {
  /** Twice the threshold of {@link Couplings}, since a label has many rivals. */
  private static final double STRENGTH = 2;

  /** The runner-up and the echo count by this share. In full they let faint communities fade. */
  private static final double DOUBT = 0.5;

  /** A community attracts less by this power of its growth, so that none floods a close one. */
  private static final double CROWDING = 0.75;

  /** The odds that a payment stays in its community by more than chance, roughly. */
  private static final double ODDS = 2;

  private static final int MOST_SWEEPS = 16;

  /** Sweeps end with one that moves a smaller share of the accounts. */
  private static final double CALM_SHARE = 0.005;

  private static final int BELIEF_BITS = 7;
  private static final int ONE = (1 << BELIEF_BITS) - 1;

  private final Graph votes;
  private final long[] members;
  private final float scale;
  private final int count;
  private final Tally.Pool tallies;
  private final float[] appeal;

  /** By slot, a label above the belief in it. */
  private final int[] state;

  /** By owned vertex that votes in a turn, its state after it. */
  private final int[] next;

  private Settling(Graph votes, int[] label, int count) {
    this.votes = votes;
    this.members = Marks.where(votes.owned(), v -> label[v] >= 0);
    this.scale = (float) (STRENGTH * Couplings.scales(votes, members, label, false, 1)[0]);
    this.count = count;
    this.tallies = new Tally.Pool(count);
    this.appeal = new float[count];
    this.state = label;
    this.next = new int[votes.owned()];
  }

  /**
   * Some labels may go out of use. Collective.
   *
   * @param label by slot, below {@code count}, or negative to take no part
   */
  static void moveInPlace(Graph votes, int[] label, int count, long seed) {
    Settling settling = new Settling(votes, label, count);
    double[] size = Vertices.sizes(votes, label, count);
    Vertices.setAll(label, label.length, v -> label[v] << BELIEF_BITS | ONE / 2);
    settling.run(size, seed);
    Vertices.setAll(label, label.length, v -> label[v] >> BELIEF_BITS);
  }

  private void run(double[] first, long seed) {
    double[] size = first.clone();
    double[] evidence = evidence(first);
    double calm = CALM_SHARE * votes.partition().total();
    for (int turn = 0; turn < 2 * MOST_SWEEPS; turn++) {
      for (int c = 0; c < count; c++) {
        appeal[c] =
            (float) (evidence[c] * StrictMath.pow((1 + first[c]) / (1 + size[c]), CROWDING));
      }
      double[] change = turn(Hashing.mix(seed, turn / 2), turn % 2);
      for (int c = 0; c < count; c++) {
        size[c] += change[c];
      }
      if (turn > 2 && 2 * change[count] <= calm) {
        return;
      }
    }
  }

  /**
   * By community, what a neighbour in it says, with 1 for the mean account's. One in a giant says
   * little, since chance would put it there too.
   */
  private static double[] evidence(double[] size) {
    double all = Arrays.stream(size).sum();
    double[] nats =
        Arrays.stream(size).map(s -> StrictMath.log(1 + ODDS * all / (1 + s))).toArray();
    double mean = IntStream.range(0, size.length).mapToDouble(c -> nats[c] * size[c] / all).sum();
    return Arrays.stream(nats).map(of -> of / mean).toArray();
  }

  /** Half of the accounts vote. Returns the change in each size, and last the number of moves. */
  private double[] turn(long salt, int side) {
    long[] changed = Marks.none(votes.owned());
    double[] change =
        Neighbours.sums(
            votes,
            Marks.half(members, votes.first(), salt, side),
            count + 1,
            (rows, sums) -> poll(rows, changed, sums));
    Marks.forEach(changed, v -> state[v] = next[v]);
    votes.refreshChanged(state, changed);
    return Collectives.sum(votes.team(), change);
  }

  private void poll(Neighbours rows, long[] changed, double[] change) {
    int[] start = rows.start();
    int[] heard = rows.lookUp(state);
    float[] weight = rows.weight();
    Couplings.ofVotesInPlace(weight, 0, start[rows.count()], scale);
    try (Tally tally = tallies.take()) {
      for (int i = 0; i < rows.count(); i++) {
        int v = rows.vertices()[i];
        next[v] = vote(v, heard, weight, start[i], start[i + 1], tally);
        changed[v >>> 6] |= (next[v] == state[v] ? 0L : 1L) << v;
        if (next[v] >> BELIEF_BITS != state[v] >> BELIEF_BITS) {
          change[state[v] >> BELIEF_BITS]--;
          change[next[v] >> BELIEF_BITS]++;
          change[count]++;
        }
      }
    }
  }

  private int vote(int v, int[] states, float[] weight, int from, int to, Tally tally) {
    int own = state[v] >> BELIEF_BITS;
    float echo = 0;
    tally.clear();
    for (int e = from; e < to; e++) {
      int heard = states[e];
      if (heard >= 0) {
        float said = weight[e] * (heard & ONE) * (1f / ONE);
        tally.add(heard >> BELIEF_BITS, said);
        echo +=
            ClusterTotals.ifSame(heard >> BELIEF_BITS, own, weight[e] * weight[e] - said * said);
      }
    }
    int best = own;
    double most = Math.max(0, tally.sum(own) - DOUBT * echo * (state[v] & ONE) / ONE) * appeal[own];
    double second = 0;
    for (int place = 0; place < tally.size(); place++) {
      int other = tally.label(place);
      double field = other == own ? 0 : tally.sum(other) * appeal[other];
      second = Math.max(second, Math.min(most, field));
      best = field > most ? other : best;
      most = Math.max(most, field);
    }
    return best << BELIEF_BITS
        | Math.round(ONE * Couplings.belief((float) (most - DOUBT * second)));
  }
}
