package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.multilevel.Ballot.TURNS_A_SWEEP;
import static org.crosscut.spectral.multilevel.Regions.FREE;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Vertices;
import org.crosscut.spectral.tuning.Tuning;

/**
 * The labels of {@link Regions}, with the regions' sizes, and the steps that change both together.
 * The steps are collective, and leave the halo right.
 */
final class Cover {

  /**
   * A series of turns.
   *
   * @param calmMoves it ends early once a sweep would move no more vertices
   * @param fewestRegions only free vertices vote once a turn would leave fewer
   */
  record Series(int mostSweeps, double calmMoves, double fewestRegions) {}

  private final Graph graph;
  private final int[] label;
  private final int closed;
  private final double usualSize;
  private final Tuning tuning;
  private final long seed;

  /** By open region, its vertices on all ranks. */
  private long[] size;

  /** The owned vertices that may still vote. All free ones do. */
  private long[] open;

  private boolean sparse;
  private int turn;

  /**
   * @param label by slot, halo included; this object goes on to change it
   * @param closed the labels below this are given, and neither spread nor change
   * @param usualSize in vertices; votes for a larger region count much less
   */
  Cover(Graph graph, int[] label, int closed, double usualSize, Tuning tuning, long seed) {
    this.tuning = tuning;
    this.graph = graph;
    this.label = label;
    this.closed = closed;
    this.usualSize = usualSize;
    this.seed = seed;
    this.size = new long[closed];
    this.open = Marks.all(graph.owned());
  }

  /** From now on, all other owned vertices keep their regions. Merging cannot unsettle them. */
  void askOnly(long[] marks) {
    open = marks;
  }

  /** The labels in use are those below this. */
  int count() {
    return size.length;
  }

  /** The vertices in open regions. */
  long covered() {
    return Arrays.stream(size).sum();
  }

  /** For votes so close that size must weigh more to stop floods. */
  void expectFloods() {
    sparse = true;
  }

  /** Takes note that the caller has given owned vertices any labels below {@code count}. */
  void adopt(int count) {
    size = Arrays.stream(Vertices.sizes(graph, label, count)).mapToLong(Math::round).toArray();
    Arrays.fill(size, 0, closed, 0);
    graph.refresh(label);
  }

  /** Joins regions. Every rank gives the same numbers. */
  void renumber(int[] numberOfRegion) {
    Vertices.relabel(label, numberOfRegion, label);
    long[] joined = new long[Arrays.stream(numberOfRegion).max().orElse(-1) + 1];
    for (int region = 0; region < size.length; region++) {
      if (size[region] > 0) {
        joined[numberOfRegion[region]] += size[region];
      }
    }
    size = joined;
  }

  void dropEmpty() {
    int[] number = new int[count()];
    int kept = 0;
    for (int region = 0; region < number.length; region++) {
      number[region] = region < closed || size[region] > 0 ? kept++ : -1;
    }
    if (kept < number.length) {
      renumber(number);
    }
  }

  /** Parts each open region into its marked owned vertices and the others. */
  void separate(long[] marks) {
    int[] apart = Marks.list(Marks.filter(marks, v -> label[v] >= closed));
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

  /** Makes these owned vertices take no part. */
  void remove(int[] owned) {
    long[] leaving = new long[count()];
    for (int v : owned) {
      if (label[v] >= 0) {
        leaving[label[v]]++;
      }
      label[v] = Regions.OUT;
    }
    long[] left = Collectives.sum(graph.team(), leaving);
    Arrays.setAll(size, region -> size[region] - left[region]);
    graph.refreshChanged(label, Arrays.stream(owned)::forEach);
  }

  /** Starts regions at a share of the free vertices. False if there are no free vertices. */
  boolean plant(double share) {
    long[] free = Marks.between(label, open, FREE, FREE);
    if (Collectives.sum(graph.team(), Marks.count(free)) == 0) {
      return false;
    }
    long salt = Hashing.mix(~seed, turn);
    startRegions(
        Marks.list(
            Marks.filter(free, v -> Hashing.unit(Hashing.mix(salt, graph.first() + v)) < share)));
    return true;
  }

  /** Gives each of these owned vertices, which have none, a region of its own. */
  void startRegions(int[] owned) {
    Partition numbers = Partition.ofCounts(graph.team(), owned.length);
    int before = count();
    for (int i = 0; i < owned.length; i++) {
      label[owned[i]] = before + numbers.first(graph.team().rank()) + i;
    }
    size = Arrays.copyOf(size, before + numbers.total());
    Arrays.fill(size, before, size.length, 1);
    graph.refreshChanged(label, Arrays.stream(owned)::forEach);
  }

  /** A ballot among the regions from {@code first} on. */
  Ballot ballot(int first) {
    return ballot(graph, first);
  }

  /** The same with other weights on the edges. */
  Ballot ballot(Graph weights, int first) {
    return new Ballot(weights, label, first, count(), open, tuning.firmShare());
  }

  void vote(Ballot ballot, Series series) {
    boolean everyone = series.fewestRegions <= count();
    turn += Math.floorMod(-turn, TURNS_A_SWEEP);
    for (int end = turn + TURNS_A_SWEEP * series.mostSweeps; turn < end; ) {
      ballot.weigh(this::appeal);
      long[] change = ballot.poll(seed, turn++, everyone);
      if (everyone && leavesTooFew(change, series.fewestRegions)) {
        everyone = false;
      } else {
        ballot.apply();
        if (TURNS_A_SWEEP * resize(change) <= series.calmMoves) {
          return;
        }
      }
    }
  }

  /** So that no label floods several communities, votes for a large region count less. */
  private double appeal(int region) {
    double crowding = 1 + size[region] / usualSize;
    return 1 / (sparse ? crowding : Math.sqrt(crowding));
  }

  /** Returns the number of moves. */
  private long resize(long[] change) {
    Arrays.setAll(size, region -> size[region] + change[region]);
    return change[count()];
  }

  /** With fewer communities than k, unchecked voting would leave too few regions to choose from. */
  private boolean leavesTooFew(long[] change, double fewest) {
    return closed + IntStream.range(closed, count()).filter(r -> size[r] + change[r] > 0).count()
        < fewest;
  }
}
