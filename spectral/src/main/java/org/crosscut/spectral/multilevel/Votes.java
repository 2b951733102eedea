package org.crosscut.spectral.multilevel;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.crosscut.base.Hoist;
import org.crosscut.base.Pool;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Rows;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Neighbours;
import org.crosscut.spectral.pass.Survey;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.search.Goal;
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

  /** The noise is measured on about so many rows. */
  private static final double SAMPLED_ROWS = 1 << 17;

  /** A vote keeps four bits of its mantissa, so that it takes about a byte in a packed graph. */
  private static final int DROPPED_BITS = 19;

  /** They are not stored yet. The survey has the halo's degrees. Collective. */
  static Votes of(Graph graph, Survey survey, int k, Tuning tuning) {
    double vertices = graph.partition().total();
    double meanNeighbours = Collectives.sum(graph.team(), graph.entryCount()) / vertices;
    double most = Math.max(vertices / k, tuning.processorInMeanDegrees() * meanNeighbours);
    Scale scale = Scale.of(graph, survey, tuning, most);
    Graph votes = graph.derived(scale);
    long[] sample = Marks.sample(Marks.all(graph.owned()), graph, SAMPLED_ROWS, 0);
    double[] sums =
        Collectives.sum(graph.team(), Neighbours.sums(votes, sample, 2, Votes::addSquares));
    double spectralEdge = Math.min(1, 2 * Math.sqrt(sums[1] / sums[0]));
    return new Votes(
        votes,
        scale.links,
        scale.processors,
        scale.inChain(graph),
        Goal.BISECTION_SHARE * spectralEdge);
  }

  static void round(float[] vote, int size) {
    Hoist.arrays(vote, vote);
    for (int e = 0; e < size; e++) {
      int bits = Float.floatToRawIntBits(vote[e]) + (1 << (DROPPED_BITS - 1));
      vote[e] = Float.intBitsToFloat(bits & (-1 << DROPPED_BITS));
    }
  }

  /** Adds up the rows' votes, and next to that for each row their squares over their sum. */
  private static void addSquares(Neighbours rows, double[] sums) {
    int[] start = rows.start();
    float[] vote = rows.weight();
    Hoist.arrays(start, vote);
    double all = 0;
    double usual = 0;
    for (int i = 0; i < rows.count(); i++) {
      float sum = 0;
      float squares = 0;
      for (int e = start[i], end = start[i + 1]; e < end; e++) {
        sum += vote[e];
        squares += vote[e] * vote[e];
      }
      all += sum;
      usual += sum > 0 ? squares / sum : 0;
    }
    sums[0] += all;
    sums[1] += usual;
  }

  boolean isLink(int slot) {
    return Marks.has(links, slot);
  }

  /** The marked rows' votes inside the labels, which are by slot. The caller discards it. */
  Graph within(long[] marks, int[] label) {
    return graph.excerpt(marks, keepingWithin(label));
  }

  /** Zeroes the weights between unlike or negative labels. */
  static Graph.Weigher keepingWithin(int[] label) {
    Pool<IntArrayList> lists = new Pool<>(IntArrayList::new);
    return (rows, vertex, count, _) ->
        lists.use(list -> {
          list.clear();
          list.addElements(0, rows.target(), 0, rows.size());
          int[] heard = Neighbours.lookUpInPlace(list.elements(), rows.size(), label);
          int[] start = rows.start();
          float[] vote = rows.weight();
          Hoist.arrays(start, vote, heard);
          for (int i = 0; i < count; i++) {
            int own = label[vertex[i]] < 0 ? Integer.MIN_VALUE : label[vertex[i]];
            for (int e = start[i], end = start[i + 1]; e < end; e++) {
              vote[e] = ClusterTotals.ifSame(own, heard[e], vote[e]);
            }
          }
        });
  }

  /**
   * Turns the weights of some rows into votes.
   *
   * @param lengthOf by slot of a processor, its number of neighbours
   * @param most neighbours of a vertex that is no processor
   */
  private record Scale(
      Survey survey,
      Tuning tuning,
      long[] links,
      long[] processors,
      Int2IntMap lengthOf,
      double most)
      implements Graph.Weigher {
    /** Collective. */
    static Scale of(Graph graph, Survey survey, Tuning tuning, double most) {
      Int2IntMap own = new Int2IntOpenHashMap();
      for (int v : Marks.list(graph.longerThan(Math.max(2, most)))) {
        own.put(v, graph.length(v));
      }
      Int2IntMap lengthOf = graph.withHalo(own);
      long[] processors = Marks.of(graph.slots(), lengthOf.keySet().toIntArray());
      long[] links = graph.withHalo(graph.withLength(0, 2));
      return new Scale(survey, tuning, links, processors, lengthOf, most);
    }

    @Override
    public void weigh(Rows rows, int[] vertex, int count, float[] scratch) {
      damp(rows, vertex, count, scratch);
      if (!lengthOf.isEmpty()) {
        quietProcessors(rows, vertex, count);
      }
      quietChains(rows, vertex, count);
      round(rows.weight(), rows.size());
    }

    private void damp(Rows rows, int[] vertex, int count, float[] lighter) {
      int size = rows.size();
      int[] start = rows.start();
      float[] weight = rows.weight();
      Hoist.arrays(start, weight, lighter);
      survey.degrees(rows.target(), size, lighter);
      for (int i = 0; i < count; i++) {
        float own = survey.degree(vertex[i]);
        for (int e = start[i], last = start[i + 1]; e < last; e++) {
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

    private void quietProcessors(Rows rows, int[] vertex, int count) {
      int[] start = rows.start();
      int[] target = rows.target();
      float[] vote = rows.weight();
      Hoist.arrays(target, processors);
      for (int i = 0; i < count; ) {
        // Most rows are no processor's, and are read in one flat loop.
        int own = lengthOf.get(vertex[i]);
        int first = start[i++];
        while (own == 0 && i < count && !Marks.has(processors, vertex[i])) {
          i++;
        }
        for (int e = first, end = start[i]; e < end; e++) {
          if (own > 0 || Marks.has(processors, target[e])) {
            int busier = Math.max(own, lengthOf.get(target[e]));
            vote[e] *= (float) (most / busier * most / busier);
          }
        }
      }
    }

    private void quietChains(Rows rows, int[] vertex, int count) {
      int[] start = rows.start();
      for (int i = 0; i < count; i++) {
        for (int e = start[i]; Marks.has(links, vertex[i]) && e < start[i + 1]; e++) {
          if (Marks.has(links, rows.target()[e])) {
            rows.weight()[e] *= tuning.chainShare();
          }
        }
      }
    }

    /** Marks each owned link that has another for a neighbour. */
    long[] inChain(Graph graph) {
      long[] marks = Marks.none(graph.owned());
      Neighbours.forEach(
          graph,
          graph.withLength(1, 2),
          rows -> {
            for (int i = 0; i < rows.count(); i++) {
              for (int e = rows.start()[i]; e < rows.start()[i + 1]; e++) {
                if (Marks.has(links, rows.target()[e])) {
                  Marks.set(marks, rows.vertices()[i]);
                }
              }
            }
          });
      return marks;
    }
  }
}
