package org.crosscut.spectral.refine;

import static org.crosscut.spectral.refine.ClusterTotals.ACCOUNTS;
import static org.crosscut.spectral.refine.ClusterTotals.CUT;
import static org.crosscut.spectral.refine.ClusterTotals.FIELDS;
import static org.crosscut.spectral.refine.ClusterTotals.VOLUME;
import static org.crosscut.spectral.tuning.Tuning.TUNING;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Hashing;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;

/**
 * Moves single vertices between clusters to lower the sum of cut / volume.
 *
 * <p>That sum alone would send an account after its one largest payment, out of the community in
 * which it makes all the others, and would pad small rings with such accounts. So a move is also
 * judged by <em>evidence</em>, the sum of the square roots of the weights, which counts
 * counterparties more than amounts. A move against the evidence must gain more than a price, and
 * the move back may lose as much.
 *
 * <p>{@link Processors} are hardly heard, but a shop that serves several pieces of one community
 * passes for one too, and its customers would all follow their lesser payments into a few large
 * clusters. So an account that pays a processor joins a larger cluster only if that gains grain, by
 * its true weights.
 *
 * <p>A sweep has two turns, and a hash picks each vertex's. Labels and totals are frozen during a
 * turn, so the result does not depend on threads.
 */
public final class Refinement {
  /** The cut that a move against all of the evidence must save, in mean degrees. */
  private static final double PRICE = 6;

  /** A cluster of fewer accounts gives up no more for a move with the evidence than this one. */
  private static final double SMALL_CLUSTER_ACCOUNTS = 50;

  /** A cluster with under this share of the mean accounts is taken for a ring. */
  private static final double RING_SHARE = 0.05;

  /** A vertex with this share of its weight in its own cluster is not examined. */
  private static final float SETTLED_SHARE = 0.6f;

  /** One with this share is not even looked at again. */
  private static final float FIRM_SHARE = 0.75f;

  /** Totals are estimates, too rough to say what is left once more than this share has gone. */
  private static final double MOST_SHARE_OF_CLUSTER = 0.8;

  /** A vertex that stays is firm too, unless another cluster has this share of its own's pull. */
  private static final double RIVAL_SHARE = 0.5;

  /** Sweeps end with one that moves no more than this share of what the first did. */
  private static final double LAST_SWEEP_SHARE = 0.05;

  private static final double WEAK_CONDUCTANCE = 0.65;

  /** Added to a processor's label meanwhile, which makes it negative. */
  private static final int QUIET = Integer.MIN_VALUE;

  /** What a processor's edges count for: only those follow it who pay little else. */
  private static final float QUIET_SHARE = 0.04f;

  /** As evidence, a one-off large payment is cut down as a vote is, but by no more than this. */
  private static final float MOST_DAMPING = 4;

  private static final int TURNS = 2;
  private static final int ROWS_A_BATCH = 64;
  private static final int GRAIN = 1 << 12;

  private final Graph graph;
  private final int[] firstLabel;
  private final byte[] hold;
  private final int[] label;
  private final boolean[] firm;
  private final int k;

  /** No vertex joins a cluster of fewer accounts. */
  private final int fewestToJoin;

  private final double meanAccounts;
  private final Tally.Pool tallies;
  private ClusterTotals totals;

  /** A vertex's move, with its degree and its weight to the cluster left and the one joined. */
  private record Move(int vertex, int to, double degree, double weightLeft, double weightJoined) {}

  Refinement(
      Graph graph,
      int[] label,
      byte[] hold,
      boolean[] firm,
      ClusterTotals totals,
      int fewestToJoin) {
    this.graph = graph;
    this.fewestToJoin = fewestToJoin;
    this.firstLabel = label;
    this.hold = hold;
    this.label = label.clone();
    this.firm = firm;
    this.k = totals.k();
    this.tallies = new Tally.Pool(k);
    this.totals = totals;
    this.meanAccounts = totals.allAccounts() / k;
  }

  /**
   * Refines clusters 0 to k - 1 of a whole graph, and empties none. Collective.
   *
   * @param label by slot; any other label than those k stays, and attracts nothing
   * @return the new labels by slot
   */
  public static int[] refine(Graph graph, int[] label, int k, int sweeps, long seed) {
    boolean[] firm = new boolean[graph.owned()];
    ClusterTotals totals =
        ClusterTotals.measure(
            graph, label, k, (v, degree, cut) -> firm[v] = degree - cut >= FIRM_SHARE * degree);
    return new Refinement(graph, label, Holds.pins(graph, label, k, v -> firm[v]), firm, totals, 0)
        .run(sweeps, seed);
  }

  /** How far a cluster's cut / volume falls when both change. */
  public static double gain(double cut, double volume, double moreCut, double moreVolume) {
    return (cut / volume * moreVolume - moreCut) / (volume + moreVolume);
  }

