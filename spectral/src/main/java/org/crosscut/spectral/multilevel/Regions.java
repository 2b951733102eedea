package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.multilevel.Ballot.TURNS_A_SWEEP;
import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.Arrays;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sketch.Cells;

/**
 * A cover of the graph by regions, grown from random seeds by plurality vote.
 *
 * <p>Every vertex keeps taking the label with the most votes among its neighbours (label
 * propagation; Raghavan, Albert and Kumara, 2007). Labels that leak out of a community arrive
 * scattered and are outvoted, so regions become purer as they grow. This shrinks the graph a
 * hundredfold in one level, and sends nothing but labels and the regions' sizes.
 *
 * <p>The weights are {@link Votes}. So that no label floods several communities, votes for a large
 * region count less, and a <em>processor</em>, which has more neighbours than a cluster has
 * members, is never heard and gets a region to itself.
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
  private static final int GRAIN = 1 << 16;

  /**
   * A series of turns.
   *
   * @param calmShare it ends early once a sweep would move less than this share of the vertices
   * @param fewestRegionsACluster only free vertices vote once a turn would leave fewer regions
   */
  private record Series(int mostSweeps, double calmShare, double fewestRegionsACluster) {}

  private static final Series START = new Series(2, 0, TUNING.nodesACluster());
  private static final Series FILL = new Series(2, 0, Double.POSITIVE_INFINITY);
  private static final Series PURIFY =
      new Series(TUNING.purifyingSweeps(), TUNING.calmPurifying(), TUNING.nodesACluster() / 2.0);

  private final Graph graph;
  private final int closed;
  private final int k;
  private final long vertices;
  private final long seed;
  private final int[] processors;
  private final int processorCount;
  private final int[] label;

  /** By open region, its vertices on all ranks. */
  private long[] size;

  /**
   * Whether they began as cells. Votes are then so close that size must weigh more to stop floods.
   */
  private boolean sparse;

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
    this.processors =
        freeWithMoreNeighbours(
            Math.max(
                TUNING.processorInMeanDegrees() * meanDegree,
                (double) PROCESSOR_IN_CLUSTER_SIZES * vertices / k));
    this.processorCount = (int) Collectives.sum(graph.team(), processors.length);
  }

  /** The labels in use are those below this. */
  int count() {
    return size.length;
  }

  int closed() {
    return closed;
  }

  /** Puts every free vertex in a region, grown from a random seed. */
  void grow() {
    double wanted = (double) TUNING.seedsACluster() * k / vertices;
    double least =
        Math.clamp(
            (double) TUNING.fewestSeeds() / vertices,
            1.0 / TUNING.mostVerticesASeed(),
            MOST_SEED_SHARE);
    grow(wanted > MOST_SEED_SHARE ? 1 : Math.max(wanted, least));
  }

  /** The same, with about this share of them as seeds. */
  void grow(double seedShare) {
    if (seedShare < 1) {
      mark(processors, OUT);
      plant(seedShare);
      vote(START);
      voteWithoutProcessors(growth());
      vote(FILL);
    }
    // Labels spread slowly along chains and across geography, so what is left is seeded again.
    for (double share = seedShare; plant(share); share *= RESEEDING_FACTOR) {
      vote(FILL);
    }
    dropEmpty();
  }

  /** The same, from the cells that a function makes of the slots that are offered to it. */
  void growFrom(Function<IntPredicate, Cells> cellsOf) {
    sparse = true;
    mark(processors, OUT);
    Cells cells = cellsOf.apply(slot -> label[slot] == FREE);
    long[] own = new long[closed + cells.count()];
    for (int v = 0; v < graph.owned(); v++) {
      if (label[v] == FREE) {
        label[v] = closed + cells.cell()[v];
        own[label[v]]++;
      }
    }
    size = Collectives.sum(graph.team(), own);
    graph.refresh(label);
    voteAgain(growth());
  }

  /**
   * Joins the regions until a few for each cluster are left; see {@link Merging}.
   *
   * @param region by slot: the labels, and perhaps regions for vertices that take no part in voting
   * @param accounts by owned vertex
   */
  void merge(int[] region, int[] accounts) {
    Aggregates nodes = Aggregates.of(graph, region, count(), v -> accounts[v]);
    int[] number =
        graph.team().rank() == 0
            ? Merging.toAbout(
                    nodes, closed, TUNING.nodesACluster() * k + TUNING.spareNodes(), k + k / 4)
                .number()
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

  /** Votes until nearly all have settled. After merging, neighbours agree far more often. */
  void purify() {
    voteAgain(PURIFY);
  }

  /** Parts each open region into its owned vertices that pass a test and those that do not. */
  void separate(IntPredicate test) {
    int[] apart = Indices.where(graph.owned(), v -> label[v] >= closed && test.test(v));
    int before = count();
    long[] change = new long[2 * before];
    for (int v : apart) {
      change[label[v]]--;
      label[v] += before;
      change[label[v]]++;
    }
    long[] all = Collectives.sum(graph.team(), change);
    if (Arrays.stream(all).allMatch(moved -> moved == 0)) {
      return;
    }
    size = Arrays.copyOf(size, all.length);
    Arrays.setAll(size, region -> size[region] + all[region]);
    graph.refreshChanged(label, Arrays.stream(apart)::forEach);
    dropEmpty();
  }

  /**
   * The smaller a community, the sooner after they have met its regions are pure enough to merge.
   */
  private Series growth() {
    double calm = Math.clamp(TUNING.calmMovesACluster() * k / vertices, TUNING.calmGrowing(), 0.5);
    return new Series(TUNING.growingSweeps(), calm, TUNING.nodesACluster());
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
      for (int region = closed; region < size.length; region++) {
        double crowding = 1 + (double) size[region] * k / vertices;
        ballot.weigh(region, 1 / (sparse ? crowding : Math.sqrt(crowding)));
      }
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

  /** With fewer communities than k, unchecked voting would leave too few regions to choose from. */
  private boolean leavesTooFew(long[] change, double fewest) {
    return closed + IntStream.range(closed, count()).filter(r -> size[r] + change[r] > 0).count()
        < fewest;
  }
}
