package org.crosscut.spectral.refine;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.crosscut.base.Hoist;
import org.crosscut.spectral.pass.Tally;

/**
 * The rule by which {@link Refinement} moves a vertex, with one thread's scratch space.
 *
 * <p>The sum of cut / volume alone would send an account after its one largest payment, out of the
 * community in which it makes all the others, and would pad small rings with such accounts. So a
 * move is also judged by <em>evidence</em>, the sum of the square roots of the weights, which
 * counts counterparties more than amounts. A move against the evidence must gain more than a price,
 * and the move back may lose as much.
 *
 * <p>{@link Processors} are hardly heard, but a shop that serves several pieces of one community
 * passes for one too, and its customers would all follow their lesser payments into a few large
 * clusters. So an account that pays a processor joins a larger cluster only if that gains grain, by
 * its true weights.
 */
final class Judge implements RowSource.Sink, AutoCloseable {
  /** The cut that a move against all of the evidence must save, in mean degrees. */
  static final double PRICE = 6;

  /** A cluster of fewer accounts gives up no more for a move with the evidence than this one. */
  private static final double SMALL_CLUSTER_ACCOUNTS = 50;

  /** A cluster with under this share of the mean accounts is taken for a ring. */
  private static final double RING_SHARE = 0.05;

  /** A vertex with this share of its weight in its own cluster is not examined. */
  static final float SETTLED_SHARE = 0.6f;

  /** Totals are estimates, too rough to say what is left once more than this share has gone. */
  private static final double MOST_SHARE_OF_CLUSTER = 0.8;

  /** A vertex that stays is firm too, unless another cluster has this share of its own's pull. */
  private static final double RIVAL_SHARE = 0.5;

  private static final double WEAK_CONDUCTANCE = 0.65;

  /** Added to a processor's label meanwhile, which makes it negative. */
  static final int QUIET = Integer.MIN_VALUE;

  /** What a processor's edges count for: only those follow it who pay little else. */
  private static final float QUIET_SHARE = 0.04f;

  /** As evidence, a one-off large payment is cut down as a vote is, but by no more than this. */
  private static final float MOST_DAMPING = 4;

  /** It is cut down to this share of the other weight. */
  private static final float DAMPED_SHARE = 0.25f;

  private final List<Move> moves = new ArrayList<>();
  private final IntArrayList firm = new IntArrayList();
  private final Case given;
  private final int[] label;
  private final ClusterTotals totals;
  private final int k;
  private final boolean isHasty;
  private final double meanAccounts;
  private final Tally weights;
  private final Tally evidence;

  /** What the weights leave out of the edges to processors. */
  private final Tally unheard;

  /** By entry of a batch, the neighbour's label. */
  private int[] labels = new int[0];

  private double degree;
  private double allEvidence;
  private double allUnheard;

  /**
   * What stays the same from turn to turn.
   *
   * @param hold the classes from {@link Holds}, or none if every edge is in view
   * @param heldIn for each class, the cluster that it refers to
   * @param fewestToJoin no vertex joins a cluster of fewer accounts
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Case(
      byte[] hold, int[] heldIn, int fewestToJoin, double meanAccounts, Tally.Pool tallies) {}

  /** A vertex's move, with its degree and its weight to the cluster left and the one joined. */
  record Move(int vertex, int to, float degree, float weightLeft, float weightJoined) {}

  /** The moves chosen, and the vertices that need no further look. */
  record Verdicts(List<Move> moves, IntList firm) {}

  /** A hasty one passes over the vertices whose own cluster outweighs each other one. */
  Judge(Case given, int[] label, ClusterTotals totals, boolean isHasty) {
    this.isHasty = isHasty;
    this.given = given;
    this.label = label;
    this.totals = totals;
    this.k = totals.k();
    this.meanAccounts = given.meanAccounts;
    this.weights = given.tallies.take();
    this.evidence = given.tallies.take();
    this.unheard = given.tallies.take();
  }

  Verdicts verdicts() {
    return new Verdicts(moves, firm);
  }

  @Override
  public void close() {
    weights.close();
    evidence.close();
    unheard.close();
  }