  int[] run(int sweeps, long seed) {
    int[] processors = Processors.of(graph, label, totals);
    Arrays.stream(processors).forEach(v -> label[v] += QUIET);
    graph.refreshChanged(label, Arrays.stream(processors)::forEach);
    sweep(sweeps, seed);
    for (int slot : Indices.where(label.length, slot -> label[slot] < QUIET + k)) {
      label[slot] -= QUIET;
    }
    return label;
  }

  private void sweep(int sweeps, long seed) {
    List<IntArrayList> open = Parallel.mapRanges(graph.owned(), GRAIN, this::movable);
    double firstMoves = 0;
    for (int sweep = 0; sweep < sweeps; sweep++) {
      long salt = Hashing.mix(seed, sweep);
      double moves = 0;
      for (int turn = 0; turn < TURNS; turn++) {
        int parity = turn;
        moves += apply(Parallel.map(open.size(), chunk -> propose(open.get(chunk), salt, parity)));
      }
      firstMoves = sweep == 0 ? moves : firstMoves;
      if (moves <= LAST_SWEEP_SHARE * firstMoves) {
        break;
      }
    }
  }

  private IntArrayList movable(int from, int to) {
    int[] vertices = new int[to - from];
    int count = 0;
    for (int v = from; v < to; v++) {
      vertices[count] = v;
      count += hold[v] != Holds.PINNED && isCluster(label[v]) ? (firm[v] ? 0 : 1) : 0;
    }
    return new IntArrayList(vertices, 0, count);
  }

  /** Hears those of a chunk's open vertices whose turn it is, and strikes off the firm ones. */
  private List<Move> propose(IntArrayList open, long salt, int turn) {
    int[] vertices = open.elements();
    try (Tally weights = tallies.take();
        Tally evidence = tallies.take();
        Tally unheard = tallies.take()) {
      Judge judge = new Judge(weights, evidence, unheard);
      int[] due = new int[ROWS_A_BATCH];
      for (int i = 0, count = 0; i < open.size(); i++) {
        due[count] = vertices[i];
        count += (int) (Hashing.mix(salt, graph.first() + vertices[i]) ^ ~turn) & 1;
        if (count == due.length || i + 1 == open.size()) {
          judge.hear(due, count);
          count = 0;
        }
      }
      open.removeIf(v -> firm[v]);
      return judge.moves;
    }
  }

  private boolean isCluster(int id) {
    return id >= 0 && id < k;
  }

  /** When k exceeds the communities, the spare clusters would be drained to one account each. */
  private boolean isDwindling(int cluster) {
    return totals.cut(cluster) > WEAK_CONDUCTANCE * totals.volume(cluster)
        && 2 * totals.accounts(cluster) < meanAccounts;
  }

  /**
   * Returns the number of moves on all ranks. Neighbours that move in one turn leave the cuts
   * slightly off, which a gain hardly feels.
   */
  private double apply(List<List<Move>> chunks) {
    int count = FIELDS * k;
    double[] change = new double[count + 1];
    for (List<Move> moves : chunks) {
      change[count] += moves.size();
      for (Move move : moves) {
        int from = FIELDS * label[move.vertex];
        int to = FIELDS * move.to;
        change[from + ACCOUNTS]--;
        change[from + VOLUME] -= move.degree;
        change[from + CUT] -= move.degree - 2 * move.weightLeft;
        change[to + ACCOUNTS]++;
        change[to + VOLUME] += move.degree;
        change[to + CUT] += move.degree - 2 * move.weightJoined;
        label[move.vertex] = move.to;
      }
    }
    double[] all = Collectives.sum(graph.team(), change);
    totals = totals.plus(all);
    if (all[count] > 0) {
      graph.refreshChanged(
          label, mark -> chunks.forEach(moves -> moves.forEach(move -> mark.accept(move.vertex))));
    }
    return all[count];
  }

  /** One chunk's scratch space, and the moves that it has chosen. */
  private final class Judge {
    private final List<Move> moves = new ArrayList<>();
    private final Neighbours neighbours = new Neighbours(graph);
    private final Tally weights;
    private final Tally evidence;

    /** What the weights leave out of the edges to processors. */
    private final Tally unheard;

    private double degree;
    private double allEvidence;
    private double allUnheard;

    Judge(Tally weights, Tally evidence, Tally unheard) {
      this.weights = weights;
      this.evidence = evidence;
      this.unheard = unheard;
    }

    /** Examines those of the first {@code count} vertices that are not settled. */
    void hear(int[] vertices, int count) {
      neighbours.clear();
      neighbours.addRows(vertices, 0, count);
      int[] heard = neighbours.lookUp(label);
      for (int i = 0, from = 0; i < count; i++) {
        int v = vertices[i];
        int to = from + graph.start()[v + 1] - graph.start()[v];
        if (isLoose(v, heard, from, to)) {
          count(v, heard, from, to);
          examine(v);
        }
        from = to;
      }
    }

