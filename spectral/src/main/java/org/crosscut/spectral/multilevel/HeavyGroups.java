package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.components.DisjointSets;
import org.crosscut.spectral.rings.HeavyEdges;

/**
 * Finds small groups that several heavy edges hold together: cycles, chains, stars or any other
 * shape. They are far too small for {@link Regions} to meet by chance.
 *
 * <p>The ranks pick out the few {@link HeavyEdges}, and rank 0 joins them with {@link
 * HeavyLinkage}.
 */
final class HeavyGroups {
  private static final double MOST_HEAVY_SHARE = 0.125;

  /**
   * That share does not go below this, or a thin sparsifier would show fewer rings than its graph.
   */
  private static final int VERTICES_AN_ALLOWED_EDGE = 2;

  private static final int VERTICES_A_HEAVY_EDGE = 8;
  private static final int HEAVY_EDGES_A_GROUP = 32;

  private HeavyGroups() {}

  /**
   * Labels the members of at most a few groups for each cluster with 0, 1, ..., and returns their
   * number. Collective.
   *
   * @param label by slot, with the halo filled on return; only {@link Regions#FREE} vertices join a
   *     group
   */
  static int labelInPlace(Graph graph, double[] degree, int[] label, int k) {

    long all = graph.partition().total();
    long wanted = all / VERTICES_A_HEAVY_EDGE + (long) HEAVY_EDGES_A_GROUP * k;
    long edges = Collectives.sum(graph.team(), graph.entries()) / 2;
    long budget =
        Math.min(
            wanted, Math.max(all / VERTICES_AN_ALLOWED_EDGE, (long) (MOST_HEAVY_SHARE * edges)));
    HeavyEdges heavy =
        HeavyEdges.gatherLinked(graph, degree, budget, v -> label[v] == Regions.FREE);
    int[] members = members(graph, heavy, k, all);
    for (int i : owned(graph, members)) {
      label[members[i] - graph.first()] = members[i + 1];
    }
    graph.refresh(label);
    return groups(members);
  }

  /** The core with {@link Paths} as rings too, new or extended. Collective. */
  static Core withPaths(Graph graph, float[] degree, Votes votes, Core core, int k) {
    int[] label = core.label().clone();

    long all = graph.partition().total();
    HeavyEdges paths = Paths.of(graph, degree, v -> label[v] != Regions.OUT);
    int[] members =
        without(graph, members(graph, paths, k, all), Paths.nearUnevenLinks(graph, degree, votes));
    // A threshold of weight may have cut a path into several rings, which are joined again.
    int first = core.rings();
    IntStream.Builder meetings = IntStream.builder();
    for (int i : owned(graph, members)) {
      int v = members[i] - graph.first();
      if (label[v] >= 0) {
        meetings.add(label[v]).add(first + members[i + 1]);
      }
      label[v] = first + members[i + 1];
    }
    graph.refresh(label);
    int[] met = Collectives.allGather(graph.team(), meetings.build().toArray());
    int count = first + groups(members);
    DisjointSets sets = new DisjointSets(count);
    IntStream.range(0, met.length / 2).forEach(i -> sets.union(met[2 * i], met[2 * i + 1]));
    Numbering rings = Numbering.of(sets, count);
    Arrays.parallelSetAll(label, v -> label[v] < 0 ? label[v] : rings.number()[label[v]]);
    return Core.of(graph, core.trees(), label, rings.count());
  }

  /** The members of the groups in which no owned vertex of any rank is barred. */
  private static int[] without(Graph graph, int[] members, IntPredicate barred) {
    long[] bars = new long[groups(members)];
    for (int i : owned(graph, members)) {
      bars[members[i + 1]] += barred.test(members[i] - graph.first()) ? 1 : 0;
    }
    long[] all = Collectives.sum(graph.team(), bars);
    int[] kept = Indices.where(all.length, group -> all[group] == 0);
    return IntStream.range(0, members.length / 2)
        .filter(i -> all[members[2 * i + 1]] == 0)
        .flatMap(i -> IntStream.of(members[2 * i], Arrays.binarySearch(kept, members[2 * i + 1])))
        .toArray();
  }

  /** On every rank, pairs of a member's global id and its group. */
  private static int[] members(Graph graph, HeavyEdges heavy, int k, long accounts) {
    int[] group =
        HeavyLinkage.groups(heavy, TUNING.ringsACluster() * k, TUNING.mostRingCut() * accounts / k);
    return Collectives.broadcast(
        graph.team(),
        IntStream.range(0, group.length)
            .filter(i -> group[i] >= 0)
            .flatMap(i -> IntStream.of(heavy.ids()[i], group[i]))
            .toArray());
  }

  /** The places of this rank's ids among the pairs. */
  private static int[] owned(Graph graph, int[] members) {
    return Indices.where(
        members.length,
        i -> i % 2 == 0 && graph.partition().owner(members[i]) == graph.team().rank());
  }

  private static int groups(int[] members) {
    return 1 + IntStream.range(0, members.length / 2).map(i -> members[2 * i + 1]).max().orElse(-1);
  }
}
