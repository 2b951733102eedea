package org.crosscut.spectral.multilevel;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.components.DisjointSets;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Survey;
import org.crosscut.spectral.rings.HeavyEdges;
import org.crosscut.spectral.tuning.Tuning;

/**
 * Finds small groups that several heavy edges hold together: cycles, chains, stars or any other
 * shape. They are far too small for {@link Regions} to meet by chance.
 *
 * <p>The ranks pick out the few {@link HeavyEdges}, and rank 0 joins them with {@link
 * HeavyLinkage}.
 */
record HeavyGroups(Graph graph, Survey survey, int k, Tuning tuning) {
  private static final double MOST_HEAVY_SHARE = 0.125;

  /**
   * That share does not go below this, or a thin sparsifier would show fewer rings than its graph.
   */
  private static final int VERTICES_AN_ALLOWED_EDGE = 2;

  private static final int VERTICES_A_HEAVY_EDGE = 8;
  private static final int HEAVY_EDGES_A_GROUP = 32;

  /**
   * A core with at most a few groups for each cluster as its rings. Collective.
   *
   * @param takesPart marks the owned vertices that are in no tree or island
   */
  Core core(DanglingTrees trees, long[] takesPart) {
    long all = graph.partition().total();
    long wanted = all / VERTICES_A_HEAVY_EDGE + (long) HEAVY_EDGES_A_GROUP * k;
    long edges = Collectives.sum(graph.team(), graph.entryCount()) / 2;
    long budget =
        Math.min(
            wanted, Math.max(all / VERTICES_AN_ALLOWED_EDGE, (long) (MOST_HEAVY_SHARE * edges)));
    int[] members =
        members(HeavyEdges.heaviest(graph, survey, budget, v -> Marks.has(takesPart, v)));
    Int2IntMap ring = new Int2IntOpenHashMap();
    for (int i : owned(members)) {
      ring.put(members[i] - graph.first(), members[i + 1]);
    }
    return Core.of(graph, trees, takesPart, ring, groups(members));
  }

  /** The core with {@link Paths} as rings too, new or extended. Collective. */
  Core withPaths(Core core, Votes votes) {
    Paths paths = new Paths(graph, survey, tuning.pathShare());
    int[] members = without(members(paths.edges(core.takesPart())), paths.nearUnevenLinks(votes));
    Int2IntMap ring = new Int2IntOpenHashMap(core.inRings(), core.ringOf());
    // A threshold of weight may have cut a path into several rings, which are joined again.
    int first = core.rings();
    IntStream.Builder meetings = IntStream.builder();
    for (int i : owned(members)) {
      int v = members[i] - graph.first();
      if (ring.containsKey(v)) {
        meetings.add(ring.get(v)).add(first + members[i + 1]);
      }
      ring.put(v, first + members[i + 1]);
    }
    int[] met = Collectives.allGather(graph.team(), meetings.build().toArray());
    int count = first + groups(members);
    DisjointSets sets = new DisjointSets(count);
    IntStream.range(0, met.length / 2).forEach(i -> sets.union(met[2 * i], met[2 * i + 1]));
    Numbering rings = Numbering.of(sets, count);
    ring.int2IntEntrySet().forEach(member -> member.setValue(rings.number()[member.getIntValue()]));
    return Core.of(graph, core.trees(), core.takesPart(), ring, rings.count());
  }

  /** The members of the groups in which no owned vertex of any rank is barred. */
  private int[] without(int[] members, long[] barred) {
    long[] bars = new long[groups(members)];
    for (int i : owned(members)) {
      bars[members[i + 1]] += Marks.has(barred, members[i] - graph.first()) ? 1 : 0;
    }
    long[] all = Collectives.sum(graph.team(), bars);
    int[] kept = Indices.where(all.length, group -> all[group] == 0);
    return IntStream.range(0, members.length / 2)
        .filter(i -> all[members[2 * i + 1]] == 0)
        .flatMap(i -> IntStream.of(members[2 * i], Arrays.binarySearch(kept, members[2 * i + 1])))
        .toArray();
  }

  /** On every rank, pairs of a member's global id and its group. */
  private int[] members(HeavyEdges heavy) {
    int[] group =
        HeavyLinkage.groups(
            heavy,
            tuning.ringsACluster() * k,
            tuning.mostRingCut() * graph.partition().total() / k,
            tuning);
    return Collectives.broadcast(
        graph.team(),
        IntStream.range(0, group.length)
            .filter(i -> group[i] >= 0)
            .flatMap(i -> IntStream.of(heavy.ids()[i], group[i]))
            .toArray());
  }

  /** The places of this rank's ids among the pairs. */
  private int[] owned(int[] members) {
    return Indices.where(
        members.length,
        i -> i % 2 == 0 && graph.partition().owner(members[i]) == graph.team().rank());
  }

  private static int groups(int[] members) {
    return 1 + IntStream.range(0, members.length / 2).map(i -> members[2 * i + 1]).max().orElse(-1);
  }
}
