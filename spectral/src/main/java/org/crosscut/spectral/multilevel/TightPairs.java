package org.crosscut.spectral.multilevel;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongComparators;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongPriorityQueue;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.crosscut.base.Indices;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Neighbours;
import org.crosscut.spectral.pass.Survey;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.refine.Pins;

/**
 * Gives the labels that no community needs to the pairs of lowest conductance.
 *
 * <p>That is where the exact eigenvectors would put them. A pair takes next to nothing from its
 * community, and its edge is heavy for both ends, so a sparsifier keeps it. The hub and the
 * centralized run therefore choose nearly the same pairs.
 *
 * <p>Each vertex chooses its tightest neighbour, and two that choose each other are a pair. A rank
 * asks others only about choices that would beat the pairs that it has found among its own
 * vertices.
 */
final class TightPairs {
  /** A vertex with more of its cluster's volume than this stays in it. */
  private static final double MOST_SHARE_OF_CLUSTER = 0.1;

  private static final int NONE = -1;

  /** Each search is for pairs whose conductance is within so much of the floor. */
  private static final double[] REACHES = {0.1, 0.2, 0.35};

  private final Graph graph;
  private final Survey survey;

  /** Marks the owned vertices that choose. */
  private final long[] choosing;

  /** Pairs with a lower conductance are taken as if it were higher, the more so the lower it is. */
  private final double floor;

  /** By owned vertex, the slot of the neighbour that it chooses, and their conductance. */
  private final int[] partner;

  private final float[] conductance;

  /** The lower global ids of the tightest pairs on all ranks, ascending. */
  private final int[] chosen;

  /** The owned vertices of those pairs. */
  private final int[] ends;

  /**
   * Finds at least the pairs whose conductance is up to {@code sought}. Collective.
   *
   * @param mayLeave by slot, 1 or 0
   */
  private TightPairs(
      Graph graph, Survey survey, byte[] mayLeave, double floor, double sought, int count) {
    this.graph = graph;
    this.survey = survey;
    this.floor = floor;
    this.partner = new int[graph.owned()];
    this.conductance = new float[graph.owned()];
    Arrays.fill(partner, NONE);
    // Each end of such a pair has this share of its money on their edge.
    double share = (1 - sought) / (1 + sought);
    this.choosing = Marks.filter(survey.mayHaveShare(share), v -> mayLeave[v] > 0);
    Neighbours.forEach(graph, choosing, rows -> choose(rows, mayLeave));
    this.chosen = lowest(keysOfPairs(count), count);
    this.ends = findEnds();
  }

  /**
   * So many of the pairs that can be spared from the core, or all if there are fewer. Collective.
   *
   * @param label by slot, below k; vertices with a negative one are not taken
   * @param totals of those labels
   */
  static TightPairs inCore(
      Graph graph,
      Survey survey,
      Core core,
      int[] label,
      ClusterTotals totals,
      double floorShare,
      int count) {
    byte[] mayLeave = new byte[graph.slots()];
    Marks.forEach(
        core.free(),
        v ->
            mayLeave[v] =
                (byte)
                    (survey.degree(v) < MOST_SHARE_OF_CLUSTER * totals.volume(label[v]) ? 1 : 0));
    // A cluster keeps its last vertex.
    Arrays.stream(lastOfEach(graph, label, totals.k())).forEach(v -> mayLeave[v] = 0);
    graph.refresh(mayLeave);
    // Two runs may differ by a few spare labels. That matters little unless their pairs are far
    // tighter than the communities, as the ends of one vast payment are.
    double[] conductances =
        IntStream.range(0, totals.k())
            .filter(c -> totals.volume(c) > 0)
            .mapToDouble(c -> totals.cut(c) / totals.volume(c))
            .sorted()
            .toArray();
    double floor = floorShare * conductances[conductances.length / 2];
    // A large graph has enough pairs near the floor, and few of its rows need be read to find them.
    for (double reach : REACHES) {
      TightPairs pairs = new TightPairs(graph, survey, mayLeave, floor, floor + reach, count);
      if (pairs.worst(count, pairs::score) <= floor + reach) {
        return pairs;
      }
    }
    return new TightPairs(graph, survey, mayLeave, floor, 1, count);
  }

  /**
   * Moves a pair to each of the unused labels, or a single vertex once pairs run out, and empties
   * no cluster. There are no more pairs than labels. Collective.
   */
  void labelInPlace(int[] label, int k, int[] unused) {
    IntArrayList moved = IntArrayList.wrap(ends.clone());
    moved.forEach(v -> label[v] = unused[placeOf(v)]);
    if (chosen.length < unused.length) {
      IntSet last = new IntOpenHashSet(lastOfEach(graph, label, k));
      int[] movable = Indices.where(graph.owned(), v -> label[v] >= 0 && !last.contains(v));
      int[] singles = lowest(keys(movable, survey::degree), unused.length - chosen.length);
      for (int place = 0; place < singles.length; place++) {
        int v = singles[place] - graph.first();
        if (isOwned(singles[place])) {
          label[v] = unused[chosen.length + place];
          moved.add(v);
        }
      }
    }
    graph.refreshChanged(label, moved::forEach);
  }

