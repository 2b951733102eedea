package org.crosscut.spectral.eigen;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.base.Refusal;
import org.crosscut.base.Room;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.dense.Matrix;
import org.crosscut.spectral.kmeans.GreedySeeds;
import org.crosscut.spectral.kmeans.KMeans;
import org.crosscut.spectral.kmeans.PivotSeeds;

/** Bottom eigenvectors, then k-means. Both calls return exactly k non-empty clusters. */
public final class SpectralClustering {
  /** The residual allowed, as a share of the k-th eigenvalue. */
  private static final double TOLERANCE = 0.005;

  /** The n x width blocks that are alive at once in the eigensolver. */
  private static final int LIVE_BLOCKS = 5;

  /**
   * Blocks of 32 to 256 nodes cluster as well as the whole matrix does, and cost grows as the cube.
   */
  private static final int BLOCK_NODES = 128;

  private static final int FEWEST_BLOCK_NODES = 32;

  /** Beyond 750 nodes the blocks shrink, since one rank solves them all. */
  private static final int NODES_BY_BLOCK_NODES = 750 * BLOCK_NODES;

  /**
   * Pivoting spends a seed on each eigenvector, and so halves a ring that has two low ones. Random
   * starts seldom do, and gain most in the embedding weighted by degree.
   */
  private static final int RANDOM_STARTS = 6;

  private SpectralClustering() {}

  /** Refuses if {@link #textbook} cannot hold its vectors in {@code memoryBytes}. */
  public static void checkFits(long vertices, int k, long memoryBytes) {
    if (vectorBytes(vertices, vertices, k) > memoryBytes) throw new Refusal(tooLarge(vertices, k));
  }

  /** What the vectors of so many rows take. */
  public static long vectorBytes(long rows, long vertices, int k) {
    return (long) LIVE_BLOCKS * Double.BYTES * rows * Eigensolver.blockWidth(vertices, k);
  }

  private static String tooLarge(long vertices, int k) {
    return String.format(
        Locale.ROOT,
        "the textbook method needs %.1f GiB for %d eigenvectors of %d vertices, and there is less;"
            + " use the multilevel method",
        (double) vectorBytes(vertices, vertices, k) / (1 << 30),
        k,
        vertices);
  }

  /**
   * Clusters by the true eigenvectors, from several starts in both usual embeddings, and keeps the
   * result with the lowest normalized cut. The embeddings are unit rows (Ng, Jordan and Weiss), or
   * rows divided by the root of the degree and weighted by the degree (Shi and Malik). Collective.
   *
   * @param graph with at least k vertices, none of them isolated
   * @return a label for each slot
   */
  public static int[] textbook(Graph graph, int k, long seed) {
    Team team = graph.team();
    int vertices = graph.partition().total();
    Room.foresee(vectorBytes(graph.owned(), vertices, k), () -> tooLarge(vertices, k));
    long entries = (long) graph.owned() * Eigensolver.blockWidth(vertices, k);
    if (Collectives.sum(team, entries > Integer.MAX_VALUE - 8 ? 1L : 0L) > 0) {
      throw new Refusal(
          "the textbook method's vectors are too many for one worker; add workers to the hub, or"
              + " use the multilevel method");
    }
    Matrix vectors = Eigensolver.bottom(graph, k, TOLERANCE, seed).vectors();
    double[] degrees = Arrays.copyOf(graph.degrees(), graph.owned());
    double[] ones = new double[graph.owned()];
    Arrays.fill(ones, 1);
    double[] inverseRoots = Arrays.stream(degrees).map(degree -> 1 / Math.sqrt(degree)).toArray();
    int[] pivots = PivotSeeds.choose(team, vectors);

    int[] best = new int[0];
    double lowest = Double.POSITIVE_INFINITY;
    for (boolean byAngle : new boolean[] {true, false}) {
      Matrix points = byAngle ? vectors.unitRows() : vectors.scaledRows(inverseRoots);
      double[] weight = byAngle ? ones : degrees;
      for (int start = 0; start <= (byAngle ? 1 : RANDOM_STARTS); start++) {
        int[] seeds =
            start == 0
                ? pivots
                : GreedySeeds.choose(team, points, weight, k, Hashing.mix(seed, start));
        int[] label = Arrays.copyOf(KMeans.cluster(team, points, weight, seeds), graph.slots());
        graph.refresh(label);
        double score = normalizedCut(graph, label, k);
        if (score < lowest) {
          lowest = score;
          best = label;
        }
      }
    }
    return best;
  }

  /**
   * Regularized spectral clustering (Qin and Rohe, 2013): the roots of the weights, their mean
   * degree added to every vertex's, and k-means on unit rows. Neither one large payment nor a
   * dangling set can take its eigenvectors, which makes it a reference for the default method.
   * Collective.
   *
   * @param graph with at least k vertices
   * @return a label for each owned vertex
   */
  public static int[] regularized(Graph graph, int k, long seed) {
    float[] roots = new float[graph.entries()];
    double volume = 0;
    for (int entry = 0; entry < roots.length; entry++) {
      roots[entry] = (float) Math.sqrt(graph.weight()[entry]);
      volume += roots[entry];
    }
    Team team = graph.team();
    double meanDegree = Collectives.sum(team, volume) / graph.partition().total();
    Matrix points =
        Eigensolver.bottom(graph.withWeights(roots), meanDegree, k, TOLERANCE / 5, seed)
            .vectors()
            .unitRows();
    double[] ones = new double[graph.owned()];
    Arrays.fill(ones, 1);
    return KMeans.cluster(team, points, ones, GreedySeeds.choose(team, points, ones, k, seed));
  }

  /**
   * Clusters a graph of aggregates, which one rank holds whole. Nothing in it is random.
   *
   * @param cut for each node, at least its degree; the rest is weight on edges that were left out
   * @param volume for each node, positive and at least its cut; the rest is weight inside it
   * @return a label for each node
   */
  public static int[] coarse(Graph graph, double[] cut, double[] volume, int k) {
    int nodes = graph.owned();
    if (graph.team().size() != 1 || k < 1 || k > nodes) {
      throw new IllegalArgumentException(
          "needs a whole graph and k from 1 to its " + nodes + " nodes, got k = " + k);
    }
    int blockNodes = Math.clamp(NODES_BY_BLOCK_NODES / nodes, FEWEST_BLOCK_NODES, BLOCK_NODES);
    return new BlockwiseClustering(graph, cut, volume, StrongBlocks.of(graph, blockNodes))
        .cluster(k);
  }

  /** The sum over clusters of cut / volume. */
  private static double normalizedCut(Graph graph, int[] label, int k) {
    double[] cutsThenVolumes = new double[2 * k];
    for (int vertex = 0; vertex < graph.owned(); vertex++) {
      for (int edge = graph.start()[vertex]; edge < graph.start()[vertex + 1]; edge++) {
        cutsThenVolumes[k + label[vertex]] += graph.weight()[edge];
        if (label[graph.target()[edge]] != label[vertex]) {
          cutsThenVolumes[label[vertex]] += graph.weight()[edge];
        }
      }
    }
    double[] totals = Collectives.sum(graph.team(), cutsThenVolumes);
    return IntStream.range(0, k)
        .mapToDouble(cluster -> totals[cluster] / totals[k + cluster])
        .sum();
  }
}
