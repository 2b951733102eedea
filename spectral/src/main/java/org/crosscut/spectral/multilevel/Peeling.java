package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Remote;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Rows;
import org.crosscut.graph.Tables;
import org.crosscut.spectral.pass.Marks;

/** Peels leaves, round after round. A round costs time and bytes only for those that it removes. */
final class Peeling {
  /** Each round is a few supersteps. What is left of a longer chain is treated as core. */
  private static final int MOST_ROUNDS = 1000;

  private final Graph graph;
  private final long mostAccounts;

  private final long[] isPeeled;

  /** By owned vertex, how many of its neighbours have been folded into it. */
  private final int[] children;

  /** By owned vertex: its parent once peeled; until then the exclusive or of its children. */
  private final int[] parent;

  /** By owned vertex, the accounts in the trees that hang on it. */
  private final int[] carried;

  Peeling(Graph graph, long mostAccounts) {
    this.graph = graph;
    this.mostAccounts = mostAccounts;
    this.isPeeled = Marks.none(graph.owned());
    this.children = new int[graph.owned()];
    this.parent = new int[graph.owned()];
    this.carried = new int[graph.owned()];
  }

  /** Collective. */
  DanglingTrees run() {
    int[] leaves = Marks.list(Marks.filter(graph.withLength(1, 1), this::isLeaf));
    for (int round = 0;
        round < MOST_ROUNDS && Collectives.sum(graph.team(), leaves.length) > 0;
        round++) {
      leaves = remove(leaves);
    }
    int[] peeled = Marks.list(isPeeled);
    return new DanglingTrees(graph, peeled, findAnchors(peeled));
  }

  /** Pointer jumping: each step doubles the distance to the ancestor that a vertex knows. */
  private Remote findAnchors(int[] peeled) {
    int[] ancestor = parent;
    Marks.forEach(
        Marks.between(children, graph.owned(), 1, Integer.MAX_VALUE),
        v -> ancestor[v] = isPeeled(v) ? parent[v] : graph.first() + v);
    while (true) {
      int[] known = Tables.select(ancestor, peeled);
      Remote remote = new Remote(graph.team(), graph.partition(), known);
      int[] further = remote.fetch(ancestor);
      if (Collectives.sum(graph.team(), Arrays.equals(known, further) ? 0L : 1L) == 0) {
        return remote;
      }
      for (int i = 0; i < peeled.length; i++) {
        ancestor[peeled[i]] = further[i];
      }
    }
  }

  private boolean isPeeled(int v) {
    return Marks.has(isPeeled, v);
  }

  /** The one neighbour of a leaf that is not its child. */
  private int parentOf(Rows row, int leaf) {
    row.read(leaf, leaf + 1);
    int id = parent[leaf];
    for (int e = 0; e < row.size(); e++) {
      id ^= graph.globalId(row.target()[e]);
    }
    return id;
  }

  private boolean isLeaf(int v) {
    return graph.length(v) - children[v] == 1 && carried[v] < mostAccounts;
  }

  /** Folds the leaves into their parents, and returns the parents that are now leaves. */
  private int[] remove(int[] leaves) {
    Partition partition = graph.partition();
    IntStream.Builder[] notices = new IntStream.Builder[partition.ranks()];
    Arrays.setAll(notices, _ -> IntStream.builder());
    Rows row = graph.rows();
    for (int leaf : leaves) {
      Marks.set(isPeeled, leaf);
      parent[leaf] = parentOf(row, leaf);
      notices[partition.owner(parent[leaf])]
          .add(parent[leaf])
          .add(graph.first() + leaf)
          .add(1 + carried[leaf]);
    }
    int[][] sent = Arrays.stream(notices).map(list -> list.build().toArray()).toArray(int[][]::new);
    IntStream.Builder parents = IntStream.builder();
    for (int[] notice : Collectives.exchange(graph.team(), sent)) {
      for (int i = 0; i < notice.length; i += 3) {
        int v = notice[i] - graph.first();
        if (!isPeeled(v)) {
          parent[v] ^= notice[i + 1];
          carried[v] += notice[i + 2];
          if (graph.length(v) - ++children[v] == 1) {
            parents.add(v);
          }
        } else if (notice[i] < notice[i + 1]) {
          // The last two vertices of a tree have each left for the other: the lower is its root.
          Marks.clear(isPeeled, v);
          children[v]++;
        }
      }
    }
    return parents.build().filter(this::isLeaf).toArray();
  }
}
