package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.multilevel.Ballot.TURNS_A_SWEEP;

import java.util.Arrays;
import org.crosscut.base.Hashing;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.Graph;

/**
 * A cover of the graph by regions, grown from random seeds by plurality vote.
 *
 * <p>Every vertex keeps taking the label with the most votes among its neighbours (label
 * propagation; Raghavan, Albert and Kumara, 2007). Labels that leak out of a community arrive
 * scattered and are outvoted, so regions become purer as they grow. This shrinks the graph a
 * hundredfold in one level, and sends nothing but labels and the regions' sizes.
 *
 * <p>Four rules keep one label from flooding several communities. The weights are {@link Votes}.
 * Votes for a large region count less. <em>Busy</em> vertices are not heard until their neighbours
 * have labels. And <em>processors</em>, which have more neighbours than a cluster has members, are
 * never heard, and each gets a region to itself.
 *
 * <p>The constructor and all methods that change labels are collective.
 */
final class Regions {
  /** The label of a vertex that takes no part. */
  static final int OUT = -1;

  /** The label of a vertex that has no region yet. */
  static final int FREE = -2;

  private static final double BUSY_IN_MEAN_DEGREES = 4;
  private static final int PROCESSOR_IN_MEAN_DEGREES = 16;
  private static final int PROCESSOR_IN_CLUSTER_SIZES = 2;

  private static final double SIZABLE_SHARE_OF_CLUSTER = 0.125;
  private static final double SIZABLE_REGIONS_A_CLUSTER = 1.1;

  /**
   * Up to this many vertices a cluster, a graph too large for several drafts only lets regions
   * meet.
   */
  private static final int SMALL_CLUSTER = 4000;

  private static final int LARGE_GRAPH = 400_000;

  private static final int RESEEDING_FACTOR = 4;
  private static final int GRAIN = 1 << 16;

  /**
   * A series of turns.
   *
   * @param calmShare it ends early once a sweep would move less than this share of the vertices
   * @param fewestRegionsACluster only free vertices vote once a turn would leave fewer regions
   * @param leadInMeanSizes a region this many times the mean size has its votes halved
   */
  private record Series(
      int mostSweeps, double calmShare, double fewestRegionsACluster, double leadInMeanSizes) {}

  private static final double UNLIMITED = Double.POSITIVE_INFINITY;
  private static final Series START = new Series(2, 0, 3, 16);
  private static final Series GROW = new Series(8, 0.1, 3, 16);

  /** In a small community, regions are pure enough to merge as soon as they have met. */
  private static final Series MEET = new Series(8, 0.5, 3, 16);

  private static final Series FILL = new Series(2, 0, UNLIMITED, 16);
  private static final Series PURIFY = new Series(10, 0.01, 1.5, UNLIMITED);

  private final Graph graph;
  private final int closed;
  private final int k;
  private final long vertices;
  private final long seed;
  private final int[] busy;
  private final int[] processors;
  private final int processorCount;
  private final int[] label;

  /** By open region, its vertices on all ranks. */
  private long[] size;

  private int turn;

  /**
   * Starts with no regions but the closed ones.
   *
   * @param label by slot, halo included; this object goes on to change it
   * @param closed the labels below this are given, and neither spread nor change
   * @param vertices the number of {@link #FREE} vertices on all ranks
   */
  Regions(Graph graph, int[] label, int closed, long vertices, int k, long seed) {
    this.graph = graph;
    this.label = label;
    this.closed = closed;
    this.k = k;
    this.vertices = vertices;
    this.seed = seed;
    this.size = new long[closed];
    double meanDegree = Collectives.sum(graph.team(), freeEntries()) / vertices;
    this.busy = freeWithMoreNeighbours(BUSY_IN_MEAN_DEGREES * meanDegree);
    this.processors =
        freeWithMoreNeighbours(
            Math.max(
                PROCESSOR_IN_MEAN_DEGREES * meanDegree,
                (double) PROCESSOR_IN_CLUSTER_SIZES * vertices / k));
    this.processorCount = (int) Collectives.sum(graph.team(), processors.length);
  }

  /** The labels in use are those below this. */
  int count() {
    return size.length;
  }

  /** The last this many regions hold one processor each. */
  int processorCount() {
    return processorCount;
  }

  /** Puts every free vertex in a region. About {@code seedShare} of them start one. */
  void grow(double seedShare) {
    if (seedShare < 1) {
      mark(busy, OUT);
      plant(seedShare);
      vote(START);
      mark(busy, FREE);
      voteWithoutProcessors(vertices > LARGE_GRAPH && vertices / k < SMALL_CLUSTER ? MEET : GROW);
      vote(FILL);
    }
    // Labels spread slowly along chains and across geography, so what is left is seeded again.
    for (double share = seedShare; plant(share); share *= RESEEDING_FACTOR) {
      vote(FILL);
    }
    dropEmpty();
  }

  /**
   * Joins the regions until about {@code target} are left; see {@link Merging#toAbout}.
   *
   * @param region by slot: the labels, and perhaps regions for vertices that take no part in voting
   * @param accounts by owned vertex
   */
  void merge(int[] region, int[] accounts, int target, int spared) {
    Aggregates nodes = Aggregates.of(graph, region, count(), accounts);
    int[] number =
        graph.team().rank() == 0
            ? Merging.toAbout(nodes, closed, target, spared).number()
            : new int[0];
    renumber(Collectives.broadcast(graph.team(), number));
  }

