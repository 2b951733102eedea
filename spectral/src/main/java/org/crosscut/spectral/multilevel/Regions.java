package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Hashing;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.Partition;
import org.crosscut.spectral.refine.Tally;
import org.crosscut.spectral.refine.Tune;

/**
 * Covers the graph with regions, grown from random seeds by plurality vote.
 *
 * <p>Every vertex keeps taking the label with the most votes among its neighbours. Labels that leak
 * out of a community arrive scattered and are outvoted, so regions become purer as they grow. This
 * shrinks the graph a hundredfold in one level, and sends nothing but labels.
 */
final class Regions {
  /** A vertex that takes no part. */
  static final int OUT = -1;

  /** A vertex that has no region yet. */
  static final int FREE = -2;

  private static final int TURNS = 2;
  private static final int GROWING_SWEEPS = Tune.i("grow", 3);
  private static final int SETTLING_SWEEPS = Tune.i("settle", 3);
  private static final int RESEEDING_FACTOR = 4;
  private static final int GRAIN = 1 << 12;

  private final Graph graph;
  private final long seed;
  private final int[] label;
  private final int[] next;
  private final boolean[] voting;
  private final int firstRegion;
  private int labels;
  private int sweeps;

  private Regions(Graph graph, int[] label, int firstRegion, long seed) {
    this.graph = graph;
    this.seed = seed;
    this.label = label;
    this.next = new int[graph.owned()];
    this.voting = new boolean[graph.owned()];
    this.firstRegion = firstRegion;
    this.labels = firstRegion;
  }

  /**
   * Puts each {@link #FREE} vertex in a region, and returns the number of labels then in use.
   * Collective.
   *
   * @param label by slot, halo included
   * @param firstRegion labels below this are taken, and do not spread
   * @param seedShare the chance that a vertex starts a region
   */
  static int growInPlace(Graph graph, int[] label, int firstRegion, double seedShare, long seed) {
    Regions regions = new Regions(graph, label, firstRegion, seed);
    // Labels spread slowly along chains and through geography, so what is left is seeded again.
    for (double share = seedShare; regions.plant(share); share *= RESEEDING_FACTOR) {
      regions.sweep(share < 1 ? GROWING_SWEEPS : 0, share == seedShare);
    }
    regions.sweep(seedShare < 1 ? SETTLING_SWEEPS : 0, true);
    return regions.labels;
  }

  static void purify(Graph graph, int[] label, int firstRegion, int sweeps, long seed) {
    Regions regions = new Regions(graph, label, firstRegion, seed);
    for (int v = 0; v < graph.owned(); v++) regions.voting[v] = label[v] >= firstRegion;
    regions.sweep(sweeps, true);
  }

  /** Starts regions at a share of the free vertices, unless there are none. A seed never leaves. */
  private boolean plant(double share) {
    int[] free =
        IntStream.range(0, graph.owned()).parallel().filter(v -> label[v] == FREE).toArray();
    if (Collectives.sum(graph.team(), free.length) == 0) {
      return false;
    }
    long salt = Hashing.mix(~seed, sweeps);
    int[] seeds =
        Arrays.stream(free)
            .parallel()
            .filter(v -> Hashing.unit(Hashing.mix(salt, graph.first() + v)) < share)
            .toArray();
    Partition numbers = Partition.ofCounts(graph.team(), seeds.length);
    for (int v : free) {
      voting[v] = true;
    }
    for (int i = 0; i < seeds.length; i++) {
      label[seeds[i]] = labels + numbers.first(graph.team().rank()) + i;
      voting[seeds[i]] = false;
    }
    labels += numbers.total();
    graph.refresh(label);
    return true;
  }

  private void sweep(int count, boolean everyone) {
    for (int step = 0; step < TURNS * count; step++) {
      long salt = Hashing.mix(seed, sweeps + step / TURNS);
      int turn = step % TURNS;
      Parallel.forRange(graph.owned(), GRAIN, (from, to) -> vote(from, to, salt, turn, everyone));
      System.arraycopy(next, 0, label, 0, next.length);
      graph.refresh(label);
    }
    sweeps += count;
  }

  private void vote(int from, int to, long salt, int turn, boolean everyone) {
    Tally votes = new Tally();
    for (int v = from; v < to; v++) {
      long hash = Hashing.mix(salt, graph.first() + v);
      boolean acts = voting[v] && (label[v] == FREE || everyone && (hash & TURNS - 1) == turn);
      next[v] = acts ? winner(v, votes, (int) (hash >>> 32)) : label[v];
    }
  }

  private int winner(int v, Tally votes, int hash) {
    int[] target = graph.target();
    float[] weight = graph.weight();
    votes.clear();
    for (int e = graph.start()[v], end = graph.start()[v + 1]; e < end; e++) {
      int region = label[target[e]];
      if (region >= firstRegion) {
        votes.add(region, weight[e]);
      }
    }
    int best = label[v];
    double most = 0;
    for (int entry = 0; entry < votes.size(); entry++) {
      int region = votes.label(entry);
      // Equal amounts tie often; always taking the first would favour low vertex numbers.
      double score = votes.sum(entry) * (1 + 0x1p-40 * ((region ^ hash) * 0x9e3779b9));
      if (score > most) {
        most = score;
        best = region;
      }
    }
    return best;
  }

  /** The graph with each edge's weight replaced by its vote. */
  static Graph votes(Graph graph, double[] degree) {
    float[] vote = new float[graph.entries()];
    double p = Tune.d("vp", 0.5), q = Tune.d("vq", 0.25);
    float[] f = new float[degree.length];
    for (int i = 0; i < f.length; i++) f[i] = (float) Math.pow(degree[i], -q);
    Parallel.forRange(
        vote.length,
        1 << 16,
        (from, to) -> {
          for (int e = from; e < to; e++)
            vote[e] =
                (float) (p == 0.5 ? Math.sqrt(graph.weight()[e]) : Math.pow(graph.weight()[e], p))
                    * f[graph.target()[e]];
        });
    return graph.withWeights(vote);
  }
}
