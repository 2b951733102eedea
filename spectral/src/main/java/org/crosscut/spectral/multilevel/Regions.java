package org.crosscut.spectral.multilevel;

import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.multilevel.Cover.Series;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Vertices;
import org.crosscut.spectral.sketch.Cells;
import org.crosscut.spectral.tuning.Effort;
import org.crosscut.spectral.tuning.Tuning;

/**
 * A cover of the graph by regions, grown from random seeds by plurality vote.
 *
 * <p>Every vertex keeps taking the label with the most votes among its neighbours (label
 * propagation; Raghavan, Albert and Kumara, 2007). Labels that leak out of a community arrive
 * scattered and are outvoted, so regions become purer as they grow. This shrinks the graph a
 * hundredfold in one level, and sends nothing but labels and the regions' sizes.
 *
 * <p>The weights are {@link Votes}. A <em>processor</em>, which has more neighbours than a cluster
 * has members, would flood several communities. It is never heard, and gets a region to itself.
 *
 * <p>The constructor and all methods that change labels are collective.
 */
final class Regions {
  /** The label of a vertex that takes no part. */
  static final int OUT = -1;

  /** The label of a vertex that has no region yet. */
  static final int FREE = -2;

  private static final int PROCESSOR_IN_CLUSTER_SIZES = 2;

  /** A graph that would need more of its vertices as seeds starts from single vertices. */
  private static final double MOST_SEED_SHARE = 0.5;

  private static final int RESEEDING_FACTOR = 4;
  private static final int STARTING_SWEEPS = 2;
  private static final Series FILL = new Series(2, 0, Double.POSITIVE_INFINITY);

  /** The votes that follow a head start end when a sweep would move less than this share. */
  private static final double CALM_JOINING = 0.01;

  private static final int JOINING_SWEEPS = 4;

  /**
   * Calm is judged on what a head start has left, or on this share, as some move in the rest too.
   */
  private static final double LEAST_PURIFIED_SHARE = 0.5;

  /** Votes are worked out as they are read, unless a larger share of the rows must go on voting. */
  private static final double MOST_SHARE_UNSTORED = 0.2;

  /** If so many sweeps of purifying leave a larger share without a firm region, votes give way. */
  private static final int PROBING_SWEEPS = 2;

  private static final double MOST_LOOSE_SHARE = 0.7;

  /** Regions lose a faint community the more, the larger it is. A sketch does not. */
  private static final int FEWEST_IN_LARGE_CLUSTER = 8192;

  private static final int GRAIN = 1 << 16;

  private final Graph graph;
  private final Graph money;
  private final int[] label;
  private final Cover cover;
  private final int closed;
  private final int k;
  private final long vertices;
  private final Tuning tuning;
  private final long seed;
  private final int[] processors;
  private final int processorCount;
  private boolean processorsOut;

  /** The share of the vertices that no head start has covered. */
  private double uncovered = 1;

  /**
   * Starts with no regions but the closed ones.
   *
   * @param graph has the votes, of some or all of the edges
   * @param money has all edges
   * @param label by slot, halo included; this object goes on to change it
   * @param closed the labels below this are given, and neither spread nor change
   * @param vertices the number of {@link #FREE} vertices on all ranks
   */
  Regions(
      Graph graph,
      Graph money,
      int[] label,
      int closed,
      long vertices,
      int k,
      Tuning tuning,
      long seed) {
    this.tuning = tuning;
    this.graph = graph;
    this.money = money;
    this.label = label;
    this.cover = new Cover(graph, label, closed, (double) vertices / k, tuning, seed);
    this.closed = closed;
    this.k = k;
    this.vertices = vertices;
    this.seed = seed;
    double meanDegree = Collectives.sum(graph.team(), freeEntries()) / vertices;
    this.processors =
        freeWithMoreNeighbours(
            Math.max(
                tuning.processorInMeanDegrees() * meanDegree,
                (double) PROCESSOR_IN_CLUSTER_SIZES * vertices / k));
    this.processorCount = (int) Collectives.sum(graph.team(), processors.length);
  }

