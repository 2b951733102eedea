package org.crosscut.spectral.rings;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.EdgeList;
import org.crosscut.spectral.components.DisjointSets;

/**
 * Single-linkage clustering (Kruskal's order), then the disjoint nodes of its tree whose worths
 * have the largest sum. A group whose own links outweigh its links to others is a node of that
 * tree, whatever its shape and whatever the scale of its amounts.
 *
 * <p>Nodes are the vertices, and then one for each join, so a parent comes after its children.
 */
final class Dendrogram {
  /** Two groups stay apart if a link is this many times below both their links and their cuts. */
  private static final double GAP = 5;

  /** A component up to this size is taken whole, its light members included. */
  private static final int WHOLE_COMPONENT_ACCOUNTS = 32;

  /** Sets grow to this many times a candidate's size, to show which do not end within it. */
  private static final int OVERGROWTH = 2;

  /** A ring passes its money on, but the rest of a family only spends what its earner pays in. */
  private static final double LEAST_TURNOVER = 3;

  private static final int NONE = -1;

  private final HeavyEdges heavy;
  private final DisjointSets sets;
  private final int[] bank;
  private final int mostAccounts;

  /** By the root of a set, its newest node. */
  private final int[] nodeOfRoot;

  private final int[] parent;
  private final int[] size;
  private final double[] volume;
  private final double[] inside;
  private final double[] acrossBanks;
  private final double[] squares;

  /** The weight of its members' edges inside the group of which it is a part, or 0. */
  private final double[] tied;

  /** The sum, and the sum of squares, of the links that made the joins below a node. */
  private final double[] joins;

  private final double[] joinSquares;
  private int nodes;

  private Dendrogram(HeavyEdges heavy, double[] tied, Partition banks, int mostAccounts) {
    this.heavy = heavy;
    this.nodes = heavy.ids().length;
    int most = nodes + Math.min(nodes, heavy.edges().size());
    this.mostAccounts = mostAccounts;
    this.sets = new DisjointSets(nodes);
    this.bank = Arrays.stream(heavy.ids()).map(banks::owner).toArray();
    this.nodeOfRoot = new int[nodes];
    this.parent = new int[most];
    this.size = new int[most];
    this.volume = Arrays.copyOf(heavy.degree(), most);
    this.inside = new double[most];
    this.acrossBanks = new double[most];
    this.squares = new double[most];
    this.tied = Arrays.copyOf(tied, most);
    this.joins = new double[most];
    this.joinSquares = new double[most];
    Arrays.setAll(nodeOfRoot, v -> v);
    Arrays.fill(parent, NONE);
    Arrays.fill(size, 1);
  }

  /** The chosen groups, by their lowest member. {@code banks} gives each global id's bank. */
  static List<Group> groups(HeavyEdges heavy, Partition banks, int mostAccounts) {
    return parts(heavy, new double[0], banks, mostAccounts);
  }

  /**
   * Chooses only parts that move several times as much as they exchange with the rest of a group.
   *
   * @param tied by place, the weight of its edges inside its group
   */
  static List<Group> parts(HeavyEdges heavy, double[] tied, Partition banks, int mostAccounts) {
    Dendrogram tree = new Dendrogram(heavy, tied, banks, mostAccounts);
    for (int edge : heavy.heaviestFirst()) {
      tree.add(edge);
    }
    return tree.collect(tree.chooseWithoutSlices());
  }

  private void add(int edge) {
    EdgeList edges = heavy.edges();
    int u = edges.from()[edge];
    int v = edges.to()[edge];
    double weight = edges.weight()[edge];
    int node = nodeOfRoot[sets.find(u)];
    int other = nodeOfRoot[sets.find(v)];
    if (node != other) {
      if (size[node] + size[other] > OVERGROWTH * mostAccounts
          || (standsAlone(node, weight) && standsAlone(other, weight))) {
        return;
      }
      node = join(node, other, weight);
      sets.union(u, v);
      nodeOfRoot[sets.find(u)] = node;
    }
    inside[node] += weight;
    squares[node] += weight * weight;
    acrossBanks[node] += bank[u] == bank[v] ? 0 : weight;
  }

