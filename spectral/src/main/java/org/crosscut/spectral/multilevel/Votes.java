package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.Arrays;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;

/**
 * Edge weights that count counterparties more than amounts, for finding communities. Three kinds of
 * edge say little about those, and would otherwise take the bottom eigenvectors.
 *
 * <ul>
 *   <li>A one-off large payment is cut down to a share of all the other weight at its lighter end,
 *       but by no more than a fixed factor, so that where amounts span many orders of magnitude
 *       their order still decides. An edge's vote is the square root of that.
 *   <li>A <em>processor</em> has more neighbours than a cluster has members. Its edges count the
 *       less, the more it has.
 *   <li>An edge between two <em>links</em>, which have at most two neighbours, is part of a chain.
 *       It counts for very little, and so do the accounts inside a chain.
 * </ul>
 *
 * @param kind by slot: {@link #LINK}, a processor's number of neighbours, or 0
 * @param inChain by owned vertex
 * @param noiseRetention what the best halves of a random graph with such weights would keep
 */
@SuppressWarnings("ArrayRecordComponent")
record Votes(Graph graph, int[] kind, boolean[] inChain, double noiseRetention) {

  /** A group may hold this many stretches of a chain, and has two neighbours for each. */
  private static final int MOST_STRETCHES = 3;

  /**
   * Parisi's constant: a random graph's best bisection keeps this share of its spectral edge
   * (Dembo, Montanari and Sen, 2017).
   */
  private static final double BISECTION_SHARE = 0.763;

  /** In place of a number of neighbours. */
  private static final int LINK = 1;

  private static final int GRAIN = 1 << 12;

  /** The owned vertices' degrees as floats by slot, halo included. Collective. */
  static float[] sharedDegrees(Graph graph, double[] degree) {
    float[] shared = new float[graph.slots()];
    Parallel.forRange(
        graph.owned(),
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            shared[v] = (float) degree[v];
          }
        });
    graph.refresh(shared, 1);
    return shared;
  }

  /** The degrees are by slot, and the accounts by owned vertex. Collective. */
  static Votes of(Graph graph, float[] degree, int[] accounts, int k) {
    float[] vote = damped(graph, degree);
    GroupVotes.raiseInPlace(graph, vote, accounts);
    int[] start = graph.start();
    double vertices = graph.partition().total();
    double most =
        Math.max(
            vertices / k,
            TUNING.processorInMeanDegrees()
                * Collectives.sum(graph.team(), graph.entries())
                / vertices);
    int owned = graph.owned();
    int[] kind =
        Vertices.map(
            graph.slots(), v -> v < owned ? kind(start[v + 1] - start[v], accounts[v], most) : 0);
    int[] odd = Indices.where(graph.owned(), v -> kind[v] > 0);
    graph.refreshChanged(kind, Arrays.stream(odd)::forEach);
    boolean[] inChain = new boolean[graph.owned()];
    Parallel.RangeSums quiet =
        (from, to, sums) -> {
          for (int v = from; v < to; v++) {
            double sum = 0;
            double squares = 0;
            for (int e = start[v]; e < start[v + 1]; e++) {
              int theirs = kind[graph.target()[e]];
              int busier = Math.max(kind[v], theirs);
              if (busier > LINK) {
                vote[e] *= (float) (most / busier * most / busier);
              } else if (kind[v] == LINK && theirs == LINK) {
                vote[e] *= TUNING.chainShare();
                inChain[v] = true;
              }
              sum += vote[e];
              squares += (double) vote[e] * vote[e];
            }
            sums[0] += sum;
            sums[1] += sum > 0 ? squares / sum : 0;
          }
        };
    double[] sums = Collectives.sum(graph.team(), Parallel.sums(graph.owned(), GRAIN, 2, quiet));
    double spectralEdge = Math.min(1, 2 * Math.sqrt(sums[1] / sums[0]));
    return new Votes(graph.withWeights(vote), kind, inChain, BISECTION_SHARE * spectralEdge);
  }

  boolean isProcessor(int slot) {
    return kind[slot] > LINK;
  }

  private static int kind(int neighbours, int accounts, double most) {
    if (neighbours <= 2 * Math.min(accounts, MOST_STRETCHES)) {
      return LINK;
    }
    return neighbours > most ? neighbours : 0;
  }

  /** The votes inside the labels, which are by slot. All others are zero. */
  Graph within(int[] label) {
    int[] start = graph.start();
    float[] inside = new float[graph.entries()];
    Parallel.forRange(
        graph.owned(),
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            for (int e = start[v]; e < start[v + 1]; e++) {
              inside[e] = label[v] == label[graph.target()[e]] ? graph.weight()[e] : 0;
            }
          }
        });
    return graph.withWeights(inside);
  }

  /** What each account of an owned vertex adds to a cluster's size. */
  double weightOfAccounts(int v) {
    return inChain[v] ? TUNING.chainShare() : 1;
  }

  private static float[] damped(Graph graph, float[] degree) {
    int[] start = graph.start();
    int[] target = graph.target();
    float[] weight = graph.weight();
    float[] vote = new float[graph.entries()];
    Parallel.forRange(
        graph.owned(),
        GRAIN >> 4,
        (from, to) -> {
          // A flat loop first, for the reason given in Neighbours.
          for (int e = start[from]; e < start[to]; e++) {
            vote[e] = degree[target[e]];
          }
          for (int v = from; v < to; v++) {
            for (int e = start[v]; e < start[v + 1]; e++) {
              vote[e] = Math.min(degree[v], vote[e]);
            }
          }
          for (int e = start[from]; e < start[to]; e++) {
            float limit =
                Math.max(
                    TUNING.dampedShare() * (vote[e] - weight[e]), weight[e] / TUNING.mostDamping());
            vote[e] = (float) Math.sqrt(Math.min(weight[e], limit));
          }
        });
    return vote;
  }
}
