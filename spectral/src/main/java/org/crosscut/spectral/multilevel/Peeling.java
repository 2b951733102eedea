package org.crosscut.spectral.multilevel;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Remote;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Neighbours;
import org.crosscut.spectral.pass.Vertices;

/**
 * Peels leaves, round after round. It costs time, memory and bytes only for those that it removes.
 */
final class Peeling {
  /** Each round is a few supersteps. What is left of a longer chain is treated as core. */
  private static final int MOST_ROUNDS = 1000;

  // What is known of an owned vertex that has had a child.
  private static final int CHILDREN = 0;
  private static final int EXCLUSIVE_OR = 1;
  private static final int CARRIED = 2;
  private static final int FIELDS = 3;

  private final Graph graph;
  private final long mostAccounts;
  private final long[] isPeeled;

  /** By such a vertex, where its fields begin. All others share the first, which stay zero. */
  private final Int2IntOpenHashMap place = new Int2IntOpenHashMap();

  /** The number of its children, the exclusive or of their ids, and the accounts in their trees. */
  private final IntArrayList fields = IntArrayList.wrap(new int[FIELDS]);

  /** Each owned vertex that has left, and the global id of its parent. */
  private final IntArrayList left = new IntArrayList();

  Peeling(Graph graph, long mostAccounts) {
    this.graph = graph;
    this.mostAccounts = mostAccounts;
    this.isPeeled = Marks.none(graph.owned());
  }

  /** Collective. */
  DanglingTrees run() {
    int[] leaves = mostAccounts > 0 ? Marks.list(graph.withLength(1, 1)) : new int[0];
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
    int[] known = new int[peeled.length];
    Parallel.forRange(
        left.size() / 2,
        Graph.PAGE_ROWS,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            if (Marks.has(isPeeled, left.getInt(2 * i))) {
              known[Arrays.binarySearch(peeled, left.getInt(2 * i))] = left.getInt(2 * i + 1);
            }
          }
        });
    while (true) {
      Remote remote = new Remote(graph.team(), graph.partition(), known);
      int[] further =
          remote.fetch(v ->
              Marks.has(isPeeled, v) ? known[Arrays.binarySearch(peeled, v)] : graph.first() + v);
      if (Collectives.sum(graph.team(), Arrays.equals(known, further) ? 0L : 1L) == 0) {
        return remote;
      }
      System.arraycopy(further, 0, known, 0, known.length);
    }
  }

  private int field(int v, int which) {
    return fields.getInt(place.get(v) + which);
  }

  private boolean isLeaf(int v) {
    return graph.length(v) - field(v, CHILDREN) == 1 && field(v, CARRIED) < mostAccounts;
  }

  /** For each of some ascending leaves, its one neighbour that is not its child. */
  private int[] parentsOf(int[] leaves) {
    int[] parent = Vertices.map(leaves.length, i -> field(leaves[i], EXCLUSIVE_OR));
    Parallel.forRange(
        leaves.length,
        Graph.PAGE_ROWS,
        (from, to) -> {
          Neighbours rows = new Neighbours(graph);
          for (int at = from; at < to; at += Neighbours.BATCH) {
            rows.read(leaves, at, Math.min(to, at + Neighbours.BATCH));
            for (int i = 0; i < rows.count(); i++) {
              for (int e = rows.start()[i]; e < rows.start()[i + 1]; e++) {
                parent[at + i] ^= graph.globalId(rows.target()[e]);
              }
            }
          }
        });
    return parent;
  }

  /** Folds the leaves into their parents, and returns the parents that are now leaves. */
  private int[] remove(int[] leaves) {
    Partition partition = graph.partition();
    IntList[] notices = new IntList[partition.ranks()];
    Arrays.setAll(notices, _ -> new IntArrayList());
    int[] parent = parentsOf(leaves);
    for (int i = 0; i < leaves.length; i++) {
      Marks.set(isPeeled, leaves[i]);
      left.add(leaves[i]);
      left.add(parent[i]);
      IntList notice = notices[partition.owner(parent[i])];
      notice.add(parent[i]);
      notice.add(graph.first() + leaves[i]);
      notice.add(1 + field(leaves[i], CARRIED));
    }
    int[][] sent = Arrays.stream(notices).map(IntList::toIntArray).toArray(int[][]::new);
    IntStream.Builder parents = IntStream.builder();
    for (int[] notice : Collectives.exchange(graph.team(), sent)) {
      for (int i = 0; i < notice.length; i += 3) {
        int v = notice[i] - graph.first();
        if (!Marks.has(isPeeled, v)) {
          if (graph.length(v) - adopt(v, notice[i + 1], notice[i + 2]) == 1) {
            parents.add(v);
          }
        } else if (notice[i] < notice[i + 1]) {
          // The last two vertices of a tree have each left for the other: the lower is its root.
          Marks.clear(isPeeled, v);
        }
      }
    }
    return parents.build().filter(this::isLeaf).sorted().toArray();
  }

  /** Returns the number of the parent's children. */
  private int adopt(int parent, int child, int accounts) {
    int at = place.get(parent);
    if (at == 0) {
      at = fields.size();
      place.put(parent, at);
      for (int i = 0; i < FIELDS; i++) {
        fields.add(0);
      }
    }
    int[] values = fields.elements();
    values[at + EXCLUSIVE_OR] ^= child;
    values[at + CARRIED] += accounts;
    return ++values[at + CHILDREN];
  }
}