  /** The conductance of the loosest pair, or 1 if there are fewer than so many. Collective. */
  double worstConductance(int count) {
    return worst(count, v -> conductance[v]);
  }

  private double worst(int count, IntToDoubleFunction measure) {
    double worst = IntStream.of(ends).mapToDouble(measure).max().orElse(0);
    return chosen.length < count ? 1 : Collectives.max(graph.team(), worst);
  }

  private void choose(Neighbours rows, byte[] mayLeave) {
    int[] target = rows.target();
    float[] weight = rows.weight();
    for (int i = 0; i < rows.count(); i++) {
      int v = rows.vertices()[i];
      float own = survey.degree(v);
      float most = 0;
      for (int e = rows.start()[i], end = rows.start()[i + 1]; e < end; e++) {
        // The first test needs nothing of the neighbour, and spares most cache misses.
        if (2 * weight[e] > most * own && mayLeave[target[e]] > 0) {
          float kept = 2 * weight[e] / (own + survey.degree(target[e]));
          partner[v] = kept > most ? target[e] : partner[v];
          most = Math.max(most, kept);
        }
      }
      conductance[v] = Math.max(0, 1 - most);
    }
  }

  /** At their lower ends, at least this rank's part of the tightest pairs. Collective. */
  private long[] keysOfPairs(int count) {
    int owned = graph.owned();
    int[] within =
        Marks.list(
            Marks.filter(
                choosing, v -> partner[v] > v && partner[v] < owned && partner[partner[v]] == v));
    long[] own = least(keys(within, this::score), count);
    long bound = own.length < count ? Long.MAX_VALUE : LongStream.of(own).max().orElse(0);
    int[] asking =
        Marks.list(
            Marks.filter(
                choosing,
                v ->
                    partner[v] >= owned
                        && graph.precedes(v, partner[v])
                        && key(v, score(v)) < bound));
    int[] partnerId = new int[owned];
    Arrays.fill(partnerId, NONE);
    Marks.forEach(
        choosing, v -> partnerId[v] = partner[v] < owned ? NONE : graph.globalId(partner[v]));
    int[] answer =
        Tables.lookUp(graph.team(), graph.partition(), partnerId, Tables.select(partnerId, asking));
    int[] across =
        Tables.select(
            asking, Indices.where(asking.length, i -> answer[i] == graph.first() + asking[i]));
    return LongStream.concat(LongStream.of(own), LongStream.of(keys(across, this::score)))
        .toArray();
  }

  private double score(int v) {
    return Math.max(conductance[v], 3 * floor - 2.0 * conductance[v]);
  }

  private boolean isOwned(int id) {
    return id >= graph.first() && id < graph.first() + graph.owned();
  }

  /** Others may have chosen a pair's lower end too, so its rank names the higher. Collective. */
  private int[] findEnds() {
    int[] lower = IntStream.of(chosen).filter(this::isOwned).toArray();
    int[] own =
        IntStream.of(lower).map(id -> graph.globalId(partner[id - graph.first()])).toArray();
    int[] higher = Collectives.broadcast(graph.team(), Collectives.gather(graph.team(), own));
    return IntStream.concat(IntStream.of(lower), IntStream.of(higher).filter(this::isOwned))
        .map(id -> id - graph.first())
        .sorted()
        .toArray();
  }

  private int placeOf(int v) {
    return Arrays.binarySearch(chosen, Math.min(graph.globalId(partner[v]), graph.first() + v));
  }

  /** The owned vertices that have the highest global id of their label. Collective. */
  private static int[] lastOfEach(Graph graph, int[] label, int k) {
    return Pins.of(graph, label, k, _ -> true);
  }

  private long key(int v, double score) {
    return (long) Float.floatToRawIntBits((float) score) << 32 | (graph.first() + v);
  }

  private long[] keys(int[] owned, IntToDoubleFunction score) {
    long[] keys = new long[owned.length];
    Arrays.parallelSetAll(keys, i -> key(owned[i], score.applyAsDouble(owned[i])));
    return keys;
  }

  private static long[] least(long[] keys, int count) {
    LongPriorityQueue least = new LongHeapPriorityQueue(LongComparators.OPPOSITE_COMPARATOR);
    for (long key : keys) {
      if (least.size() < count || (count > 0 && key < least.firstLong())) least.enqueue(key);
      if (least.size() > count) least.dequeueLong();
    }
    return LongStream.generate(least::dequeueLong).limit(least.size()).toArray();
  }

  /** The global ids, ascending, in so many of all ranks' lowest keys. Collective. */
  private int[] lowest(long[] keys, int count) {
    long[] all = least(Collectives.gather(graph.team(), least(keys, count)), count);
    return Collectives.broadcast(
        graph.team(), LongStream.of(all).mapToInt(key -> (int) key).sorted().toArray());
  }
}
