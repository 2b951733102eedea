package org.crosscut.spectral.multilevel;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Hashing;
import org.crosscut.graph.Parallel;
import org.crosscut.spectral.refine.Tally;

/**
 * One turn of voting in {@link Regions}: finds the vertices that would change region. It reads the
 * labels and changes none, so the outcome does not depend on threads.
 */
final class Ballot {
  /** A vertex with a region votes once in this many turns, or neighbours would swap labels. */
  static final int TURNS_A_SWEEP = 2;

  /** A vertex whose region has this share of its votes does not vote again in the same series. */
  private static final double FIRM_SHARE = 0.6;

  private static final int GRAIN = 1 << 12;

  private final Graph graph;
  private final int[] label;
  private final int closed;
  private final float[] appeal;
  private final boolean[] firm;
  private final Tally.Pool tallies;

  /**
   * @param closed labels below this get no votes
   * @param appeal by label, a factor on its votes; the caller may change it between turns
   */
  Ballot(Graph graph, int[] label, int closed, float[] appeal) {
    this.graph = graph;
    this.label = label;
    this.closed = closed;
    this.appeal = appeal;
    this.firm = new boolean[graph.owned()];
    this.tallies = new Tally.Pool(appeal.length);
  }

  /** Lists of pairs: a vertex and its new region. Unless {@code everyone}, only free ones vote. */
  List<IntArrayList> moves(long seed, int turn, boolean everyone) {
    long salt = Hashing.mix(seed, turn / TURNS_A_SWEEP);
    int side = everyone ? turn % TURNS_A_SWEEP : -1;
    return Parallel.map(Math.ceilDiv(graph.owned(), GRAIN), chunk -> movesOf(chunk, salt, side));
  }

  private IntArrayList movesOf(int chunk, long salt, int side) {
    IntArrayList moves = new IntArrayList();
    try (Tally votes = tallies.take()) {
      int end = (int) Math.min(graph.owned(), (chunk + 1L) * GRAIN);
      for (int v = chunk * GRAIN; v < end; v++) {
        if (label[v] == Regions.FREE || (side >= 0 && label[v] >= closed && !firm[v])) {
          long hash = Hashing.mix(salt, graph.first() + v);
          if (label[v] == Regions.FREE || (hash & (TURNS_A_SWEEP - 1)) == side) {
            vote(v, votes, (int) (hash >>> 32), moves);
          }
        }
      }
    }
    return moves;
  }

  private void vote(int v, Tally votes, int hash, IntArrayList moves) {
    int[] target = graph.target();
    float[] weight = graph.weight();
    float all = 0;
    for (int e = graph.start()[v], end = graph.start()[v + 1]; e < end; e++) {
      int region = label[target[e]];
      float vote = (float) Math.sqrt(weight[e]);
      all += vote;
      if (region >= closed) {
        votes.add(region, vote);
      }
    }
    if (votes.size() > 0) {
      int winner = winner(votes, hash);
      if (winner == label[v]) {
        firm[v] = votes.sum(winner) >= FIRM_SHARE * all;
      } else {
        moves.add(v);
        moves.add(winner);
      }
      votes.clear();
    }
  }

  /** Equal amounts tie often; the hash keeps ties from always going to the same regions. */
  private int winner(Tally votes, int hash) {
    long best = 0;
    for (int place = 0; place < votes.size(); place++) {
      int region = votes.label(place);
      long score = Float.floatToRawIntBits((float) votes.sum(region) * appeal[region]);
      best = Math.max(best, score << 32 | Integer.toUnsignedLong(region ^ hash));
    }
    return (int) best ^ hash;
  }
}
