package org.crosscut.spectral.multilevel;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.base.Indices;
import org.crosscut.base.Pool;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Rows;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Neighbours;
import org.crosscut.spectral.pass.Survey;
import org.crosscut.spectral.pass.Vertices;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.tuning.Tuning;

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
 * @param links marks slots
 * @param processors marks slots
 * @param inChain marks owned vertices
 * @param noiseRetention what the best halves of a random graph with such weights would keep
 */
@SuppressWarnings("ArrayRecordComponent")
record Votes(Graph graph, long[] links, long[] processors, long[] inChain, double noiseRetention) {

  /**
   * Parisi's constant: a random graph's best bisection keeps this share of its spectral edge
   * (Dembo, Montanari and Sen, 2017).
   */
  private static final double BISECTION_SHARE = 0.763;

  /** In place of a number of neighbours. */
  private static final int LINK = 1;

  /** A vote keeps four bits of its mantissa, so that it takes about a byte in a packed graph. */
  private static final int DROPPED_BITS = 19;

  /** The survey has the halo's degrees. Collective. */
  static Votes of(Graph graph, Survey survey, int k, Tuning tuning) {
    double vertices = graph.partition().total();
    double meanNeighbours = Collectives.sum(graph.team(), graph.entryCount()) / vertices;
    double most = Math.max(vertices / k, tuning.processorInMeanDegrees() * meanNeighbours);
    int[] odd = Indices.where(graph.owned(), v -> graph.length(v) <= 2 || graph.length(v) > most);
    int[] kind = new int[graph.slots()];
    Vertices.assign(
        graph,
        kind,
        odd,
        Vertices.map(odd.length, i -> graph.length(odd[i]) <= 2 ? LINK : graph.length(odd[i])));
    long[] links = Marks.where(kind.length, slot -> kind[slot] != 0);
    int[] busy = Arrays.stream(Marks.list(links)).filter(slot -> kind[slot] > LINK).toArray();
    Arrays.stream(busy).forEach(slot -> Marks.clear(links, slot));
    Scale scale =
        new Scale(
            survey, tuning, kind, Marks.of(kind.length, busy), most, Marks.none(graph.owned()));
    double[] byPage = new double[2 * Math.ceilDiv(graph.owned(), Graph.PAGE_ROWS)];
    Pool<FloatArrayList> scratch = new Pool<>(FloatArrayList::new);
    Graph votes =
        graph.reweighted((rows, from, to) -> {
          scratch.use(lighter -> scale.damp(rows, from, to, lighter));
          if (busy.length > 0) {
            scale.quietProcessors(rows, from, to);
          }
          scale.quietChains(rows, from, to);
          round(rows.weight(), rows.size());
          addSquares(rows, to - from, byPage, 2 * (from / Graph.PAGE_ROWS));
        });
    double[] own = new double[2];
    for (int i = 0; i < byPage.length; i++) {
      own[i % 2] += byPage[i];
    }
    double[] sums = Collectives.sum(graph.team(), own);
    double spectralEdge = Math.min(1, 2 * Math.sqrt(sums[1] / sums[0]));
    return new Votes(votes, links, scale.processors, scale.inChain, BISECTION_SHARE * spectralEdge);
  }

  static void round(float[] vote, int size) {
    Hoist.arrays(vote, vote);
    for (int e = 0; e < size; e++) {
      int bits = Float.floatToRawIntBits(vote[e]) + (1 << (DROPPED_BITS - 1));
      vote[e] = Float.intBitsToFloat(bits & (-1 << DROPPED_BITS));
    }
  }

  /** Adds up the rows' votes, and next to that for each row their squares over their sum. */
  private static void addSquares(Rows rows, int count, double[] sums, int at) {
    int[] start = rows.start();
    float[] vote = rows.weight();
    Hoist.arrays(start, vote);
    double all = 0;
    double usual = 0;
    for (int i = 0; i < count; i++) {
      float sum = 0;
      float squares = 0;
      for (int e = start[i], end = start[i + 1]; e < end; e++) {
        sum += vote[e];
        squares += vote[e] * vote[e];
      }
      all += sum;
      usual += sum > 0 ? squares / sum : 0;
    }
    sums[at] += all;
    sums[at + 1] += usual;
  }

  boolean isLink(int slot) {
    return Marks.has(links, slot);
  }

  /** The votes inside the labels, which are by slot. All others are zero. The caller closes it. */
  Graph within(int[] label) {
    return graph.reweighted((rows, from, to) -> keepWithin(rows, from, to, label));
  }

  /** Zeroes the weights between unlike or negative labels. */
  static void keepWithin(Rows rows, int from, int to, int[] label) {
    int[] start = rows.start();
    float[] vote = rows.weight();
    int[] heard = Neighbours.lookUpInPlace(rows.target(), rows.size(), label);
    Hoist.arrays(start, vote, heard);
    for (int v = from; v < to; v++) {
      int own = label[v] < 0 ? Integer.MIN_VALUE : label[v];
      for (int e = start[v - from], end = start[v - from + 1]; e < end; e++) {
        vote[e] = ClusterTotals.ifSame(own, heard[e], vote[e]);
      }
    }
  }

  /**
   * Turns the weights of some rows into votes.
   *
   * @param kind by slot: {@link #LINK}, a processor's number of neighbours, or 0
   * @param processors unlike the kinds, these marks fit the cache
   * @param most neighbours of a vertex that is no processor
   */
  private record Scale(
      Survey survey, Tuning tuning, int[] kind, long[] processors, double most, long[] inChain) {
    void damp(Rows rows, int from, int to, FloatArrayList scratch) {
      int size = rows.size();
      scratch.size(Math.max(scratch.size(), size));
      int[] start = rows.start();
      float[] weight = rows.weight();
      float[] lighter = scratch.elements();
      Hoist.arrays(start, weight, lighter);
      survey.degrees(rows.target(), size, lighter);
      for (int v = from; v < to; v++) {
        float own = survey.degree(v);
        for (int e = start[v - from], last = start[v - from + 1]; e < last; e++) {
          lighter[e] = Math.min(own, lighter[e]);
        }
      }
      float share = tuning.dampedShare();
      float least = 1 / tuning.mostDamping();
      for (int e = 0; e < size; e++) {
        float limit = Math.max(share * (lighter[e] - weight[e]), weight[e] * least);
        weight[e] = (float) Math.sqrt(Math.min(weight[e], limit));
      }
    }

    void quietProcessors(Rows rows, int from, int to) {
      int[] start = rows.start();
      int[] target = rows.target();
      float[] vote = rows.weight();
      Hoist.arrays(target, processors);
      for (int v = from; v < to; ) {
        // Most rows are no processor's, and are read in one flat loop.
        int own = kind[v];
        int first = start[v++ - from];
        while (own <= LINK && v < to && kind[v] <= LINK) {
          v++;
        }
        for (int e = first, end = start[v - from]; e < end; e++) {
          if (own > LINK || Marks.has(processors, target[e])) {
            int busier = Math.max(own, kind[target[e]]);
            vote[e] *= (float) (most / busier * most / busier);
          }
        }
      }
    }

    /** Also marks each link that has another for a neighbour. */
    void quietChains(Rows rows, int from, int to) {
      int[] start = rows.start();
      for (int v = from; v < to; v++) {
        for (int e = start[v - from]; kind[v] == LINK && e < start[v - from + 1]; e++) {
          if (kind[rows.target()[e]] == LINK) {
            rows.weight()[e] *= tuning.chainShare();
            Marks.set(inChain, v);
          }
        }
      }
    }
  }
}