  /** Examines those of the vertices that are not settled. */
  @Override
  public void rows(int[] vertex, int count, int[] start, int[] target, float[] weight) {
    labels = labels.length < start[count] ? new int[start[count] + start[count] / 2] : labels;
    int[] heard = labels;
    int[] known = label;
    Hoist.arrays(heard, known, target, weight);
    for (int e = start[0], end = start[count]; e < end; e++) {
      heard[e] = known[target[e]];
    }
    for (int i = 0; i < count; i++) {
      int v = vertex[i];
      int own = known[v];
      float all = 0;
      float inside = 0;
      int top = 0;
      for (int e = start[i], end = start[i + 1]; e < end; e++) {
        all += weight[e];
        inside += ClusterTotals.ifSame(own, heard[e], weight[e]);
        top = Math.max(top, Float.floatToRawIntBits(weight[e]));
      }
      if (Refinement.isFirm(inside, all)) {
        firm.add(v);
      } else if (inside < SETTLED_SHARE * all
          && !(isHasty && outweighsEach(own, inside, heard, weight, start[i], start[i + 1]))) {
        // One cap for all edges, or the second heaviest could say more than the heaviest.
        float most = Float.intBitsToFloat(top);
        float cap = Math.max(DAMPED_SHARE * (all - most), most / MOST_DAMPING);
        count(heard, weight, start[i], start[i + 1], cap);
        examine(v);
      }
    }
  }

  /**
   * True only if a vertex has at most one edge to each other cluster, and that is lighter than its
   * weight inside. Both weight and evidence then say that it stays, and most of those that are not
   * settled need no tally.
   */
  private static boolean outweighsEach(
      int own, float inside, int[] heard, float[] weight, int from, int to) {
    long seen = 0;
    long twice = 0;
    int top = 0;
    int signs = 0;
    for (int e = from; e < to; e++) {
      int foreign = ((heard[e] ^ own) | -(heard[e] ^ own)) >> 31;
      long bit = (foreign & 1L) << heard[e];
      twice |= seen & bit;
      seen |= bit;
      top = Math.max(top, Float.floatToRawIntBits(weight[e]) & foreign);
      signs |= heard[e];
    }
    return twice == 0 && signs >= 0 && Float.intBitsToFloat(top) < inside;
  }

  private boolean isCluster(int id) {
    return id >= 0 && id < k;
  }

  /** When k exceeds the communities, the spare clusters would be drained to one account each. */
  private boolean isDwindling(int cluster) {
    return totals.cut(cluster) > WEAK_CONDUCTANCE * totals.volume(cluster)
        && 2 * totals.accounts(cluster) < meanAccounts;
  }

  private void examine(int v) {
    if (given.hold.length > 0) {
      double unseen = Holds.ratio(given.hold[v]);
      add(given.heldIn[v], unseen * degree, unseen * allEvidence);
    }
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
          && totals.accounts(other) >= given.fewestToJoin
          && !drains(own, other)) {
        bestScore = score;
        best = other;
      }
    }
    if (best != own) {
      moves.add(
          new Move(v, best, (float) degree, (float) weights.sum(own), (float) weights.sum(best)));
    } else if (!hasRival) {
      firm.add(v);
    }
  }

  /** The way home from a true processor's cluster, which its followers have swollen, stays open. */
  private boolean drains(int own, int other) {
    return allUnheard > 0
        && totals.accounts(other) > totals.accounts(own)
        && grainIn(other) <= grainIn(own);
  }

  /**
   * What an account adds to a cluster's grain, in nats: its own, less what its size costs the rest.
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

  private void count(int[] heard, float[] raw, int from, int to, float cap) {
    weights.clear();
    evidence.clear();
    unheard.clear();
    degree = 0;
    allEvidence = 0;
    allUnheard = 0;
    for (int e = from; e < to; e++) {
      boolean quiet = heard[e] < QUIET + k;
      float weight = raw[e] * (quiet ? QUIET_SHARE : 1);
      add(quiet ? heard[e] - QUIET : heard[e], weight, Math.sqrt(Math.min(weight, cap)));
      if (quiet) {
        unheard.add(heard[e] - QUIET, raw[e] - weight);
        allUnheard += raw[e] - weight;
      }
    }
  }

  private void add(int cluster, double weight, double itsEvidence) {
    degree += weight;
    allEvidence += itsEvidence;
    if (isCluster(cluster)) {
      weights.add(cluster, weight);
      evidence.add(cluster, itsEvidence);
    }
  }

  /** How far a cluster's cut / volume falls when both change. */
  private double gainOf(int cluster, double moreCut, double moreVolume) {
    double volume = totals.volume(cluster);
    return (totals.cut(cluster) / volume * moreVolume - moreCut) / (volume + moreVolume);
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
