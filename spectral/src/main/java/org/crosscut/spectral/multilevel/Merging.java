package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;
import org.crosscut.spectral.components.DisjointSets;
import org.jspecify.annotations.Nullable;

/**
 * Shrinks a graph of aggregates, level by level, by joining the worst nodes to their closest
 * neighbours.
 *
 * <p>A fragment of a community has a high conductance and a whole one a low conductance. So nodes
 * join in order of descending conductance, and the best are spared. Owners choose the partners;
 * every rank then makes the same joins.
 */
final class Merging {
  /** Added to a node's conductance, over its accounts: a scrap is bad however little it cuts. */
  static final double SCRAP_CHARGE = 3;

  /** A node holds at most this many times the mean accounts of the level before it. */
  private static final double MOST_GROWTH = 8;

  /** The same, of the level aimed at. */
  private static final double MOST_UNEVENNESS = 3;

  /** A level this close to its target is not worth another contraction. */
  private static final double SLACK = 1.3;

  /** A level that makes less than this share of the joins needed raises the cap. */
  private static final double SLOW_PROGRESS = 0.25;

  /** In that charge, an account in a chain counts for this much. */
  private static final double SUBSTANCE_OF_LINK = 1e-3;

  private static final double CAP_RAISE = 1.3;
  private static final double AFFINITY_TO_CLOSED = 0.1;
  private static final int GRAIN = 1 << 7;

  private final int closed;
  private final int[] nodeOf;
  private Aggregates nodes;
  private int count;

  /** The last level's joins. They are contracted only if another level follows. */
  private int @Nullable [] pending;

  /**
   * One level's rules.
   *
   * @param spared this many of the best nodes ask for no partner
   * @param chainsOnly whether only stretches of chain ask for one
   * @param patience a node waits, if its closest neighbour with room is less than this share as
   *     close as a full one: it then lies inside a community that is larger than the cap
   */
  private record Level(
      int target, int spared, boolean chainsOnly, double capAccounts, double patience) {}

  private Merging(Aggregates nodes, int closed) {
    this.nodes = nodes;
    this.closed = closed;
    this.count = nodes.count();
    this.nodeOf = Vertices.map(count, node -> node);
  }

  /**
   * New numbers for the nodes, which leave about {@code target} of them and no fewer. Collective.
   *
   * @param closed this many first nodes are complete; they keep their numbers and seek no partner
   */
  static int[] toAbout(Aggregates nodes, int closed, int target, int spared) {
    Merging merging = new Merging(nodes, closed);
    double all = nodes.allAccounts();
    for (double raise = 1; merging.count > SLACK * target; ) {
      int needed = merging.count - target;
      double cap = raise * all * Math.min(MOST_UNEVENNESS / target, MOST_GROWTH / merging.count);
      int joins =
          merging.join(new Level(target, Math.max(spared, merging.count / 10), false, cap, 0.5));
      if (joins == 0 && cap >= all) {
        break;
      }
      raise *= joins < SLOW_PROGRESS * needed ? CAP_RAISE : 1;
    }
    return merging.nodeOf;
  }

  /**
   * New numbers that join each stretch of chain to what the chain ends in, but leave at least
   * {@code fewest} nodes. A long chain cuts almost nothing anywhere, and would take every cluster.
   */
  static int[] withoutChains(Aggregates nodes, int closed, int fewest) {
    Merging merging = new Merging(nodes, closed);
    Level level = new Level(fewest, 0, true, Double.POSITIVE_INFINITY, 0);
    int joins = 1;
    while (joins > 0) {
      joins = merging.join(level);
    }
    return merging.nodeOf;
  }

  /** New numbers that leave exactly {@code target} nodes, or null if the cap forbids it. */
  static int @Nullable [] toExactly(Aggregates nodes, int closed, int target, double capAccounts) {
    Merging merging = new Merging(nodes, closed);
    while (merging.count > target) {
      // Small steps, because these joins are final and each changes who is worst.
      int next = merging.count - 1 - (merging.count - target) / 4;
      if (merging.join(new Level(next, 0, false, capAccounts, 0)) == 0) {
        return null;
      }
    }
    return merging.nodeOf;
  }

  /** Runs one level, and returns the number of joins. */
  private int join(Level level) {
    if (pending != null) {
      nodes = nodes.merged(pending, count);
    }
    int[] partner = partners(level);
    long[] order = bestFirst();
    double[] accounts = nodes.accounts().clone();
    DisjointSets sets = new DisjointSets(order.length);
    for (int place = order.length - 1; place >= level.spared && count > level.target; place--) {
      int node = (int) order[place];
      int a = sets.find(node);
      int b = partner[node] < 0 ? a : sets.find(partner[node]);
      if (a != b && Math.max(a, b) >= closed && accounts[a] + accounts[b] <= level.capAccounts) {
        sets.union(a, b);
        accounts[sets.find(a)] = accounts[a] + accounts[b];
        count--;
      }
    }
    int[] number = new int[order.length];
    for (int node = 0, next = 0; node < number.length; node++) {
      number[node] = sets.find(node) == node ? next++ : number[sets.find(node)];
    }
    Arrays.setAll(nodeOf, node -> number[nodeOf[node]]);
    pending = count < number.length ? number : null;
    return number.length - count;
  }

  /** Keys with a node in the lower half, in ascending order of how bad a cluster it would be. */
  private long[] bestFirst() {
    Graph graph = nodes.graph();
    double[] cut = graph.degrees();
    long[] keys = new long[graph.owned()];
    for (int v = 0; v < keys.length; v++) {
      int node = graph.first() + v;
      double substance = nodes.accounts()[node] - (1 - SUBSTANCE_OF_LINK) * nodes.links()[node];
      double badness = cut[v] / nodes.volume()[node] + SCRAP_CHARGE / substance;
      boolean complete = node < closed || cut[v] == 0;
      keys[v] = (long) Float.floatToRawIntBits(complete ? 0 : (float) badness) << 32 | node;
    }
    long[] all = Collectives.allGather(graph.team(), keys);
    Arrays.sort(all);
    return all;
  }

  private int[] partners(Level level) {
    int[] mine = new int[nodes.graph().owned()];
    Parallel.forRange(
        mine.length,
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            mine[v] = partner(v, level);
          }
        });
    return Collectives.allGather(nodes.graph().team(), mine);
  }

  /** The closest neighbour with room for an owned node, or -1. */
  private int partner(int v, Level level) {
    Graph graph = nodes.graph();
    int node = graph.first() + v;
    if (node < closed || (level.chainsOnly && !nodes.isChain(node))) {
      return -1;
    }
    double room = level.capAccounts - nodes.accounts()[node];
    double closest = 0;
    double closestWithRoom = 0;
    int best = -1;
    for (int e = graph.start()[v]; e < graph.start()[v + 1]; e++) {
      int other = graph.globalId(graph.target()[e]);
      double affinity = graph.weight()[e] / Math.sqrt(nodes.volume()[node] + nodes.volume()[other]);
      affinity *= other < closed ? AFFINITY_TO_CLOSED : 1;
      closest = Math.max(closest, affinity);
      if (affinity > closestWithRoom && nodes.accounts()[other] <= room) {
        closestWithRoom = affinity;
        best = other;
      }
    }
    return closestWithRoom >= level.patience * closest ? best : -1;
  }
}
