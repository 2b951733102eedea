package org.crosscut.hub.flows;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.crosscut.base.Indices;
import org.crosscut.base.KeyOrder;
import org.crosscut.base.Parallel;
import org.crosscut.protocol.flows.FlowLinks;
import org.crosscut.protocol.outcome.Flow;
import org.crosscut.spectral.components.DisjointSets;

/**
 * Cuts a list's links into groups. It takes a maximum spanning forest of the joints, hangs each
 * tree from its heaviest link, and cuts off every branch that adds nothing to what it hangs from,
 * or is better off alone.
 */
final class Trees {

  /** Two groups that stand by themselves part at a joint that costs more. */
  private static final int POINTS_A_GROUP = 16;

  private static final int NONE = -1;
  private static final int GRAIN = 1 << 16;
  private static final int GROUPS_AT_ONCE = 1 << 12;

  private final LinkGraph graph;

  private final int[] looks;

  /** By account, a link that it pays; and by link, the next with the same payer. */
  private final int[] firstPaid;

  private final int[] nextPaid;

  /** By link, its first half of a joint in the forest; and by half, the next at the same link. */
  private final int[] firstHalf;

  private final int[] nextHalf;

  /** By link, the half at it of the joint that it hangs from. */
  private final int[] upward;

  /** By link, its weight with that of the branches that it keeps. */
  private final int[] points;

  /** A link alone is no flow. */
  private final BitSet hasBranch = new BitSet();

  Trees(LinkGraph graph) {
    this.graph = graph;
    this.looks = graph.looks();
    this.firstHalf = new int[graph.size()];
    this.nextHalf = new int[2 * graph.scores.length];
    this.upward = new int[graph.size()];
    this.points = graph.weights.clone();
    this.nextPaid = new int[graph.size()];
    this.firstPaid = new int[graph.accounts()];
    Arrays.fill(firstHalf, NONE);
    Arrays.fill(upward, NONE);
    List<Runnable> tasks = List.of(this::grow, this::listByPayer);
    Parallel.forEach(tasks.size(), task -> tasks.get(task).run());
  }

  private void grow() {
    prune(hang(span()), POINTS_A_GROUP);
  }

  private void listByPayer() {
    Arrays.fill(firstPaid, NONE);
    for (int link = 0; link < nextPaid.length; link++) {
      if (graph.payers[link] == LinkGraph.NOBODY) continue;
      int payer = graph.numberOf(graph.payers[link]);
      nextPaid[link] = firstPaid[payer];
      firstPaid[payer] = link;
    }
  }

  private int linkAt(int half) {
    return graph.linkAt[half];
  }

