package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.Arrays;
import org.crosscut.base.Hoist;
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

  /** The degrees are by slot. Collective. */
  static Votes of(Graph graph, float[] degree, int k) {
    float[] vote = damped(graph, degree);

    int[] start = graph.start();
    double vertices = graph.partition().total();
    double most =
        Math.max(
            vertices / k,
            TUNING.processorInMeanDegrees()
                * Collectives.sum(graph.team(), graph.entries())
                / vertices);
    int[] kind = new int[graph.slots()];
    Parallel.forRange(
        graph.owned(),
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            kind[v] = kind(start[v + 1] - start[v], most);
          }
        });
    int[] odd = Indices.where(graph.owned(), v -> kind[v] > 0);
    graph.refreshChanged(kind, Arrays.stream(odd)::forEach);
    boolean[] inChain = new boolean[graph.owned()];
    long[] processors = processorsAsBits(kind);
    Parallel.RangeSums quiet =
        (from, to, sums) -> {
          quietProcessors(graph, from, to, kind, processors, most, vote);
          for (int v = from; v < to; v++) {
            inChain[v] = kind[v] == LINK && quietChain(graph, v, kind, vote);
          }
          addSquares(start, from, to, vote, sums);
        };
    double[] sums = Collectives.sum(graph.team(), Parallel.sums(graph.owned(), GRAIN, 2, quiet));
    return new Votes(graph.withWeights(vote), kind, inChain, noiseRetention(sums[1], sums[0]));
  }

  /** {@code usual} adds up, over the rows, the squares of their votes over their sum. */
  private static double noiseRetention(double usual, double allVotes) {
    double spectralEdge = Math.min(1, 2 * Math.sqrt(usual / allVotes));
    return BISECTION_SHARE * spectralEdge;
  }

  /** By slot. Unlike the kinds, these fit the cache. */
  private static long[] processorsAsBits(int[] kind) {
    long[] bits = new long[Math.ceilDiv(kind.length, Long.SIZE)];
    Parallel.forRange(
        kind.length,
        GRAIN << 4,
        (from, to) -> {
          for (int slot = from; slot < to; slot++) {
            if (kind[slot] > LINK) {
              bits[slot / Long.SIZE] |= 1L << slot;
            }
          }
        });
    return bits;
  }

  private static void quietProcessors(
      Graph graph, int from, int to, int[] kind, long[] processors, double most, float[] vote) {
    int[] start = graph.start();
    int[] target = graph.target();
    Hoist.arrays(target, processors);
    for (int v = from; v < to; ) {
      // Most rows are no processor's, and are read in one flat loop.
      int own = kind[v];
      int first = start[v++];
      while (own <= LINK && v < to && kind[v] <= LINK) {
        v++;
      }
      for (int e = first, end = start[v]; e < end; e++) {
        if (own > LINK || (processors[target[e] >>> 6] & 1L << target[e]) != 0) {
          int busier = Math.max(own, kind[target[e]]);
          vote[e] *= (float) (most / busier * most / busier);
        }
      }
    }
  }

  /** Returns whether the link has another for a neighbour. */
  private static boolean quietChain(Graph graph, int link, int[] kind, float[] vote) {
    boolean any = false;
    for (int e = graph.start()[link]; e < graph.start()[link + 1]; e++) {
      if (kind[graph.target()[e]] == LINK) {
        vote[e] *= TUNING.chainShare();
        any = true;
      }
    }
    return any;
  }

  /** Adds up the rows' votes, and for each row their squares over their sum. */
  private static void addSquares(int[] start, int from, int to, float[] vote, double[] sums) {
    Hoist.arrays(start, vote);
    for (int v = from; v < to; v++) {
      double sum = 0;
      double squares = 0;
      for (int e = start[v], end = start[v + 1]; e < end; e++) {
        sum += vote[e];
        squares += (double) vote[e] * vote[e];
      }
      sums[0] += sum;
      sums[1] += sum > 0 ? squares / sum : 0;
    }
  }

  boolean isLink(int slot) {
    return kind[slot] == LINK;
  }

  boolean isProcessor(int slot) {
    return kind[slot] > LINK;
  }

  private static int kind(int neighbours, double most) {
    if (neighbours <= 2) {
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

  /** What an owned vertex adds to a cluster's size. */
  double weightOfAccounts(int v) {
    return inChain[v] ? TUNING.chainShare() : 1;
  }

  private static float[] damped(Graph graph, float[] degree) {
    float[] vote = new float[graph.entries()];
    Parallel.forRange(graph.owned(), GRAIN >> 4, (from, to) -> damp(graph, degree, from, to, vote));
    return vote;
  }

  private static void damp(Graph graph, float[] degree, int from, int to, float[] vote) {
    int[] start = graph.start();
    int[] target = graph.target();
    float[] weight = graph.weight();
    Hoist.arrays(start, target, weight, degree, vote);
    int first = start[from];
    int end = start[to];
    // A flat loop first, for the reason given in Neighbours.
    for (int e = first; e < end; e++) {
      vote[e] = degree[target[e]];
    }
    for (int v = from; v < to; v++) {
      float own = degree[v];
      for (int e = start[v], last = start[v + 1]; e < last; e++) {
        vote[e] = Math.min(own, vote[e]);
      }
    }
    float share = TUNING.dampedShare();
    float mostDamping = TUNING.mostDamping();
    for (int e = first; e < end; e++) {
      float limit = Math.max(share * (vote[e] - weight[e]), weight[e] / mostDamping);
      vote[e] = (float) Math.sqrt(Math.min(weight[e], limit));
    }
  }
}
