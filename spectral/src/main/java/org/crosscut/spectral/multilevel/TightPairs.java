package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;

/**
 * Gives the labels that no community needs to the pairs of lowest conductance.
 *
 * <p>That is where the exact eigenvectors would put them. A pair takes next to nothing from its
 * community, and its edge is heavy for both ends, so a sparsifier keeps it. The hub and the
 * centralized run therefore choose nearly the same pairs.
 */
final class TightPairs {
  /** A vertex with more of its cluster's volume than this stays in it. */
  private static final double MOST_SHARE_OF_CLUSTER = 0.1;

  private static final int NONE = -1;

  private final Graph graph;
  private final float[] degree;

  /** Pairs with a lower conductance are taken as if it were higher, the more so the lower it is. */
  private final double floor;

  /** By slot. */
  private final boolean[] mayLeave;

  /** By owned vertex, its entry for the neighbour with which it makes the tightest pair. */
  private final int[] entry;

  /** By slot, that neighbour's global id. */
  private final int[] partner;

  /** The owned vertices that their partners chose too. */
  private final int[] paired;

  private TightPairs(Graph graph, float[] degree, boolean[] mayLeave, double floor) {
    this.floor = floor;
    this.graph = graph;
    this.degree = degree;
    this.mayLeave = mayLeave;
    this.entry = Vertices.map(graph.owned(), this::tightestEntry);
    this.partner =
        Vertices.map(
            graph.slots(),
            v ->
                v < entry.length && entry[v] != NONE
                    ? graph.globalId(graph.target()[entry[v]])
                    : NONE);
    graph.refresh(partner);
    this.paired = Indices.where(graph.owned(), this::isPaired);
  }

  /**
   * The pairs that can be spared from the core. Collective.
   *
   * @param accounts by owned vertex
   * @param degree by slot
   * @param label by slot, below k; vertices with a negative one are not taken
   */
  static TightPairs inCore(
      Graph graph, int[] accounts, float[] degree, Core core, int[] label, int k, double floor) {
    boolean[] may = mayLeave(graph, accounts, degree, label, k);
    for (int slot = 0; slot < may.length; slot++) {
      may[slot] &= core.label()[slot] == Regions.FREE;
    }
    return new TightPairs(graph, degree, may, floor);
  }

  /**
   * Moves a pair to each of the unused labels, or a single vertex once pairs run out, and empties
   * no cluster. Collective.
   */
  void labelInPlace(int[] label, int k, int[] unused) {
    int[] chosen = tightest(unused.length);
    for (int v : paired) {
      int place = placeAmong(chosen, v);
      label[v] = place < 0 ? label[v] : unused[place];
    }
    long[] last = lastOfEach(graph, label, k);
    IntStream movable =
        IntStream.range(0, chosen.length < unused.length ? graph.owned() : 0)
            .filter(v -> label[v] >= 0 && graph.globalId(v) != last[label[v]]);
    int[] singles = lowest(movable, v -> degree[v], unused.length - chosen.length);
    for (int place = 0; place < singles.length; place++) {
      int v = singles[place] - graph.first();
      if (v >= 0 && v < graph.owned()) {
        label[v] = unused[chosen.length + place];
      }
    }
    graph.refresh(label);
  }

  /** The conductance of the last of so many pairs, or 1 if there are fewer. Collective. */
  double worstConductance(int count) {
    int[] chosen = tightest(count);
    double worst = endsOf(chosen).mapToDouble(v -> conductance(v, entry[v])).max().orElse(0);
    return chosen.length < count ? 1 : Collectives.max(graph.team(), worst);
  }

  private IntStream endsOf(int[] chosen) {
    return Arrays.stream(paired).filter(v -> placeAmong(chosen, v) >= 0);
  }

  /** By label, the highest global id that has it. */
  private static long[] lastOfEach(Graph graph, int[] label, int k) {
    long[] last = new long[k];
    for (int v = 0; v < graph.owned(); v++) {
      if (label[v] >= 0) {
        last[label[v]] = graph.globalId(v);
      }
    }
    return Collectives.reduce(graph.team(), last, Math::max);
  }

  /** This rank's ends, as global ids, of the tightest pairs among the allowed slots. Collective. */
  static int[] ends(Graph graph, float[] degree, IntPredicate allowed, int count) {
    boolean[] may = new boolean[graph.slots()];
    IntStream.range(0, may.length).forEach(slot -> may[slot] = allowed.test(slot));
    TightPairs pairs = new TightPairs(graph, degree, may, 0);
    return pairs.endsOf(pairs.tightest(count)).map(graph::globalId).toArray();
  }

  private int placeAmong(int[] chosen, int v) {
    return Arrays.binarySearch(chosen, Math.min(partner[v], graph.globalId(v)));
  }

  /** A cluster always keeps its last vertex. Two groups would take too much from their cluster. */
  private static boolean[] mayLeave(
      Graph graph, int[] accounts, float[] degree, int[] label, int k) {
    int[] size = Arrays.copyOf(accounts, graph.slots());
    graph.refreshChanged(
        size, mark -> IntStream.range(0, graph.owned()).filter(v -> accounts[v] > 1).forEach(mark));
    double[] ownVolume = new double[k];
    for (int v = 0; v < graph.owned(); v++) {
      if (label[v] >= 0) {
        ownVolume[label[v]] += degree[v];
      }
    }
    double[] volume = Collectives.sum(graph.team(), ownVolume);
    long[] last = lastOfEach(graph, label, k);
    boolean[] may = new boolean[label.length];
    for (int v = 0; v < label.length; v++) {
      int own = label[v];
      may[v] =
          own >= 0
              && size[v] <= 1
              && degree[v] < MOST_SHARE_OF_CLUSTER * volume[own]
              && graph.globalId(v) != last[own];
    }
    return may;
  }

  private float conductance(int v, int edge) {
    return Math.max(0, 1 - 2 * graph.weight()[edge] / (degree[v] + degree[graph.target()[edge]]));
  }

  private int tightestEntry(int v) {
    int best = NONE;
    for (int e = graph.start()[v]; mayLeave[v] && e < graph.start()[v + 1]; e++) {
      if (mayLeave[graph.target()[e]]
          && (best == NONE || conductance(v, e) < conductance(v, best))) {
        best = e;
      }
    }
    return best;
  }

  /** Pairs in which each chose the other share no vertex. */
  private boolean isPaired(int v) {
    return entry[v] != NONE && partner[graph.target()[entry[v]]] == graph.globalId(v);
  }

  /** The lower global ids of the tightest pairs on all ranks, ascending. */
  private int[] tightest(int count) {
    return lowest(
        Arrays.stream(paired).filter(v -> graph.globalId(v) < partner[v]),
        v -> {
          double own = conductance(v, entry[v]);
          return Math.max(own, 3 * floor - 2 * own);
        },
        count);
  }

  /** The global ids, ascending, of so many owned vertices on all ranks with the lowest scores. */
  private int[] lowest(IntStream owned, IntToDoubleFunction score, int count) {
    long[] keys =
        owned
            .mapToLong(v ->
                (long) Float.floatToRawIntBits((float) score.applyAsDouble(v)) << 32
                    | graph.globalId(v))
            .sorted()
            .limit(count)
            .toArray();
    return Arrays.stream(Collectives.allGather(graph.team(), keys))
        .sorted()
        .limit(count)
        .mapToInt(key -> (int) key)
        .sorted()
        .toArray();
  }
}