  /** The labels in use are those below this. */
  int count() {
    return cover.count();
  }

  int closed() {
    return closed;
  }

  /**
   * Puts every free vertex in a region: that of a community which a tile shows, or else one grown
   * from a random seed.
   */
  void growFrom(HeadStart tiles) {
    silenceProcessors();
    long[] sure = Marks.none(graph.owned());
    int found = tiles.labelInPlace(money, label, sure, closed);
    if (found > 0) {
      cover.adopt(closed + found);
      cover.askOnly(Marks.others(sure, graph.owned()));
      // A community that no tile has found must stay free, and not scatter over those found.
      Ballot ballot = cover.ballot(money.derived(TileGraph::weigh), closed);
      ballot.demand(Tile.QUORUM);
      ballot.expectCalm();
      ballot.neglect(CALM_JOINING * vertices);
      cover.vote(ballot, new Series(JOINING_SWEEPS, CALM_JOINING * vertices, 0));
      cover.askOnly(ballot.open());
      uncovered = Math.max(1, vertices - processorCount - cover.covered()) / (double) vertices;
    }
    if (uncovered > MOST_SHARE_UNSTORED) {
      graph.store();
    }
    grow();
  }

  /** Makes a region of the free vertices in each run of so many rows. */
  void adoptRuns(int length) {
    silenceProcessors();
    int first = graph.first();
    adopt(v -> (first + v) / length, 1 + graph.partition().total() / length);
    restoreProcessors();
  }

  /** Puts every free vertex in a region, grown from a random seed. */
  void grow() {
    grow(seedShare(vertices, k, tuning));
  }

  static double seedShare(long vertices, int k, Tuning tuning) {
    double wanted = (double) tuning.seedsACluster() * k / vertices;
    double least =
        Math.clamp(
            (double) tuning.fewestSeeds() / vertices,
            1.0 / tuning.mostVerticesASeed(),
            MOST_SEED_SHARE);
    return wanted > MOST_SEED_SHARE ? 1 : Math.max(wanted, least);
  }

  /** The same, with about this share of them as seeds. Older regions wait until those have met. */
  void grow(double seedShare) {
    if (seedShare < 1) {
      int first = count();
      silenceProcessors();
      cover.plant(seedShare);
      if (count() > first) {
        cover.vote(cover.ballot(first), new Series(STARTING_SWEEPS, 0, wantedRegions()));
        cover.vote(cover.ballot(first), growth());
      }
      restoreProcessors();
      vote(FILL);
    }
    // Labels spread slowly along chains and across geography, so what is left is seeded again.
    for (double share = seedShare; cover.plant(share); share *= RESEEDING_FACTOR) {
      vote(FILL);
    }
    restoreProcessors();
    cover.dropEmpty();
  }

  /**
   * The same, from the cells that a function makes of the owned vertices that are marked for it.
   */
  void growFrom(Function<long[], Cells> cellsOf) {
    cover.expectFloods();
    silenceProcessors();
    Cells cells = cellsOf.apply(Marks.where(graph.owned(), v -> label[v] == FREE));
    Vertices.setAll(
        label, graph.owned(), v -> label[v] == FREE ? closed + cells.cell()[v] : label[v]);
    cover.adopt(closed + cells.count());
    voteAgain(growth());
  }

  /** Makes a region of the free vertices of each given label below {@code count}. */
  void adopt(IntUnaryOperator given, int count) {
    int first = count();
    Vertices.setAll(
        label, graph.owned(), v -> label[v] == FREE ? first + given.applyAsInt(v) : label[v]);
    cover.adopt(first + count);
    cover.dropEmpty();
  }