  /** Two rings joined by a stray payment have the conductance of each, so only this parts them. */
  private boolean standsAlone(int node, double link) {
    double meanJoin = joins[node] / (size[node] - 1);
    // A far lighter link parts them even if it is all of their cut.
    double cut = Math.max(volume[node] - 2 * inside[node], meanJoin / GAP);
    return isGroup(node) && GAP * link < Math.min(meanJoin, cut);
  }

  private int join(int a, int b, double link) {
    int node = nodes++;
    parent[a] = node;
    parent[b] = node;
    size[node] = size[a] + size[b];
    volume[node] = volume[a] + volume[b];
    inside[node] = inside[a] + inside[b];
    acrossBanks[node] = acrossBanks[a] + acrossBanks[b];
    squares[node] = squares[a] + squares[b];
    tied[node] = tied[a] + tied[b];
    joins[node] = joins[a] + joins[b] + link;
    joinSquares[node] = joinSquares[a] + joinSquares[b] + link * link;
    return node;
  }

  private boolean isGroup(int node) {
    return size[node] >= Group.FEWEST_ACCOUNTS
        && inside[node] >= LEAST_TURNOVER * (tied[node] - 2 * inside[node])
        && Group.isTight(volume[node], inside[node], acrossBanks[node], squares[node]);
  }

  private boolean isSmallComponent(int node) {
    return size[node] <= WHOLE_COMPONENT_ACCOUNTS && Group.isComponent(volume[node], inside[node]);
  }

  /**
   * The money inside, discounted for what leaks. Evenness is 1 when all joins weigh the same, and
   * keeps out the bystander whose largest payment happens to go to a member.
   */
  private double worth(int node) {
    double kept = 2 * inside[node] / volume[node];
    double evenness = joins[node] * joins[node] / joinSquares[node] / (size[node] - 1);
    return inside[node] * kept * kept * Math.sqrt(evenness);
  }

  /**
   * Where the best set is too large for a candidate, its large parts are only slices of it, which
   * end wherever the limit happens to lie. Its small parts may still be rings.
   */
  private int[] chooseWithoutSlices() {
    int[] best = choose(_ -> true);
    int small = Math.min(WHOLE_COMPONENT_ACCOUNTS, mostAccounts);
    IntPredicate inOversized = node -> best[node] != NONE && size[best[node]] > mostAccounts;
    return choose(node -> size[node] <= (inOversized.test(node) ? small : mostAccounts));
  }

  /** For each node, the chosen node at or above it, or {@link #NONE}. */
  private int[] choose(IntPredicate allowed) {
    int[] chosen = new int[nodes];
    double[] best = new double[nodes];
    for (int node = 0; node < nodes; node++) {
      double own = allowed.test(node) && isGroup(node) ? worth(node) : 0;
      chosen[node] = own > best[node] || (own > 0 && isSmallComponent(node)) ? node : NONE;
      if (parent[node] != NONE) {
        best[parent[node]] += Math.max(own, best[node]);
      }
    }
    for (int node = nodes - 1; node >= 0; node--) {
      if (parent[node] != NONE && chosen[parent[node]] != NONE) {
        chosen[node] = chosen[parent[node]];
      }
    }
    return chosen;
  }

  private List<Group> collect(int[] chosen) {
    Int2ObjectLinkedOpenHashMap<IntArrayList> members = new Int2ObjectLinkedOpenHashMap<>();
    for (int v = 0; v < bank.length; v++) {
      if (chosen[v] != NONE) {
        members.computeIfAbsent(chosen[v], _ -> new IntArrayList()).add(heavy.ids()[v]);
      }
    }
    return members
        .keySet()
        .intStream()
        .mapToObj(n ->
            new Group(
                members.get(n).toIntArray(), volume[n], inside[n], acrossBanks[n], squares[n]))
        .toList();
  }
}
