package org.crosscut.spectral.components;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;

/**
 * Joins the components that the ranks have found among their own vertices.
 *
 * <p>Nearly all vertices are in their rank's giant, and the giants touch each other. One bit for
 * each halo vertex shows that, and makes them the <em>core</em>, which is not looked at again.
 * Every other component then hooks onto its lowest neighbour, the core being lowest of all, and the
 * trees are flattened by pointer jumping (Shiloach and Vishkin). So a long chain takes a
 * logarithmic number of exchanges.
 */
final class AcrossRanks {
  private static final int CORE = -1;

  /** A contact that the sample misses is found by hooking, which only takes longer. */
  private static final int SAMPLED_VERTICES = 1 << 12;

  private static final int GRAIN = 1 << 13;

  private final Graph graph;
  private final Team team;
  private final int[] root;

  /** The owned vertices that are not known to be in the core. */
  private int[] open = new int[0];

  private AcrossRanks(Graph graph, int[] root) {
    this.graph = graph;
    this.team = graph.team();
    this.root = root;
  }

  /**
   * Turns roots within this rank into those of the whole graph, for every slot. Collective.
   *
   * @param giant the root of a large component of this rank
   * @return the root of the core, which is the same on all ranks
   */
  static int joinInPlace(Graph graph, int[] root, int giant) {
    AcrossRanks search = new AcrossRanks(graph, root);
    search.markCore(giant);
    search.absorbNeighboursOfCore();
    do {
      graph.refreshChanged(root, mark -> Arrays.stream(search.open).forEach(mark));
      search.open = search.unsettled();
    } while (search.hook());
    return search.nameCore();
  }

  private void markCore(int giant) {
    int[] inGiant = new int[graph.slots()];
    Parallel.forRange(
        graph.owned(),
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            inGiant[v] = root[v] == giant ? 1 : 0;
          }
        });
    graph.refresh(inGiant);
    boolean[] isCore = ranksOfCore(inGiant);
    Parallel.forRange(
        graph.slots(),
        GRAIN,
        (from, to) -> {
          for (int slot = from, rank = 0; slot < to; slot++) {
            rank = graph.partition().owner(graph.globalId(slot), rank);
            root[slot] = inGiant[slot] > 0 && isCore[rank] ? CORE : root[slot];
          }
        });
    open = Indices.where(graph.owned(), v -> root[v] != CORE);
  }

  /** Of the sets of ranks whose giants are seen to be connected, the one that owns most. */
  private boolean[] ranksOfCore(int[] inGiant) {
    int ranks = team.size();
    int words = Math.ceilDiv(ranks, Long.SIZE);
    long[] touches = new long[ranks * words];
    for (long at = 0; at < graph.owned(); at += 1 + graph.owned() / SAMPLED_VERTICES) {
      int v = (int) at;
      for (int e = graph.start()[v]; inGiant[v] > 0 && e < graph.start()[v + 1]; e++) {
        if (inGiant[graph.target()[e]] > 0 && graph.weight()[e] > 0) {
          int other = graph.partition().owner(graph.globalId(graph.target()[e]));
          touches[team.rank() * words + other / Long.SIZE] |= 1L << other;
        }
      }
    }
    long[] all = Collectives.reduce(team, touches, (a, b) -> a | b);
    DisjointSets sets = new DisjointSets(ranks);
    for (int rank = 0; rank < ranks; rank++) {
      for (int other = 0; other < ranks; other++) {
        if ((all[rank * words + other / Long.SIZE] & 1L << other) != 0) {
          sets.union(rank, other);
        }
      }
    }
    int[] owned = new int[ranks];
    int core = 0;
    for (int rank = 0; rank < ranks; rank++) {
      owned[sets.find(rank)] += graph.partition().count(rank);
      core = owned[sets.find(rank)] > owned[core] ? sets.find(rank) : core;
    }
    boolean[] isCore = new boolean[ranks];
    for (int rank = 0; rank < ranks; rank++) {
      isCore[rank] = sets.find(rank) == core;
    }
    return isCore;
  }

  /** Every root is still this rank's own, so this first hook needs no exchange. */
  private void absorbNeighboursOfCore() {
    int[] lowest = lowestNeighbours();
    boolean[] joins = new boolean[graph.owned()];
    for (int i = 0; i < open.length; i++) {
      joins[root[open[i]] - graph.first()] |= lowest[i] == CORE;
    }
    for (int v : open) {
      root[v] = joins[root[v] - graph.first()] ? CORE : root[v];
    }
  }

  /** For each open vertex, the lowest root among its own and its neighbours'. */
  private int[] lowestNeighbours() {
    int[] lowest = new int[open.length];
    int[] target = graph.target();
    float[] weight = graph.weight();
    Parallel.forRange(
        open.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            int least = root[open[i]];
            int end = graph.start()[open[i] + 1];
            for (int e = graph.start()[open[i]]; e < end && least != CORE; e++) {
              least = weight[e] > 0 ? Math.min(least, root[target[e]]) : least;
            }
            lowest[i] = least;
          }
        });
    return lowest;
  }

  /** Points each component at the lowest root beside it; false if none had a lower one. */
  private boolean hook() {
    int[] lowest = lowestNeighbours();
    if (!anywhere(IntStream.range(0, open.length).anyMatch(i -> lowest[i] < root[open[i]]))) {
      return false;
    }
    Roots roots = Roots.of(graph, root, open);
    roots.combineIntoRoots(root, lowest, Integer.MAX_VALUE, Math::min);
    roots.copyFromRootsInPlace(root);
    boolean jumped = true;
    while (jumped) {
      jumped = anywhere(Roots.of(graph, root, outsideCore(open)).copyFromRootsInPlace(root));
    }
    return true;
  }

  /**
   * A vertex with no edge is a component by itself, and its neighbours need hear that only once.
   */
  private int[] unsettled() {
    return Arrays.stream(outsideCore(open)).filter(this::hasEdge).toArray();
  }

  private boolean hasEdge(int v) {
    for (int e = graph.start()[v]; e < graph.start()[v + 1]; e++) {
      if (graph.weight()[e] > 0) {
        return true;
      }
    }
    return false;
  }

  private int[] outsideCore(int[] vertices) {
    return Arrays.stream(vertices).filter(v -> root[v] != CORE).toArray();
  }

  private boolean anywhere(boolean here) {
    return Collectives.max(team, here ? 1L : 0L) > 0;
  }

  private int nameCore() {
    long lowest = Integer.MAX_VALUE;
    for (int v = 0; v < graph.owned() && lowest == Integer.MAX_VALUE; v++) {
      lowest = root[v] == CORE ? graph.globalId(v) : lowest;
    }
    int core = (int) -Collectives.max(team, -lowest);
    Parallel.forRange(
        root.length,
        GRAIN,
        (from, to) -> {
          for (int slot = from; slot < to; slot++) {
            root[slot] = root[slot] == CORE ? core : root[slot];
          }
        });
    return core;
  }
}