  private void renumber(int[] numberOfRegion) {
    Parallel.forRange(
        label.length,
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            label[v] = label[v] < 0 ? label[v] : numberOfRegion[label[v]];
          }
        });
    long[] joined = new long[Arrays.stream(numberOfRegion).max().orElse(-1) + 1];
    for (int region = 0; region < size.length; region++) {
      if (size[region] > 0) {
        joined[numberOfRegion[region]] += size[region];
      }
    }
    size = joined;
  }

  /** Votes again. Once regions have been joined, a vertex's neighbours agree far more often. */
  void regrow() {
    voteAgain(GROW);
  }

  /** The same, until nearly all have settled, and with communities free to become one region. */
  void purify() {
    voteAgain(PURIFY);
  }

  private void voteAgain(Series series) {
    voteWithoutProcessors(series);
    dropEmpty();
  }

  private void voteWithoutProcessors(Series series) {
    if (processorCount > 0) {
      mark(processors, OUT);
    }
    vote(series);
    if (processorCount > 0) {
      startRegions(processors);
    }
  }

  private double freeEntries() {
    int[] start = graph.start();
    Parallel.RangeSum entries =
        (from, to) -> {
          long sum = 0;
          for (int v = from; v < to; v++) {
            sum += label[v] == FREE ? start[v + 1] - start[v] : 0;
          }
          return sum;
        };
    return Parallel.sum(graph.owned(), GRAIN, entries);
  }

  private int[] freeWithMoreNeighbours(double than) {
    int[] start = graph.start();
    return Indices.where(graph.owned(), v -> start[v + 1] - start[v] > than && label[v] == FREE);
  }

  private void mark(int[] owned, int state) {
    long[] leaving = new long[count()];
    for (int v : owned) {
      if (label[v] >= 0) {
        leaving[label[v]]++;
      }
      label[v] = state;
    }
    long[] left = Collectives.sum(graph.team(), leaving);
    Arrays.setAll(size, region -> size[region] - left[region]);
    graph.refreshChanged(label, Arrays.stream(owned)::forEach);
  }

  /** Starts regions at a share of the free vertices. False if there are no free vertices. */
  private boolean plant(double share) {
    int[] free = Indices.where(graph.owned(), v -> label[v] == FREE);
    if (Collectives.sum(graph.team(), free.length) == 0) {
      return false;
    }
    long salt = Hashing.mix(~seed, turn);
    int[] drawn =
        Indices.where(
            free.length, i -> Hashing.unit(Hashing.mix(salt, graph.first() + free[i])) < share);
    startRegions(Vertices.map(drawn.length, i -> free[drawn[i]]));
    return true;
  }

  private void startRegions(int[] owned) {
    Partition numbers = Partition.ofCounts(graph.team(), owned.length);
    int before = count();
    for (int i = 0; i < owned.length; i++) {
      label[owned[i]] = before + numbers.first(graph.team().rank()) + i;
    }
    size = Arrays.copyOf(size, before + numbers.total());
    Arrays.fill(size, before, size.length, 1);
    graph.refreshChanged(label, Arrays.stream(owned)::forEach);
  }

  private void dropEmpty() {
    int[] number = new int[count()];
    for (int region = 0, kept = 0; region < number.length; region++) {
      number[region] = region < closed || size[region] > 0 ? kept++ : -1;
    }
    renumber(number);
  }

  private void vote(Series series) {
    double fewest = series.fewestRegionsACluster * k;
    boolean everyone = fewest <= count();
    Ballot ballot = new Ballot(graph, label, closed, count());
    turn += Math.floorMod(-turn, TURNS_A_SWEEP);
    for (int end = turn + TURNS_A_SWEEP * series.mostSweeps; turn < end; ) {
      weighBySize(ballot, series.leadInMeanSizes);
      long[] change = ballot.poll(seed, turn++, everyone);
      long moved = change[count()];
      if (everyone && leavesTooFew(change, fewest)) {
        everyone = false;
      } else {
        ballot.apply();
        Arrays.setAll(size, region -> size[region] + change[region]);
        if (TURNS_A_SWEEP * moved <= series.calmShare * vertices) {
          return;
        }
      }
    }
  }

  /**
   * One factor keeps a region within a cluster's size. The other keeps it in step with the rest:
   * the first to grow would otherwise outvote the scattered labels of other communities.
   */
  private void weighBySize(Ballot ballot, double leadInMeanSizes) {
    double alive = Arrays.stream(size).filter(members -> members > 0).count();
    for (int region = closed; region < size.length; region++) {
      double share = (double) size[region] / vertices;
      ballot.weigh(region, 1 / (Math.sqrt(1 + share * k) * (1 + share * alive / leadInMeanSizes)));
    }
  }

  /** With fewer communities than k, unchecked voting would leave too few regions to choose from. */
  private boolean leavesTooFew(long[] change, double fewest) {
    double sizable = SIZABLE_SHARE_OF_CLUSTER * vertices / k;
    int left = closed;
    int sizableBefore = closed;
    int sizableAfter = closed;
    for (int region = closed; region < size.length; region++) {
      long after = size[region] + change[region];
      left += after > 0 ? 1 : 0;
      sizableBefore += size[region] > sizable ? 1 : 0;
      sizableAfter += after > sizable ? 1 : 0;
    }
    double enough = SIZABLE_REGIONS_A_CLUSTER * k;
    return left < fewest || (sizableBefore >= enough && sizableAfter < enough);
  }
}
