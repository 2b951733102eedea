package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.rings.HeavyEdges;
import org.crosscut.spectral.rings.Ungrouped;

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
  static int labelInPlace(Graph whole, int[] accounts, double[] degree, int[] label, int k) {
    Graph graph = Ungrouped.of(whole, accounts);
    long all = Collectives.sum(graph.team(), Indices.sum(accounts));
    long wanted = all / VERTICES_A_HEAVY_EDGE + (long) HEAVY_EDGES_A_GROUP * k;
    long edges = Collectives.sum(graph.team(), graph.entries()) / 2;
    long budget =
        Math.min(
            wanted, Math.max(all / VERTICES_AN_ALLOWED_EDGE, (long) (MOST_HEAVY_SHARE * edges)));
    HeavyEdges heavy =
        HeavyEdges.gatherLinked(graph, degree, budget, v -> label[v] == Regions.FREE);
    return labelInPlace(graph, members(heavy, k, all), label, 0);
  }

  /** The core with {@link Paths} as rings too, new or extended. Collective. */
  static Core withPaths(Graph whole, int[] accounts, float[] degree, Core core, int k) {
    int[] label = core.label().clone();
    Graph graph = Ungrouped.of(whole, accounts);
    long all = Collectives.sum(graph.team(), Indices.sum(accounts));
    HeavyEdges paths = Paths.of(graph, degree, v -> label[v] != Regions.OUT);
    int rings = labelInPlace(graph, members(paths, k, all), label, core.rings());
    return Core.of(graph, core.trees(), label, rings);
  }

  /**
   * A group that meets one of the {@code rings} there are adds its free members to it, and any
   * other is a new one. Returns the number of rings.
   */
  private static int labelInPlace(Graph graph, int[] atRankZero, int[] label, int rings) {
    int[] members = Collectives.broadcast(graph.team(), atRankZero);
    int pairs = members.length / 2;
    int[] own =
        Indices.where(pairs, i -> graph.partition().owner(members[2 * i]) == graph.team().rank());
    long[] ring =
        new long[1 + IntStream.range(0, pairs).map(i -> members[2 * i + 1]).max().orElse(-1)];
    Arrays.fill(ring, Regions.FREE);
    for (int i : own) {
      int group = members[2 * i + 1];
      ring[group] = Math.max(ring[group], label[members[2 * i] - graph.first()]);
    }
    ring = rings == 0 ? ring : Collectives.reduce(graph.team(), ring, Math::max);
    int count = rings;
    for (int group = 0; group < ring.length; group++) {
      ring[group] = ring[group] == Regions.FREE ? count++ : ring[group];
    }
    for (int i : own) {
      int v = members[2 * i] - graph.first();
      label[v] = label[v] == Regions.FREE ? (int) ring[members[2 * i + 1]] : label[v];
    }
    graph.refresh(label);
    return count;
  }

  /** At rank 0, pairs of a member's global id and its group. */
  private static int[] members(HeavyEdges heavy, int k, long accounts) {
    int[] group =
        HeavyLinkage.groups(heavy, TUNING.ringsACluster() * k, TUNING.mostRingCut() * accounts / k);
    return IntStream.range(0, group.length)
        .filter(i -> group[i] >= 0)
        .flatMap(i -> IntStream.of(heavy.ids()[i], group[i]))
        .toArray();
  }
}