  /**
   * Joins the regions until a few for each cluster are left; see {@link Merging}.
   *
   * @param trees count, though they take no part in voting
   * @param spare so many more are left
   */
  void merge(DanglingTrees trees, int spare) {
    int target = tuning.nodesACluster() * k + spare;
    if (Merging.isNeeded(count(), target)) {
      trees.attach(label);
      Aggregates nodes = Aggregates.of(graph, label, count());
      trees.detach(label);
      int[] number =
          graph.team().rank() == 0
              ? Merging.toAbout(nodes, closed, target, k + k / 4, tuning).number()
              : new int[0];
      cover.renumber(Collectives.broadcast(graph.team(), number));
    }
  }

  /** Votes until nearly all have settled. After merging, neighbours agree far more often. */
  void purify() {
    purify(tuning.purifyingSweeps());
  }

  /**
   * The same, but if few agree even so, votes would freeze a large graph's regions while they are
   * still mixed, and {@link Settling} takes over. That may let a region flood several communities.
   *
   * @param believers marks the owned vertices that would take part in that
   * @param mayGiveUp where communities are large, and slow to appear
   * @return false if it has
   */
  boolean purifyOrSettle(Supplier<long[]> believers, boolean mayGiveUp) {
    int sweeps = tuning.purifyingSweeps();
    if (Effort.isLarge(graph) && uncovered > LEAST_PURIFIED_SHARE) {
      long[] open = voteAgain(new Series(PROBING_SWEEPS, 0, wantedRegions() / 2));
      cover.askOnly(open);
      sweeps -= PROBING_SWEEPS;
      long loose = Collectives.sum(graph.team(), Marks.count(open));
      if (loose > MOST_LOOSE_SHARE * vertices) {
        boolean isHasty = mayGiveUp && vertices / k >= FEWEST_IN_LARGE_CLUSTER;
        if (!Settling.amongInPlace(graph, label, believers.get(), count(), isHasty, seed)) {
          return false;
        }
        cover.adopt(count());
        cover.dropEmpty();
        return true;
      }
    }
    purify(sweeps);
    return true;
  }

  private void purify(int sweeps) {
    double calm = tuning.calmPurifying() * Math.max(uncovered, LEAST_PURIFIED_SHARE);
    var _ = voteAgain(new Series(sweeps, calm * vertices, wantedRegions() / 2));
  }

  /** Parts each open region into its marked owned vertices and the others. */
  void separate(long[] marks) {
    cover.separate(marks);
  }

  /** What the search needs to choose from. A head start's regions are whole, and need no choice. */
  private double wantedRegions() {
    return tuning.nodesACluster() * k * uncovered;
  }

  /**
   * The smaller a community, the sooner after they have met its regions are pure enough to merge.
   */
  private Series growth() {
    double calm = Math.clamp(tuning.calmMovesACluster() * k / vertices, tuning.calmGrowing(), 0.5);
    return new Series(tuning.growingSweeps(), calm * vertices * uncovered, wantedRegions());
  }

  /** Marks the owned vertices that would go on voting. */
  private long[] voteAgain(Series series) {
    silenceProcessors();
    Ballot ballot = vote(series);
    restoreProcessors();
    cover.dropEmpty();
    return ballot.open();
  }

  private Ballot vote(Series series) {
    Ballot ballot = cover.ballot(closed);
    cover.vote(ballot, series);
    return ballot;
  }

  private void silenceProcessors() {
    if (processorCount > 0 && !processorsOut) {
      cover.remove(processors);
      processorsOut = true;
    }
  }

  private void restoreProcessors() {
    if (processorsOut) {
      cover.startRegions(processors);
      processorsOut = false;
    }
  }

  private double freeEntries() {
    Parallel.RangeSum entries =
        (from, to) -> {
          long sum = 0;
          for (int v = from; v < to; v++) {
            sum += label[v] == FREE ? 0 : money.length(v);
          }
          return sum;
        };
    return money.entryCount() - Parallel.sum(graph.owned(), GRAIN, entries);
  }

  private int[] freeWithMoreNeighbours(double than) {
    return Marks.list(Marks.filter(money.longerThan(than), v -> label[v] == FREE));
  }
}
