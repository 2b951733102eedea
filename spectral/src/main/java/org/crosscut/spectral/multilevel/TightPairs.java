package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.tuning.Tuning.TUNING;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongComparators;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongPriorityQueue;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.spectral.pass.Vertices;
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
  private static final int GRAIN = 1 << 15;

  private final Graph graph;
  private final float[] degree;

  /** Pairs with a lower conductance are taken as if it were higher, the more so the lower it is. */
  private final double floor;

  /** By owned vertex, the global id of the neighbour that it chooses, and their conductance. */
  private final int[] partner;

  private final float[] conductance;

  /** The lower global ids of the tightest pairs on all ranks, ascending. */
  private final int[] chosen;

  /** The owned vertices of those pairs. */
  private final int[] ends;

  /** {@code mayLeave} is by slot, and is called from several threads. Collective. */
  private TightPairs(Graph graph, float[] degree, IntPredicate mayLeave, double floor, int count) {
    this.graph = graph;
    this.degree = degree;
    this.floor = floor;
    this.partner = new int[graph.owned()];
    this.conductance = new float[graph.owned()];
    float[] ifFree = new float[graph.slots()];
    Parallel.forRange(
        ifFree.length,
        GRAIN,
        (from, to) -> {
          for (int slot = from; slot < to; slot++) {
            ifFree[slot] = mayLeave.test(slot) ? degree[slot] : Float.NaN;
          }
        });
    Parallel.forRange(graph.owned(), GRAIN, (from, to) -> choose(from, to, ifFree));
    this.chosen = lowest(keysOfPairs(count), count);
    this.ends = findEnds();
  }

  /**
   * So many of the pairs that can be spared from the core, or all if there are fewer. Collective.
   *
   * @param degree by slot
   * @param label by slot, below k; vertices with a negative one are not taken
   * @param totals of those labels
   */
  static TightPairs inCore(
      Graph graph, float[] degree, Core core, int[] label, ClusterTotals totals, int count) {
    // A cluster keeps its last vertex.
    int[] open = Vertices.map(label.length, v -> core.label()[v] == Regions.FREE ? label[v] : NONE);
    IntArrayList staying = IntArrayList.wrap(lastOfEach(graph, label, totals.k()));
    staying.forEach(v -> open[v] = NONE);
    graph.refreshChanged(open, staying::forEach);
    IntPredicate mayLeave =
        v -> open[v] >= 0 && degree[v] < MOST_SHARE_OF_CLUSTER * totals.volume(open[v]);
    // Two runs may differ by a few spare labels. That matters little unless their pairs are far
    // tighter than the communities, as the ends of one vast payment are.
    double[] conductances =
        IntStream.range(0, totals.k())
            .filter(c -> totals.volume(c) > 0)
            .mapToDouble(c -> totals.cut(c) / totals.volume(c))
            .sorted()
            .toArray();
    double floor = TUNING.pairFloor() * conductances[conductances.length / 2];
    return new TightPairs(graph, degree, mayLeave, floor, count);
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
      int[] singles = lowest(keys(movable, v -> degree[v]), unused.length - chosen.length);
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
    double worst = IntStream.of(ends).mapToDouble(v -> conductance[v]).max().orElse(0);
    return chosen.length < count ? 1 : Collectives.max(graph.team(), worst);
  }

  /** A vertex that must stay has NaN for its degree, and neither chooses nor is chosen. */
  private void choose(int from, int to, float[] ifFree) {
    int[] start = graph.start();
    int[] target = graph.target();
    float[] weight = graph.weight();
    for (int v = from; v < to; v++) {
      // A conductance's bits above its entry. Those of NaN are the highest, and a least has no
      // branch.
      long best = Long.MAX_VALUE;
      for (int e = start[v], end = start[v + 1]; e < end; e++) {
        float ofPair = Math.max(0, 1 - 2 * weight[e] / (ifFree[v] + ifFree[target[e]]));
        best =
            Math.min(best, (long) (Float.floatToRawIntBits(ofPair) & Integer.MAX_VALUE) << 32 | e);
      }
      conductance[v] = Float.intBitsToFloat((int) (best >>> 32));
      partner[v] = Float.isNaN(conductance[v]) ? NONE : graph.globalId(target[(int) best]);
    }
  }

  /** At their lower ends, at least this rank's part of the tightest pairs. Collective. */
  private long[] keysOfPairs(int count) {
    int first = graph.first();
    int[] within =
        Indices.where(
            graph.owned(),
            v ->
                partner[v] > first + v
                    && isOwned(partner[v])
                    && partner[partner[v] - first] == first + v);
    long[] own = least(keys(within, this::score), count);
    long bound = own.length < count ? Long.MAX_VALUE : LongStream.of(own).max().orElse(0);
    int[] asking =
        Indices.where(
            graph.owned(), v -> partner[v] >= first + graph.owned() && key(v, score(v)) < bound);
    int[] answer =
        Tables.lookUp(graph.team(), graph.partition(), partner, Tables.select(partner, asking));
    int[] across =
        Tables.select(asking, Indices.where(asking.length, i -> answer[i] == first + asking[i]));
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
    int[] own = IntStream.of(lower).map(id -> partner[id - graph.first()]).toArray();
    int[] higher = Collectives.broadcast(graph.team(), Collectives.gather(graph.team(), own));
    return IntStream.concat(IntStream.of(lower), IntStream.of(higher).filter(this::isOwned))
        .map(id -> id - graph.first())
        .sorted()
        .toArray();
  }

  private int placeOf(int v) {
    return Arrays.binarySearch(chosen, Math.min(partner[v], graph.first() + v));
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
