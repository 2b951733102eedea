package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import org.crosscut.base.Parallel;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.components.DisjointSets;
import org.crosscut.spectral.pass.Vertices;
import org.crosscut.spectral.tuning.Tuning;
import org.jspecify.annotations.Nullable;

/**
 * Shrinks a graph of aggregates, level by level, by joining the worst nodes to their closest
 * neighbours.
 *
 * <p>A fragment of a community has a high conductance and a whole one a low conductance. So nodes
 * join in order of descending conductance, and the best are spared.
 */
final class Merging {

  /** A node holds at most this many times the mean accounts of the level before it. */
  private static final double MOST_GROWTH = 8;

  /** A level this close to its target is not worth another contraction. */
  private static final double SLACK = 1.3;

  /** A level that makes less than this share of the joins needed raises the cap. */
  private static final double SLOW_PROGRESS = 0.25;

  /** A third of a random community cuts more than this. */
  private static final double FRAGMENT_CONDUCTANCE = 0.4;

  private static final double CAP_RAISE = 1.3;
  private static final double AFFINITY_TO_CLOSED = 0.1;
  private static final int GRAIN = 1 << 7;

  private final Tuning tuning;
  private final int closed;
  private Numbering joins;
  private Aggregates nodes;
  private int count;

  /** The last level's joins. They are contracted only if another level follows. */
  private @Nullable Numbering pending;

  /**
   * One level's rules.
   *
   * @param spared this many of the best nodes ask for no partner
   * @param leastConductance nor do those with less
   */
  private record Level(int target, int spared, double capAccounts, double leastConductance) {}

  private Merging(Aggregates nodes, int closed, Tuning tuning) {
    this.tuning = tuning;
    this.nodes = nodes;
    this.closed = closed;
    this.count = nodes.count();
    this.joins = new Numbering(Vertices.map(count, node -> node), count);
  }

  /**
   * New numbers for the nodes, which leave about {@code target} of them and no fewer.
   *
   * @param closed this many first nodes are complete; they keep their numbers and seek no partner
   */
  static Numbering toAbout(Aggregates nodes, int closed, int target, int spared, Tuning tuning) {
    Merging merging = new Merging(nodes, closed, tuning);
    double all = nodes.allAccounts();
    for (double raise = 1; isNeeded(merging.count, target); ) {
      int needed = merging.count - target;
      double cap = merging.cap(raise * all, target);
      int made = merging.join(new Level(target, Math.max(spared, merging.count / 10), cap, 0));
      if (made == 0 && cap >= all) {
        break;
      }
      raise *= made < SLOW_PROGRESS * needed ? CAP_RAISE : 1;
    }
    return merging.joins;
  }

  /**
   * The same, but it stops short of the target sooner than exceed the cap or join a node that keeps
   * most of its weight. That is for part of a graph, which may hold any number of communities.
   */
  static Numbering fragments(Aggregates nodes, int target, Tuning tuning) {
    Merging merging = new Merging(nodes, 0, tuning);
    double all = nodes.allAccounts();
    for (int made = 1; made > 0 && isNeeded(merging.count, target); ) {
      made = merging.join(new Level(target, 0, merging.cap(all, target), FRAGMENT_CONDUCTANCE));
    }
    return merging.joins;
  }

  private double cap(double allAccounts, int target) {
    return allAccounts * Math.min(tuning.mostUnevenness() / target, MOST_GROWTH / count);
  }

  /** Whether {@link #toAbout} would join any of so many nodes. */
  static boolean isNeeded(int count, int target) {
    return count > SLACK * target;
  }

  /** Runs one level, and returns the number of joins. */
  private int join(Level level) {
    if (pending != null) {
      nodes = nodes.merged(pending);
    }
    double[] cut = nodes.cuts();
    int[] partner = partners(level, cut);
    long[] order = bestFirst(cut);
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
    Numbering made = Numbering.of(sets, order.length);
    joins = joins.then(made);
    pending = count < order.length ? made : null;
    return order.length - count;
  }

  /** Keys with a node in the lower half, in ascending order of how bad a cluster it would be. */
  private long[] bestFirst(double[] cut) {
    long[] keys = new long[cut.length];
    for (int node = 0; node < keys.length; node++) {
      double badness =
          cut[node] / nodes.volume()[node] + tuning.scrapCharge() / nodes.accounts()[node];
      boolean complete = node < closed || cut[node] == 0;
      keys[node] = (long) Float.floatToRawIntBits(complete ? 0 : (float) badness) << 32 | node;
    }
    Arrays.parallelSort(keys);
    return keys;
  }

  private int[] partners(Level level, double[] cut) {
    int[] partner = new int[nodes.count()];
    Parallel.forRange(
        partner.length,
        GRAIN,
        (from, to) -> {
          for (int node = from; node < to; node++) {
            boolean whole = cut[node] < level.leastConductance * nodes.volume()[node];
            partner[node] = whole ? -1 : partner(node, level);
          }
        });
    return partner;
  }

  /** The closest neighbour with room for a node, or -1. */
  private int partner(int node, Level level) {
    Graph graph = nodes.graph();
    if (node < closed) {
      return -1;
    }
    double room = level.capAccounts - nodes.accounts()[node];
    double closest = 0;
    double closestWithRoom = 0;
    int best = -1;
    for (int e = graph.start()[node]; e < graph.start()[node + 1]; e++) {
      int other = graph.target()[e];
      double affinity = graph.weight()[e] / Math.sqrt(nodes.volume()[node] + nodes.volume()[other]);
      affinity *= other < closed ? AFFINITY_TO_CLOSED : 1;
      closest = Math.max(closest, affinity);
      if (affinity > closestWithRoom && nodes.accounts()[other] <= room) {
        closestWithRoom = affinity;
        best = other;
      }
    }
    // A node with far closer neighbours that are full lies in a community larger than the cap.
    return closestWithRoom >= tuning.patience() * closest ? best : -1;
  }
}
