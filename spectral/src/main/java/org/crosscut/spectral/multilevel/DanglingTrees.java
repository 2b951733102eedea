package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Remote;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.spectral.pass.Vertices;
import org.jspecify.annotations.Nullable;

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

  private final Graph graph;
  private final long mostAccounts;

  /** By owned vertex: neighbours not yet peeled, or -1 once it is peeled itself. */
  private final int[] neighbours;

  /** By owned vertex: its parent once peeled; until then the exclusive or of its children. */
  private final int[] parent;

  private final int[] carried;
  private int[] peeled = new int[0];

  /** Reaches the vertex that each of those hangs on. Null if no rank has peeled any. */
  private @Nullable Remote anchors;

  private DanglingTrees(Graph graph, long mostAccounts) {
    this.graph = graph;
    this.mostAccounts = mostAccounts;
    int[] start = graph.start();
    this.neighbours = Vertices.map(graph.owned(), v -> start[v + 1] - start[v]);
    this.parent = new int[graph.owned()];
    this.carried = Vertices.map(graph.owned(), _ -> 1);
  }

  /** Peels the trees of at most {@code mostAccounts} accounts. Collective. */
  static DanglingTrees peel(Graph graph, long mostAccounts) {
    DanglingTrees trees = new DanglingTrees(graph, mostAccounts);
    int[] leaves = Indices.where(graph.owned(), trees::isLeaf);
    int round = 0;
    for (; round < MOST_ROUNDS && Collectives.sum(graph.team(), leaves.length) > 0; round++) {
      leaves = trees.remove(leaves);
    }
    if (round > 0) {
      trees.peeled = Indices.where(graph.owned(), trees::isPeeled);
      trees.anchors = trees.findAnchors();
    }
    return trees;
  }

  /** Pointer jumping: each step doubles the distance to the ancestor that a vertex knows. */
  private Remote findAnchors() {
    int[] ancestor = Vertices.map(graph.owned(), v -> isPeeled(v) ? parent[v] : graph.first() + v);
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

  boolean isPeeled(int v) {
    return neighbours[v] < 0;
  }

  /** A copy of the labels by slot, with each tree in that of the vertex it hangs on. Collective. */
  int[] inherit(int[] coreLabel) {
    int[] label = coreLabel.clone();
    if (anchors != null) {
      int[] theirs = anchors.fetch(label);
      for (int i = 0; i < peeled.length; i++) {
        label[peeled[i]] = theirs[i];
      }
      graph.refreshChanged(label, Arrays.stream(peeled)::forEach);
    }
    return label;
  }

  /** The one neighbour of a leaf that is not its child. */
  private int parentOf(int leaf) {
    int id = parent[leaf];
    for (int e = graph.start()[leaf]; e < graph.start()[leaf + 1]; e++) {
      id ^= graph.globalId(graph.target()[e]);
    }
    return id;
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
      parent[leaf] = parentOf(leaf);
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
