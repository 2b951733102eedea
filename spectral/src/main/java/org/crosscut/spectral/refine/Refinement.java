package org.crosscut.spectral.refine;

import static org.crosscut.spectral.refine.ClusterTotals.ACCOUNTS;
import static org.crosscut.spectral.refine.ClusterTotals.CUT;
import static org.crosscut.spectral.refine.ClusterTotals.FIELDS;
import static org.crosscut.spectral.refine.ClusterTotals.VOLUME;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Hashing;
import org.crosscut.graph.Parallel;

/**
 * Moves single vertices between clusters to lower the sum of cut / volume.
 *
 * <p>That sum alone would send an account after its one largest payment, out of the community in
 * which it makes all the others, and would pad small rings with such accounts. So a move is also
 * judged by <em>evidence</em>, the sum of the square roots of the weights, which counts
 * counterparties more than amounts. A move against the evidence must gain more than a price; a move
 * with it may lose a little.
 *
 * <p>A sweep has two turns, and a hash picks each vertex's. Labels and totals are frozen during a
 * turn, so the result does not depend on threads or ranks.
 */
public final class Refinement {
  /** What going against all the evidence must save in cut, in mean degrees of the two clusters. */
  private static final double PRICE = Tune.d("price", 1.5);

  private static final double REWARD = Tune.d("reward", 1);

  /** A vertex with this share of its weight in its own cluster is not examined. */
  private static final double SETTLED = Tune.d("settled", 0.55);

  private static final int TURNS = 2;
  private static final int GRAIN = 1 << 12;

  private final Graph graph;
  private final int[] accounts;
  private final int[] firstLabel;
  private final byte[] hold;
  private final int[] label;
  private ClusterTotals totals;

  /** A vertex's move, with its degree and its weight to the cluster left and the one joined. */
  private record Move(int vertex, int to, double degree, double weightLeft, double weightJoined) {}

  Refinement(Graph graph, int[] accounts, int[] label, byte[] hold, ClusterTotals totals) {
    this.graph = graph;
    this.accounts = accounts;
    this.firstLabel = label;
    this.hold = hold;
    this.label = label.clone();
    this.totals = totals;
  }

  /**
   * Refines clusters 0 to k - 1 of a whole graph, and empties none. Collective.
   *
   * @param accounts by owned vertex
   * @param label by slot; other labels than those k stay
   * @return the new labels by slot
   */
  public static int[] refine(
      Graph graph, int[] accounts, int[] label, int k, int sweeps, long seed) {
    byte[] pins = Holds.pins(graph, graph.degrees(), label, k);
    ClusterTotals totals = ClusterTotals.measure(graph, accounts, label, k);
    return new Refinement(graph, accounts, label, pins, totals).run(sweeps, seed);
  }

  int[] run(int sweeps, long seed) {
    for (int step = 0; step < TURNS * sweeps; step++) {
      long sweepSeed = Hashing.mix(seed, step / TURNS);
      int turn = step % TURNS;
      apply(
          Parallel.map(
              Math.ceilDiv(graph.owned(), GRAIN), chunk -> propose(chunk, sweepSeed, turn)));
    }
    return label;
  }

  private List<Move> propose(int chunk, long sweepSeed, int turn) {
    Judge judge = new Judge();
    int end = (int) Math.min(graph.owned(), (chunk + 1L) * GRAIN);
    for (int v = chunk * GRAIN; v < end; v++) {
      if ((Hashing.mix(sweepSeed, graph.first() + v) & TURNS - 1) == turn && mayMove(v)) {
        judge.examine(v);
      }
    }
    return judge.moves;
  }

  private boolean isCluster(int id) {
    return id >= 0 && id < totals.k();
  }

