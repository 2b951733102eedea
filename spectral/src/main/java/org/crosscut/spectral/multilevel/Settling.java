package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Tally;
import org.crosscut.spectral.pass.Vertices;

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

  private final Graph couplings;
  private final int count;
  private final Tally.Pool tallies;
  private final float[] appeal;

  /** By slot, a label above the belief in it. */
  private int[] state;

  private int[] next;

  private Settling(Graph votes, int[] label, int count) {
    this.couplings = Couplings.of(votes, v -> label[v] < 0 ? -1 : 0, 1, STRENGTH);
    this.count = count;
    this.tallies = new Tally.Pool(count);
    this.appeal = new float[count];
    this.state = Vertices.map(label.length, v -> label[v] << BELIEF_BITS | ONE / 2);
    this.next = new int[label.length];
  }

  /**
   * The new labels by slot, of which some may be out of use. Collective.
   *
   * @param label by slot, below {@code count}, or negative to take no part
   */
  static int[] of(Graph votes, int[] label, int count, long seed) {
    Settling settling = new Settling(votes, label, count);
    settling.run(seed);
    return Vertices.map(label.length, v -> settling.state[v] >> BELIEF_BITS);
  }

  private void run(long seed) {
    double[] first =
        Vertices.sizes(couplings, Vertices.map(state.length, v -> state[v] >> BELIEF_BITS), count);
    double[] size = first.clone();
    double[] evidence = evidence(first);
    double calm = CALM_SHARE * couplings.partition().total();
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
    Parallel.RangeSums vote =
        (from, to, change) -> {
          try (Tally tally = tallies.take()) {
            for (int v = from; v < to; v++) {
              boolean due = state[v] >= 0 && (Hashing.mix(salt, couplings.first() + v) & 1) == side;
              next[v] = due ? vote(v, tally) : state[v];
              if (next[v] >> BELIEF_BITS != state[v] >> BELIEF_BITS) {
                change[state[v] >> BELIEF_BITS]--;
                change[next[v] >> BELIEF_BITS]++;
                change[count]++;
              }
            }
          }
        };
    double[] change = Parallel.sums(couplings.owned(), Couplings.GRAIN, count + 1, vote);
    int[] last = state;
    state = next;
    next = last;
    couplings.refresh(state);
    return Collectives.sum(couplings.team(), change);
  }

  private int vote(int v, Tally tally) {
    int[] target = couplings.target();
    float[] weight = couplings.weight();
    int own = state[v] >> BELIEF_BITS;
    float echo = 0;
    tally.clear();
    for (int e = couplings.start()[v], end = couplings.start()[v + 1]; e < end; e++) {
      if (weight[e] > 0) {
        int heard = state[target[e]];
        float said = weight[e] * (heard & ONE) * (1f / ONE);
        tally.add(heard >> BELIEF_BITS, said);
        echo += heard >> BELIEF_BITS == own ? weight[e] * weight[e] - said * said : 0;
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
