package org.crosscut.spectral.components;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Neighbours;

/**
 * Joins the components that the ranks have found among their own vertices.
 *
 * <p>Nearly all vertices are in the giant, or <em>core</em>, which is not looked at again. The few
 * edges that are left go to every rank, and each finishes alone. While they are many, every other
 * component hooks onto its lowest neighbour, the core being lowest of all, and the trees are
 * flattened by pointer jumping (Shiloach and Vishkin). So a long chain takes a logarithmic number
 * of exchanges.
 */
final class AcrossRanks {
  private static final int CORE = Components.GIANT;

  /** So few edges are cheaper to send to every rank than to hook in several exchanges. */
  static final int FEW_EDGES = 1 << 16;

  private final Graph graph;
  private final Team team;
  private final int[] root;

  /** The owned vertices that are not known to be in the core. */
  private int[] open;

  private AcrossRanks(Graph graph, int[] root, int[] open) {
    this.graph = graph;
    this.team = graph.team();
    this.root = root;
    this.open = open;
  }

  /**
   * Turns the roots of the owned vertices outside the core into those of the whole graph.
   * Collective.
   */
  static void join(Graph graph, int[] root, int[] outside) {
    AcrossRanks search = new AcrossRanks(graph, root, outside);
    search.tellHalos();
    while (!search.finishIfFew()) {
      search.hook();
      search.tellHalos();
    }
  }

  private void tellHalos() {
    graph.refreshChanged(root, mark -> Arrays.stream(open).forEach(mark));
    open = unsettled();
  }

  /** Joins all components at once, if few edges lie between them. */
  private boolean finishIfFew() {
    int[] ends =
        Neighbours.collect(
            graph,
            Marks.of(graph.owned(), open),
            (rows, list) -> {
              int[] theirs = rows.lookUp(root);
              for (int i = 0; i < rows.count() && list.size() <= 2 * FEW_EDGES; i++) {
                int own = root[rows.vertices()[i]];
                for (int e = rows.start()[i]; e < rows.start()[i + 1]; e++) {
                  if (theirs[e] < own) {
                    list.add(own);
                    list.add(theirs[e]);
                  }
                }
              }
            });
    if (Collectives.sum(team, (long) ends.length) > 2 * FEW_EDGES) {
      return false;
    }
    Int2IntMap joined = lowestRoots(Collectives.allGather(team, ends));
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

  /** For each open vertex, the lowest root among its own and its neighbours'. */
  private int[] lowestNeighbours() {
    return Neighbours.collect(
        graph,
        Marks.of(graph.owned(), open),
        (rows, lowest) -> {
          int[] theirs = rows.lookUp(root);

          for (int i = 0; i < rows.count(); i++) {
            int least = root[rows.vertices()[i]];
            for (int e = rows.start()[i]; e < rows.start()[i + 1]; e++) {
              least = Math.min(least, theirs[e]);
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
    return Arrays.stream(outsideCore(open)).filter(v -> graph.length(v) > 0).toArray();
  }

  private int[] outsideCore(int[] vertices) {
    return Arrays.stream(vertices).filter(v -> root[v] != CORE).toArray();
  }

  private boolean anywhere(boolean here) {
    return Collectives.max(team, here ? 1L : 0L) > 0;
  }
}
