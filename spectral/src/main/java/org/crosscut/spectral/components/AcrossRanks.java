package org.crosscut.spectral.components;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Rows;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Neighbours;
import org.crosscut.spectral.pass.Vertices;

/**
 * Joins the components that the ranks have found among their own vertices.
 *
 * <p>Nearly all vertices are in their rank's giant, and the giants touch each other. A sample of
 * the rows shows that, and makes them the <em>core</em>, which is not looked at again. It absorbs
 * what lies beside it. The few edges that are then left go to every rank, and each finishes alone.
 * While they are many, every other component hooks onto its lowest neighbour, the core being lowest
 * of all, and the trees are flattened by pointer jumping (Shiloach and Vishkin). So a long chain
 * takes a logarithmic number of exchanges.
 */
final class AcrossRanks {
  private static final int CORE = Components.GIANT;

  /** A contact that the sample misses is found by hooking, which only takes longer. */
  private static final int SAMPLED_VERTICES = 1 << 12;

  /** Each takes one exchange, and leaves few of a payments graph's open vertices. */
  private static final int ABSORPTIONS = 2;

  /** So few edges are cheaper to send to every rank than to hook in several exchanges. */
  static final int FEW_EDGES = 1 << 16;

  private final Graph graph;
  private final Team team;
  private final int[] root;

  /** The owned vertices that are not known to be in the core. */
  private int[] open;

  /** Those that were open at first. */
  private int[] outside;

  private AcrossRanks(Graph graph, Components own) {
    this.graph = graph;
    this.team = graph.team();
    this.root = own.root();
    this.open = own.outside();
    this.outside = open;
  }

  /**
   * Turns components within this rank, which are used up, into those of the whole graph.
   * Collective.
   */
  static Components join(Graph graph, Components own) {
    AcrossRanks search = new AcrossRanks(graph, own);
    search.markCore(own.giant());
    for (int i = 0; i < ABSORPTIONS; i++) {
      search.absorbNeighboursOfCore();
      search.tellHalos();
    }
    while (!search.finishIfFew()) {
      search.hook();
      search.tellHalos();
    }
    return new Components(own.root(), search.outsideCore(search.outside), search.nameCore());
  }

  private void tellHalos() {
    graph.refreshChanged(root, mark -> Arrays.stream(open).forEach(mark));
    open = unsettled();
  }

  /** Joins all components at once, if few edges lie between them. */
  private boolean finishIfFew() {
    IntArrayList ends = new IntArrayList();
    Rows row = graph.rows();
    for (int i = 0; i < open.length && ends.size() <= 2 * FEW_EDGES; i++) {
      int v = open[i];
      row.read(v, v + 1);
      for (int e = 0; e < row.size(); e++) {
        if (row.weight()[e] > 0 && root[row.target()[e]] < root[v]) {
          ends.add(root[v]);
          ends.add(root[row.target()[e]]);
        }
      }
    }
    if (Collectives.sum(team, (long) ends.size()) > 2 * FEW_EDGES) {
      return false;
    }
    Int2IntMap joined = lowestRoots(Collectives.allGather(team, ends.toIntArray()));
    for (int v : open) {
      root[v] = joined.getOrDefault(root[v], root[v]);
    }
    return true;
  }

  /** For each end of these edges, the lowest one that they connect it to. */
  private static Int2IntMap lowestRoots(int[] ends) {
    int[] roots = Arrays.stream(ends).sorted().distinct().toArray();
    DisjointSets sets = new DisjointSets(roots.length);
    for (int i = 0; i < ends.length; i += 2) {
      sets.union(Arrays.binarySearch(roots, ends[i]), Arrays.binarySearch(roots, ends[i + 1]));
    }
    Int2IntMap lowest = new Int2IntOpenHashMap(roots.length);
    for (int i = 0; i < roots.length; i++) {
      lowest.put(roots[i], roots[sets.find(i)]);
    }
    return lowest;
  }

  private void markCore(int giant) {
    tellHalos();
    boolean[] isCore = ranksOfCore();
    if (!isCore[team.rank()]) {
      Vertices.setAll(root, graph.owned(), v -> root[v] == CORE ? 1 + giant : root[v]);
      outside = Vertices.map(graph.owned(), v -> v);
      open = outside;
    }
    if (IntStream.range(0, isCore.length).anyMatch(rank -> !isCore[rank])) {
      tellHalos();
    }
  }

  /** Of the sets of ranks whose giants are seen to be connected, the one that owns most. */
  private boolean[] ranksOfCore() {
    Rows row = graph.rows();
    int ranks = team.size();
    int words = Math.ceilDiv(ranks, Long.SIZE);
    long[] touches = new long[ranks * words];
    for (long at = 0; at < graph.owned(); at += 1 + graph.owned() / SAMPLED_VERTICES) {
      int v = (int) at;
      row.read(v, v + 1);
      for (int e = 0; root[v] == CORE && e < row.size(); e++) {
        if (root[row.target()[e]] == CORE && row.weight()[e] > 0) {
          int other = graph.partition().owner(graph.globalId(row.target()[e]));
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

  /** Every root is still this rank's own, so this hook needs no exchange of its own. */
  private void absorbNeighboursOfCore() {
    int[] lowest = lowestNeighbours();
    boolean[] joins = new boolean[graph.owned()];
    for (int i = 0; i < open.length; i++) {
      joins[root[open[i]] - 1 - graph.first()] |= lowest[i] == CORE;
    }
    for (int v : open) {
      root[v] = joins[root[v] - 1 - graph.first()] ? CORE : root[v];
    }
  }

  /** For each open vertex, the lowest root among its own and its neighbours'. */
  private int[] lowestNeighbours() {
    return Neighbours.collect(
        graph,
        Marks.of(graph.owned(), open),
        (rows, lowest) -> {
          int[] theirs = rows.lookUp(root);
          float[] weight = rows.weight();
          for (int i = 0; i < rows.count(); i++) {
            int least = root[rows.vertices()[i]];
            for (int e = rows.start()[i]; e < rows.start()[i + 1]; e++) {
              least = weight[e] > 0 ? Math.min(least, theirs[e]) : least;
            }
            lowest.add(least);
          }
        });
  }

  /** Points each component at the lowest root beside it. */
  private void hook() {
    int[] lowest = lowestNeighbours();
    Roots roots = Roots.of(graph, root, open);
    roots.combineIntoRoots(root, lowest, Integer.MAX_VALUE, Math::min);
    roots.copyFromRootsInPlace(root);
    boolean jumped = true;
    while (jumped) {
      jumped = anywhere(Roots.of(graph, root, outsideCore(open)).copyFromRootsInPlace(root));
    }
  }

  /**
   * A vertex with no edge is a component by itself, and its neighbours need hear that only once.
   */
  private int[] unsettled() {
    return Neighbours.collect(
        graph,
        Marks.of(graph.owned(), outsideCore(open)),
        (rows, list) -> {
          float[] weight = rows.weight();
          for (int i = 0; i < rows.count(); i++) {
            for (int e = rows.start()[i]; e < rows.start()[i + 1]; e++) {
              if (weight[e] > 0) {
                list.add(rows.vertices()[i]);
                break;
              }
            }
          }
        });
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
    return (int) -Collectives.max(team, -lowest);
  }
}
