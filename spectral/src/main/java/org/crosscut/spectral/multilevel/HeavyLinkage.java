package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.crosscut.graph.EdgeList;
import org.crosscut.spectral.components.DisjointSets;
import org.crosscut.spectral.rings.HeavyEdges;
import org.crosscut.spectral.tuning.Tuning;

/**
 * Single-linkage clustering of a few heavy edges, keeping the groups that look like rings.
 *
 * <p>What tells a ring from a one-off payment is the <em>effective number of edges</em>, (sum of
 * w)^2 / (sum of w^2): near 1 when one edge carries everything, and the true count when all are
 * alike.
 */
final class HeavyLinkage {

  private static final int PRUNING_ROUNDS = 3;

  private final Tuning tuning;
  private final EdgeList edges;
  private final double[] degree;

  /** By vertex: the name of its group, or -1. The arrays below are by that name. */
  private final int[] group;

  private final int[] members;
  private final double[] inside;
  private final double[] squares;
  private final double[] volume;
  private final boolean[] cyclic;

  private HeavyLinkage(EdgeList edges, double[] degree, Tuning tuning) {
    this.tuning = tuning;
    this.edges = edges;
    this.degree = degree;
    this.group = new int[degree.length];
    this.members = new int[degree.length];
    this.inside = new double[degree.length];
    this.squares = new double[degree.length];
    this.volume = degree.clone();
    this.cyclic = new boolean[degree.length];
  }

  /**
   * Each vertex's group, or -1. At most {@code most} groups, numbered by ascending conductance.
   *
   * @param mostCut in a group's own mean degrees. Where amounts are wide, heavy edges link whole
   *     communities by chance, and a ring is never split again.
   */
  static int[] groups(HeavyEdges heavy, int most, double mostCut, Tuning tuning) {
    HeavyLinkage linkage = new HeavyLinkage(heavy.edges(), heavy.degree(), tuning);
    linkage.link(heavy.heaviestFirst());
    for (int round = 0; round < PRUNING_ROUNDS; round++) {
      linkage.prune();
    }
    return linkage.best(most, mostCut);
  }

  private void link(int[] order) {
    DisjointSets sets = new DisjointSets(degree.length);
    Arrays.fill(members, 1);
    for (int i : order) {
      int a = sets.find(edges.from()[i]);
      int b = sets.find(edges.to()[i]);
      double weight = edges.weight()[i];
      if (a == b) {
        addInside(a, weight);
        cyclic[a] = true;
      } else if (mayJoin(a, b, weight)) {
        sets.union(a, b);
        int joined = sets.find(a);
        members[joined] = members[a] + members[b];
        inside[joined] = inside[a] + inside[b];
        squares[joined] = squares[a] + squares[b];
        volume[joined] = volume[a] + volume[b];
        cyclic[joined] = cyclic[a] || cyclic[b];
        addInside(joined, weight);
      }
    }
    Arrays.setAll(group, sets::find);
  }

  private void addInside(int name, double weight) {
    inside[name] += weight;
    squares[name] += weight * weight;
  }

  private boolean hasSeveralEdges(int name) {
    return inside[name] > 0
        && inside[name] * inside[name] >= tuning.fewestRingEdges() * squares[name];
  }

  /** Sampling can make one small payment between two finished rings look heavy. */
  private boolean mayJoin(int a, int b, double weight) {
    boolean bothFinished = cyclic[a] && cyclic[b] && isRing(a) && isRing(b);
    // Linking goes on beyond a ring's size, so that a piece of some larger body is too large to
    // pass.
    return members[a] + members[b] <= 2 * tuning.mostInRing()
        && takes(a, weight)
        && takes(b, weight)
        && !bothFinished;
  }

  /** The fewer the members, the likelier a low conductance is by chance. */
  private boolean isRing(int name) {
    return members[name] >= tuning.fewestInRing()
        && members[name] <= tuning.mostInRing()
        && hasSeveralEdges(name)
        && conductance(name) + 1.0 / members[name] <= tuning.mostRingConductance();
  }

  private double conductance(int name) {
    return 1 - 2 * inside[name] / volume[name];
  }

  private boolean takes(int name, double weight) {
    return !hasSeveralEdges(name) || tuning.ringGap() * weight * inside[name] >= squares[name];
  }

  private boolean isInside(int edge) {
    int name = group[edges.from()[edge]];
    return name >= 0 && name == group[edges.to()[edge]];
  }

  /**
   * Drops members with far more weight outside, such as a busy account that was paid once. The end
   * of a chain has about half, and stays.
   */
  private void prune() {
    double[] kept = new double[degree.length];
    for (int i = 0; i < edges.size(); i++) {
      if (isInside(i)) {
        kept[edges.from()[i]] += edges.weight()[i];
        kept[edges.to()[i]] += edges.weight()[i];
      }
    }
    Arrays.setAll(group, v -> kept[v] > tuning.pathShare() * degree[v] ? group[v] : -1);
  }

  private int[] best(int most, double mostCut) {
    Arrays.fill(members, 0);
    Arrays.fill(inside, 0);
    Arrays.fill(squares, 0);
    Arrays.fill(volume, 0);
    for (int v = 0; v < degree.length; v++) {
      if (group[v] >= 0) {
        members[group[v]]++;
        volume[group[v]] += degree[v];
      }
    }
    IntStream.range(0, edges.size())
        .filter(this::isInside)
        .forEach(i -> addInside(group[edges.from()[i]], edges.weight()[i]));
    int[] chosen =
        IntStream.range(0, degree.length)
            .filter(name -> isRing(name) && conductance(name) * members[name] <= mostCut)
            .boxed()
            .sorted(Comparator.comparingDouble(this::conductance))
            .limit(most)
            .mapToInt(name -> name)
            .toArray();
    int[] number = new int[degree.length];
    Arrays.fill(number, -1);
    for (int i = 0; i < chosen.length; i++) {
      number[chosen[i]] = i;
    }
    return Arrays.stream(group).map(name -> name < 0 ? -1 : number[name]).toArray();
  }
}
