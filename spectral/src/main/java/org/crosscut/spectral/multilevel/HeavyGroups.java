package org.crosscut.spectral.multilevel;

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
   * Labels the members of at most {@code most} groups with 0, 1, ..., and returns their number.
   * Collective.
   *
   * @param label by slot, with the halo filled on return; only {@link Regions#FREE} vertices join a
   *     group
   */
  static int labelInPlace(Graph whole, int[] accounts, double[] degree, int[] label, int most) {
    Graph graph = Ungrouped.of(whole, accounts);
    long all = Collectives.sum(graph.team(), Indices.sum(accounts));
    long wanted = all / VERTICES_A_HEAVY_EDGE + (long) HEAVY_EDGES_A_GROUP * most;
    long edges = Collectives.sum(graph.team(), graph.entries()) / 2;
    long budget =
        Math.min(
            wanted, Math.max(all / VERTICES_AN_ALLOWED_EDGE, (long) (MOST_HEAVY_SHARE * edges)));
    HeavyEdges heavy =
        HeavyEdges.gatherLinked(graph, degree, budget, v -> label[v] == Regions.FREE);
    return labelInPlace(graph, heavy, label, 0, most);
  }

  /** The core with at most so many more rings, which are {@link Paths}. Collective. */
  static Core withPaths(Graph whole, int[] accounts, float[] degree, Core core, int most) {
    int[] label = core.label().clone();
    Graph graph = Ungrouped.of(whole, accounts);
    HeavyEdges paths = Paths.of(graph, degree, v -> label[v] == Regions.FREE);
    int rings = labelInPlace(graph, paths, label, core.rings(), most);
    return Core.of(graph, core.trees(), label, rings);
  }

  /** Numbers the groups from {@code first} on, and returns the next number. */
  private static int labelInPlace(Graph graph, HeavyEdges heavy, int[] label, int first, int most) {
    int[] members = Collectives.broadcast(graph.team(), members(heavy, most));
    int groups = 0;
    for (int i = 0; i < members.length; i += 2) {
      int v = members[i] - graph.first();
      if (v >= 0 && v < graph.owned()) {
        label[v] = first + members[i + 1];
      }
      groups = Math.max(groups, members[i + 1] + 1);
    }
    graph.refresh(label);
    return first + groups;
  }

  /** At rank 0, pairs of a member's global id and its group. */
  private static int[] members(HeavyEdges heavy, int most) {
    int[] group = HeavyLinkage.groups(heavy, most);
    return IntStream.range(0, group.length)
        .filter(i -> group[i] >= 0)
        .flatMap(i -> IntStream.of(heavy.ids()[i], group[i]))
        .toArray();
  }
}