    private boolean isLoose(int v, int[] heard, int from, int to) {
      float[] weight = neighbours.weights();
      int own = label[v];
      float all = 0;
      float inside = 0;
      for (int e = from; e < to; e++) {
        all += weight[e];
        inside += ClusterTotals.ifSame(own, heard[e], weight[e]);
      }
      firm[v] = inside >= FIRM_SHARE * all;
      return inside < SETTLED_SHARE * all;
    }

    private void examine(int v) {
      int own = label[v];
      if (degree == 0 || degree > MOST_SHARE_OF_CLUSTER * totals.volume(own) || isDwindling(own)) {
        return;
      }
      double leaving = gainOf(own, 2 * weights.sum(own) - degree, -degree);
      double bestScore = 0;
      int best = own;
      boolean hasRival = false;
      for (int place = 0; place < weights.size(); place++) {
        int other = weights.label(place);
        double joining = gainOf(other, degree - 2 * weights.sum(other), degree);
        double score = leaving + joining + worthOfEvidence(own, other);
        hasRival |= other != own && isRival(other, own);
        if (other != own
            && score > bestScore
            && totals.accounts(other) >= fewestToJoin
            && !drains(own, other)) {
          bestScore = score;
          best = other;
        }
      }
      if (best != own) {
        moves.add(new Move(v, best, degree, weights.sum(own), weights.sum(best)));
      }
      firm[v] = best == own && !hasRival;
    }

    /**
     * The way home from a true processor's cluster, which its followers have swollen, stays open.
     */
    private boolean drains(int own, int other) {
      return allUnheard > 0
          && totals.accounts(other) > totals.accounts(own)
          && grainIn(other) <= grainIn(own);
    }

    /**
     * What an account adds to a cluster's grain, in nats: its own, less what its size costs the
     * rest.
     */
    private double grainIn(int cluster) {
      double stays = (weights.sum(cluster) + unheard.sum(cluster)) / (degree + allUnheard);
      double retention = 1 - totals.cut(cluster) / totals.volume(cluster);
      return stays * StrictMath.log(k * meanAccounts / totals.accounts(cluster)) - retention;
    }

    private boolean isRival(int other, int own) {
      return weights.sum(other) > RIVAL_SHARE * weights.sum(own)
          || evidence.sum(other) > RIVAL_SHARE * evidence.sum(own);
    }

    private void count(int v, int[] heard, int from, int to) {
      weights.clear();
      evidence.clear();
      unheard.clear();
      degree = 0;
      allEvidence = 0;
      allUnheard = 0;
      float all = 0;
      float top = 0;
      for (int e = from; e < to; e++) {
        all += neighbours.weights()[e];
        top = Math.max(top, neighbours.weights()[e]);
      }
      // One cap for all edges, or the second heaviest could say more than the heaviest.
      float cap = Math.max(TUNING.dampedShare() * (all - top), top / MOST_DAMPING);
      for (int e = from; e < to; e++) {
        boolean quiet = heard[e] < QUIET + k;
        float weight = neighbours.weights()[e] * (quiet ? QUIET_SHARE : 1);
        add(quiet ? heard[e] - QUIET : heard[e], weight, Math.sqrt(Math.min(weight, cap)));
        if (quiet) {
          unheard.add(heard[e] - QUIET, neighbours.weights()[e] - weight);
          allUnheard += neighbours.weights()[e] - weight;
        }
      }
      double unseen = Holds.ratio(hold[v]);
      add(firstLabel[v], unseen * degree, unseen * allEvidence);
    }

    private void add(int cluster, double weight, double itsEvidence) {
      degree += weight;
      allEvidence += itsEvidence;
      if (isCluster(cluster)) {
        weights.add(cluster, weight);
        evidence.add(cluster, itsEvidence);
      }
    }

    private double gainOf(int cluster, double moreCut, double moreVolume) {
      return gain(totals.cut(cluster), totals.volume(cluster), moreCut, moreVolume);
    }

    /** On the scale of the smaller cluster, whose conductance one vertex changes most. */
    private double worthOfEvidence(int own, int other) {
      // A ring is no home for an account that makes most of its payments elsewhere, wherever that
      // is.
      boolean ringSized = totals.accounts(other) < RING_SHARE * meanAccounts;
      double against = ringSized ? allEvidence - evidence.sum(other) : evidence.sum(own);
      double support = 2 * PRICE * (evidence.sum(other) - against) / allEvidence;
      double smaller = Math.min(totals.accounts(own), totals.accounts(other));
      if (support < 0) {
        return support / Math.max(smaller, 1);
      }
      // Where the weights agree, a reward would only drain small clusters into large ones.
      boolean weightsDisagree = weights.sum(other) < weights.sum(own);
      return weightsDisagree ? support / Math.max(smaller, SMALL_CLUSTER_ACCOUNTS) : 0;
    }
  }
}
