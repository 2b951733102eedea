package org.crosscut.spectral.sparsify;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Remote;

/**
 * Disjoint sets of a graph's vertices, across ranks. A set is named by the global id of one member,
 * whose owner keeps its totals. Each rank numbers the sets that it sees. All that communicates is
 * collective.
 */
final class Sets {
  private final Graph graph;
  private final int[] numberOfSlot;
  private final int[] names;
  private final Remote owners;

  private Sets(Graph graph, int[] numberOfSlot, int[] names) {
    this.graph = graph;
    this.numberOfSlot = numberOfSlot;
    this.names = names;
    this.owners = new Remote(graph.team(), graph.partition(), names);
  }

  static Sets singletons(Graph graph) {
    int[] numbers = new int[graph.slots()];
    Arrays.setAll(numbers, slot -> slot);
    int[] names = new int[graph.slots()];
    Arrays.setAll(names, graph::globalId);
    return new Sets(graph, numbers, names);
  }

  int count() {
    return names.length;
  }

  int[] numberOfSlot() {
    return numberOfSlot;
  }

  int name(int number) {
    return names[number];
  }

  /** Each set's sum over all ranks, given this rank's part of it. */
  double[] sum(double[] bySet) {
    double[] owned = new double[graph.owned()];
    owners.addTo(owned, bySet);
    return owners.fetch(owned);
  }

  /** Each set's largest value on any rank. */
  int[] max(int[] bySet) {
    int[] owned = new int[graph.owned()];
    Arrays.fill(owned, Integer.MIN_VALUE);
    owners.combineInto(owned, bySet, Math::max);
    return owners.fetch(owned);
  }

  /**
   * Joins each set with the one that it names, which may be itself. Two sets may name each other,
   * but there is no longer cycle.
   */
  Sets merge(int[] partner) {
    int[] root = partner.clone();
    int[] beyond = follow(root);
    for (int set = 0; set < root.length; set++) {
      root[set] = beyond[set] == names[set] ? Math.min(names[set], root[set]) : beyond[set];
    }
    for (boolean moved = true; moved; root = beyond) {
      beyond = follow(root);
      moved = Collectives.max(graph.team(), Arrays.equals(root, beyond) ? 0L : 1L) > 0;
    }
    return renumber(root);
  }

  /** One step of pointer jumping: where the set that each set points to points. */
  private int[] follow(int[] pointer) {
    int[] owned = new int[graph.owned()];
    for (int set = 0; set < names.length; set++) {
      int slot = names[set] - graph.first();
      if (slot >= 0 && slot < owned.length) {
        owned[slot] = pointer[set];
      }
    }
    return new Remote(graph.team(), graph.partition(), pointer).fetch(owned);
  }

  private Sets renumber(int[] root) {
    Int2IntOpenHashMap numbers = new Int2IntOpenHashMap(root.length / 4);
    int[] merged = new int[root.length];
    int[] newNames = new int[root.length];
    for (int set = 0; set < root.length; set++) {
      numbers.putIfAbsent(root[set], numbers.size());
      merged[set] = numbers.get(root[set]);
      newNames[merged[set]] = root[set];
    }
    int[] bySlot = new int[graph.slots()];
    Sweep.upTo(bySlot.length, slot -> bySlot[slot] = merged[numberOfSlot[slot]]);
    return new Sets(graph, bySlot, Arrays.copyOf(newNames, numbers.size()));
  }
}