  /** Returns the trees. */
  private DisjointSets span() {
    DisjointSets trees = new DisjointSets(graph.size());

    IntUnaryOperator strength =
        j -> FlowLinks.strength(graph.scores[j], points[linkAt(2 * j)], points[linkAt(2 * j + 1)]);
    int[] order =
        descending(
            graph.scores.length, strength, j -> looks[linkAt(2 * j)] + looks[linkAt(2 * j + 1)]);
    // Looked up beforehand, since the unions must wait for each miss of the cache in turn.
    int[] ends = new int[2 * order.length];
    Parallel.forRange(
        ends.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) ends[i] = linkAt(2 * order[i / 2] + i % 2);
          for (int i = from; i < to; i++) ends[i] = graph.isWhole(ends[i]) ? ends[i] : NONE;
        });
    for (int i = 0; i < order.length; i++) {
      int first = ends[2 * i];
      int second = ends[2 * i + 1];
      if (first == NONE || second == NONE || trees.find(first) == trees.find(second)) continue;
      trees.union(first, second);
      for (int side = 0; side < 2; side++) {
        int half = 2 * order[i] + side;
        nextHalf[half] = firstHalf[ends[2 * i + side]];
        firstHalf[ends[2 * i + side]] = half;
      }
    }
    return trees;
  }

  /** Returns the links that have joints, each after the one that it hangs from. */
  private IntArrayList hang(DisjointSets trees) {
    int[] joined = Indices.where(graph.size(), link -> firstHalf[link] != NONE);
    int[] lowest = new int[joined.length];
    Parallel.forRange(
        joined.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) lowest[i] = trees.find(joined[i]);
        });
    // By a tree's lowest link, which comes first.
    int[] heaviest = new int[graph.size()];
    for (int i = 0; i < joined.length; i++) {
      int link = joined[i];
      if (link == lowest[i] || rank(link) < rank(heaviest[lowest[i]])) heaviest[lowest[i]] = link;
    }
    IntArrayList order = new IntArrayList(joined.length);
    for (int i = 0; i < joined.length; i++) {
      if (joined[i] != lowest[i]) continue;
      order.add(heaviest[joined[i]]);

      for (int next = order.size() - 1; next < order.size(); next++) {
        int link = order.getInt(next);
        for (int half = firstHalf[link]; half != NONE; half = nextHalf[half]) {
          if (half == upward[link]) continue;
          upward[linkAt(half ^ 1)] = half ^ 1;
          order.add(linkAt(half ^ 1));
        }
      }
    }
    return order;
  }

  private long rank(int link) {
    return rank(points[link], looks[link]);
  }

  /** It is lower for a higher key. */
  private static long rank(int key, int tie) {
    return ((long) -key << Integer.SIZE) + tie;
  }

  /** Finds the cuts that leave the highest sum over all groups, each less its cost. */
  private void prune(IntArrayList order, int groupCost) {
    // By link, the best sum below it if it is in a group that is paid for, and if it is in none.
    int[] within = points.clone();
    int[] without = new int[points.length];
    while (!order.isEmpty()) {
      int link = order.popInt();
      if (upward[link] == NONE) continue;
      int parent = linkAt(upward[link] ^ 1);
      int joint = graph.scores[upward[link] / 2];
      int alone = Math.max(without[link], within[link] - groupCost);
      within[parent] += Math.max(alone, within[link] + joint);
      without[parent] += alone;
      if (within[link] + joint > alone) {
        points[parent] += points[link] + joint;
        hasBranch.set(parent);
      } else {
        upward[link] = NONE;
      }
    }
  }

  /**
   * The best groups by their points, among the first that are wanted by descending sum of their
   * links and joints. Several threads ask.
   */
  List<Group> best(int most, int among, Predicate<Group> isWanted) {
    // Groups are many small objects, so the best are made a second time.
    record Scored(int root, int points) {}
    int[] roots = Indices.where(graph.size(), link -> upward[link] == NONE && hasBranch.get(link));
    int[] order = descending(roots.length, i -> points[roots[i]], i -> looks[roots[i]]);
    List<Scored> found = new ArrayList<>();
    for (int from = 0; from < order.length && found.size() < among; from += GROUPS_AT_ONCE) {
      int first = from;
      Parallel.map(
              Math.min(GROUPS_AT_ONCE, order.length - first),
              i -> {
                int root = roots[order[first + i]];
                return Optional.of(groupAt(root))
                    .filter(isWanted)
                    .map(group -> new Scored(root, group.points()));
              })
          .forEach(scored -> scored.ifPresent(found::add));
    }
    List<Scored> best =
        found.stream()
            .limit(among)
            .sorted(Comparator.comparingInt(scored -> -scored.points))
            .limit(most)
            .toList();
    return Parallel.map(best.size(), place -> groupAt(best.get(place).root));
  }

  private Group groupAt(int root) {
    IntArrayList links = IntArrayList.of(root);
    LongSet passing = new LongOpenHashSet();
    for (int next = 0; next < links.size(); next++) {
      int link = links.getInt(next);
      for (int half = firstHalf[link]; half != NONE; half = nextHalf[half]) {
        int below = linkAt(half ^ 1);
        if (upward[below] != (half ^ 1)) continue;
        links.add(below);
        if (graph.isPassedOn[half / 2]) {
          long payee = graph.payees[link];
          passing.add(payee == graph.payers[below] ? payee : graph.payers[link]);
        }
      }
    }

    return new Group(graph, withChords(links), points[root], passing.size());
  }

  /**
   * Adds the links between their accounts that were too weak by themselves, as may close a cycle.
   */
  private IntList withChords(IntList links) {
    LongSet accounts = new LongLinkedOpenHashSet();
    for (int link : links) {
      accounts.add(graph.payers[link]);
      accounts.add(graph.payees[link]);
    }
    IntSet all = new IntLinkedOpenHashSet(links);
    for (long payer : accounts) {
      int link = firstPaid[graph.numberOf(payer)];
      for (int left = Flow.MOST_ACCOUNTS; link != NONE && left > 0; link = nextPaid[link], left--) {
        if (accounts.contains(graph.payees[link])) all.add(link);
      }
    }
    return new IntArrayList(all);
  }

  private static int[] descending(int count, IntUnaryOperator key, IntUnaryOperator tie) {
    long[] keys = new long[count];

    Parallel.forRange(
        count,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            keys[i] = rank(key.applyAsInt(i), tie.applyAsInt(i));
          }
        });
    return KeyOrder.sortInPlace(keys);
  }
}