  private boolean mayMove(int v) {
    int own = label[v];
    if (hold[v] == Holds.PINNED || !isCluster(own)) {
      return false;
    }
    int[] target = graph.target();
    float[] weight = graph.weight();
    float degree = 0;
    float inside = 0;
    for (int e = graph.start()[v], end = graph.start()[v + 1]; e < end; e++) {
      degree += weight[e];
      inside += weight[e] * (label[target[e]] == own ? 1 : 0);
    }
    return inside < SETTLED * degree;
  }

  /** Neighbours that move in one turn leave the cuts slightly off, which a gain hardly feels. */
  private void apply(List<List<Move>> chunks) {
    double[] change = new double[FIELDS * totals.k()];
    for (List<Move> moves : chunks) {
      for (Move move : moves) {
        int from = FIELDS * label[move.vertex];
        int to = FIELDS * move.to;
        change[from + ACCOUNTS] -= accounts[move.vertex];
        change[from + VOLUME] -= move.degree;
        change[from + CUT] -= move.degree - 2 * move.weightLeft;
        change[to + ACCOUNTS] += accounts[move.vertex];
        change[to + VOLUME] += move.degree;
        change[to + CUT] += move.degree - 2 * move.weightJoined;
        label[move.vertex] = move.to;
      }
    }
    totals = totals.plus(Collectives.sum(graph.team(), change));
    graph.refresh(label);
  }

  /** One thread's scratch space, and the moves that it has chosen. */
  private final class Judge {
    private final List<Move> moves = new ArrayList<>();
    private final Tally weights = new Tally();
    private double[] evidence = new double[0];
    private double degree;
    private double allEvidence;

    /** Leaves the vertex's own cluster in entry 0. */
    private void count(int v) {
      int begin = graph.start()[v];
      int end = graph.start()[v + 1];
      if (evidence.length < end - begin + 2) {
        evidence = new double[2 * (end - begin + 2)];
      }
      Arrays.fill(evidence, 0, weights.size(), 0);
      weights.clear();
      weights.add(label[v], 0);
      degree = 0;
      allEvidence = 0;
      for (int e = begin; e < end; e++) {
        float weight = graph.weight()[e];
        add(label[graph.target()[e]], weight, (float) Math.sqrt(weight));
      }
      double unseen = Holds.ratio(hold[v]);
      add(firstLabel[v], unseen * degree, unseen * allEvidence);
    }

    private void add(int cluster, double weight, double itsEvidence) {
      evidence[weights.add(cluster, weight)] += itsEvidence;
      degree += weight;
      allEvidence += itsEvidence;
    }

    void examine(int v) {
      count(v);
      int own = label[v];
      // Totals are estimates, too rough to say what is left after most of a cluster has gone.
      if (2 * degree > totals.volume(own)) {
        return;
      }
      double leaving = gain(own, -degree, 2 * weights.sum(0) - degree);
      double bestScore = 0;
      int best = 0;
      for (int entry = 1; entry < weights.size(); entry++) {
        int other = weights.label(entry);
        if (isCluster(other)) {
          double support = (evidence[entry] - evidence[0]) / allEvidence;
          double score =
              leaving
                  + gain(other, degree, degree - 2 * weights.sum(entry))
                  + accounts[v] * worth(support, own, other);
          if (score > bestScore) {
            bestScore = score;
            best = entry;
          }
        }
      }
      if (best > 0) {
        moves.add(new Move(v, weights.label(best), degree, weights.sum(0), weights.sum(best)));
      }
    }

    /** How far a cluster's cut / volume falls. */
    private double gain(int cluster, double moreVolume, double moreCut) {
      double volume = totals.volume(cluster);
      return (totals.cut(cluster) / volume * moreVolume - moreCut) / (volume + moreVolume);
    }

    /** The smaller cluster sets a price and the larger a reward, which both spare small ones. */
    private double worth(double support, int own, int other) {
      double a = Math.max(1, totals.accounts(own));
      double b = Math.max(1, totals.accounts(other));
      return 2 * PRICE * support * (support < 0 ? 1 / Math.min(a, b) : REWARD / Math.max(a, b));
    }
  }
}
