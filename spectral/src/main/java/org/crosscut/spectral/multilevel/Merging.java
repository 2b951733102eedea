package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;
import org.crosscut.spectral.components.DisjointSets;
import org.crosscut.spectral.refine.Tune;

/**
 * Shrinks a graph of aggregates, level by level, by joining the worst nodes to their closest
 * neighbours.
 *
 * <p>A fragment of a community has a high conductance and a whole one a low conductance. So nodes
 * join in order of descending conductance, and the best never do. Owners choose partners; every
 * rank then makes the same joins.
 */
final class Merging {
  /** A node of fewer accounts than this counts as bad, however low its conductance. */
  static final double SCRAP_ACCOUNTS = Tune.d("scrap", 3);

  /** A level's nodes hold at most this many times the accounts of the last level's mean. */
  private static final double GROWTH = Tune.d("growth", 8);

  private static final double ACTIVE = Tune.d("active", 0.9);
  private static final int GRAIN = 1 << 7;

  private final int closed;
  private final double scrap;
  private Aggregates nodes;
  private final int[] nodeOf;

  /** The first {@code closed} nodes are complete: they join nothing and are shunned as partners. */
  Merging(Aggregates nodes, int closed, double scrap) {
    this.nodes = nodes;
    this.closed = closed;
    this.scrap = scrap;
    this.nodeOf = new int[nodes.count()];
    Arrays.setAll(nodeOf, node -> node);
  }

  Aggregates nodes() {
    return nodes;
  }

  /** For each node given at the start, the node that now holds it. */
  int[] nodeOf() {
    return nodeOf;
  }

  /** Merges until {@code target} nodes are left, or no more can join. Collective. */
  void shrink(int target, int slack, int spared, double mostAccounts) {
    double all = Arrays.stream(nodes.accounts()).sum();
    double boost = 1;
    while (nodes.count() > target + slack) {
      int before = nodes.count();
      double cap = boost * Math.min(mostAccounts, GROWTH * all / before);
      int[] number = join(target, Math.max(spared, (int) (before * (1 - ACTIVE))), cap);
      int after = Arrays.stream(number).max().orElseThrow() + 1;
      if (after < before) {
        nodes = nodes.merged(number);
        Arrays.setAll(nodeOf, node -> number[nodeOf[node]]);
      } else if (cap >= all) {
        return;
      }
      if (before - after < (before - target) / 4.0) {
        boost *= 1.3;
      }
      if (Tune.i("v", 0) > 0)
        System.out.println(
            "   level "
                + before
                + " -> "
                + after
                + " entries "
                + nodes.graph().entries()
                + " cap "
                + (int) cap);
    }
  }

  private int[] join(int target, int spared, double cap) {
    Graph graph = nodes.graph();
    int[] mine = new int[graph.owned()];
    Parallel.forRange(
        graph.owned(),
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            mine[v] = partner(v, cap);
          }
        });
    int[] partner = Collectives.allGather(graph.team(), mine);
    long[] order = bestFirst();
    double[] accounts = nodes.accounts().clone();
    DisjointSets sets = new DisjointSets(order.length);
    for (int place = order.length - 1, left = order.length;
        place >= spared && left > target;
        place--) {
      int node = (int) order[place];
      if (partner[node] >= 0) {
        int a = sets.find(node);
        int b = sets.find(partner[node]);
        if (a != b && Math.max(a, b) >= closed && accounts[a] + accounts[b] <= cap) {
          sets.union(a, b);
          accounts[sets.find(a)] = accounts[a] + accounts[b];
          left--;
        }
      }
    }
    int[] number = new int[order.length];
    for (int node = 0, next = 0; node < number.length; node++) {
      number[node] = sets.find(node) == node ? next++ : number[sets.find(node)];
    }
    return number;
  }

  /** Keys with a node in the lower half, ascending by its conductance with a charge on scraps. */
  private long[] bestFirst() {
    Graph graph = nodes.graph();
    double[] cut = graph.degrees();
    long[] keys = new long[graph.owned()];
    for (int v = 0; v < keys.length; v++) {
      int node = graph.first() + v;
      double badness =
          node < closed || cut[v] == 0
              ? 0
              : cut[v] / nodes.volume()[node] + scrap / nodes.accounts()[node];
      keys[v] = (long) Float.floatToRawIntBits((float) badness) << 32 | node;
    }
    long[] all = Collectives.allGather(graph.team(), keys);
    Arrays.parallelSort(all);
    return all;
  }

  /**
   * The closest neighbour with room; -1 if a full one is far closer, as it is inside a community.
   */
  private int partner(int v, double cap) {
    Graph graph = nodes.graph();
    int node = graph.first() + v;
    double room = cap - nodes.accounts()[node];
    double closest = 0;
    double closestWithRoom = 0;
    int best = -1;
    for (int e = graph.start()[v]; e < graph.start()[v + 1]; e++) {
      int other = graph.globalId(graph.target()[e]);
      double affinity = graph.weight()[e] / Math.sqrt(nodes.volume()[node] + nodes.volume()[other]);
      affinity *= other < closed ? 0.1 : 1;
      closest = Math.max(closest, affinity);
      if (affinity > closestWithRoom && nodes.accounts()[other] <= room) {
        closestWithRoom = affinity;
        best = other;
      }
    }
    return node >= closed && 2 * closestWithRoom >= closest ? best : -1;
  }
}
