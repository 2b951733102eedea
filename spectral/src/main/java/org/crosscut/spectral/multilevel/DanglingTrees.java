package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.Partition;
import org.crosscut.graph.Remote;

/**
 * Peels leaves, round after round, so that each dangling tree follows the vertex that it hangs on.
 *
 * <p>Such a tree has almost no cut, and would take a cluster's place for no reason that an analyst
 * cares about. A tree that grows as large as a cluster is peeled no further. A round costs time and
 * bytes only for the vertices that it removes.
 */
final class DanglingTrees {
  /** Each round is a few supersteps. What is left of a longer chain is treated as core. */
  private static final int MOST_ROUNDS = 1000;

  private static final int GRAIN = 1 << 14;

  private final Graph graph;
  private final long mostAccounts;

  /** By owned vertex: neighbours not yet peeled, or -1 once it is peeled itself. */
  private final int[] neighbours;

  /** By owned vertex: the exclusive or of those neighbours' global ids, so a leaf's parent. */
  private final int[] parent;

  private final int[] carried;
  private int[] peeled = new int[0];

  private DanglingTrees(Graph graph, int[] accounts, long mostAccounts) {
    this.graph = graph;
    this.mostAccounts = mostAccounts;
    this.neighbours = new int[graph.owned()];
    this.parent = new int[graph.owned()];
    this.carried = Arrays.copyOf(accounts, graph.owned());
  }

  /** Peels the trees of at most {@code mostAccounts} accounts. Collective. */
  static DanglingTrees peel(Graph graph, int[] accounts, long mostAccounts) {
    DanglingTrees trees = new DanglingTrees(graph, accounts, mostAccounts);
    Parallel.forRange(graph.owned(), GRAIN, trees::countNeighbours);
    int[] leaves = IntStream.range(0, graph.owned()).parallel().filter(trees::isLeaf).toArray();
    for (int round = 0; round < MOST_ROUNDS; round++) {
      if (Collectives.sum(graph.team(), leaves.length) == 0) {
        break;
      }
      leaves = trees.remove(leaves);
    }
    trees.peeled = IntStream.range(0, graph.owned()).parallel().filter(trees::isPeeled).toArray();
    return trees;
  }

  boolean isPeeled(int v) {
    return neighbours[v] < 0;
  }

  /** Gives each peeled vertex the label of the vertex that its tree hangs on. Collective. */
  void inheritInPlace(int[] label) {
    // Pointer jumping: a negative entry names an ancestor, and each step doubles its distance.
    int[] waiting = peeled;
    for (int v : waiting) {
      label[v] = -2 - parent[v];
    }
    while (Collectives.sum(graph.team(), waiting.length) > 0) {
      int[] ancestors = Arrays.stream(waiting).map(v -> -2 - label[v]).toArray();
      int[] theirs = new Remote(graph.team(), graph.partition(), ancestors).fetch(label);
      for (int i = 0; i < waiting.length; i++) {
        label[waiting[i]] = theirs[i];
      }
      waiting = Arrays.stream(waiting).filter(v -> label[v] < -1).toArray();
    }
    graph.refresh(label);
  }

  private void countNeighbours(int from, int to) {
    int[] start = graph.start();
    for (int v = from; v < to; v++) {
      neighbours[v] = start[v + 1] - start[v];
      for (int e = start[v]; e < start[v + 1]; e++) {
        parent[v] ^= graph.globalId(graph.target()[e]);
      }
    }
  }

  private boolean isLeaf(int v) {
    return neighbours[v] == 1 && carried[v] <= mostAccounts;
  }

  /** Folds the leaves into their parents, and returns the parents that are now leaves. */
  private int[] remove(int[] leaves) {
    Partition partition = graph.partition();
    IntStream.Builder[] notices = new IntStream.Builder[partition.ranks()];
    Arrays.setAll(notices, _ -> IntStream.builder());
    for (int leaf : leaves) {
      neighbours[leaf] = -1;
      notices[partition.owner(parent[leaf])]
          .add(parent[leaf])
          .add(graph.first() + leaf)
          .add(carried[leaf]);
    }
    int[][] sent = Arrays.stream(notices).map(list -> list.build().toArray()).toArray(int[][]::new);
    IntStream.Builder parents = IntStream.builder();
    for (int[] notice : Collectives.exchange(graph.team(), sent)) {
      for (int i = 0; i < notice.length; i += 3) {
        int v = notice[i] - graph.first();
        if (!isPeeled(v)) {
          parent[v] ^= notice[i + 1];
          carried[v] += notice[i + 2];
          if (--neighbours[v] == 1) {
            parents.add(v);
          }
        } else if (notice[i] < notice[i + 1]) {
          // The last two vertices of a tree have each left for the other: the lower is its root.
          neighbours[v] = 0;
        }
      }
    }
    return parents.build().filter(this::isLeaf).toArray();
  }
}
