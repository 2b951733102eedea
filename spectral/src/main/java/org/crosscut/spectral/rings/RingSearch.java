package org.crosscut.spectral.rings;

import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Survey;

/**
 * The search for ring candidates in a whole graph.
 *
 * @param banks the ranges of global ids that the banks hold
 * @param most how many groups to examine
 * @param score by which they are chosen; never negative
 */
public record RingSearch(Partition banks, int most, ToDoubleFunction<Group> score) {
  /** Candidates are ranked by their money, so light edges could not make one of the best. */
  private static final int VERTICES_AN_EDGE = 8;

  /** A small graph is searched whole. */
  private static final int FEWEST_EDGES = 1 << 17;

  /** The weight that accounts have outside the graph. Rank 0 asks once. */
  @FunctionalInterface
  public interface Leaks {
    /** For global ids, ascending. */
    double[] of(int[] accounts);
  }

  /**
   * At rank 0, disjoint groups, the best first; elsewhere, none. Collective.
   *
   * @param label by slot, each vertex's cluster or island, below {@code limit}
   */
  public List<Group> find(Graph graph, Survey survey, int[] label, int limit, Leaks leaks) {
    long all = graph.partition().total();
    long budget = Math.max(FEWEST_EDGES, all / VERTICES_AN_EDGE);
    HeavyEdges heavy = HeavyEdges.heaviest(graph, survey, budget, _ -> true);
    int mostAccounts = Group.mostAccounts(all);
    List<Group> whole =
        new SmallClusters(graph, banks, label, limit, mostAccounts).best(most, score);
    if (graph.team().rank() > 0) return List.of();
    List<Group> found =
        combine(Dendrogram.groups(heavy, banks, mostAccounts), whole)
            .sorted(Comparator.comparingDouble(score).reversed())
            .limit(most)
            .toList();
    int[] members =
        found.stream().flatMapToInt(one -> Arrays.stream(one.members())).sorted().toArray();
    Int2DoubleMap leak = new Int2DoubleOpenHashMap(members, leaks.of(members));
    return new Bystanders(heavy, leak, banks, mostAccounts)
        .qualifying(found).stream().sorted(Comparator.comparingDouble(score).reversed()).toList();
  }

  /**
   * A small cluster may be two rings, or one with bystanders, so it gives way to the linked groups
   * that it meets, if those that improve on it hold half of its money.
   */
  private static Stream<Group> combine(List<Group> linked, List<Group> clusters) {
    Int2IntOpenHashMap linkedOf = new Int2IntOpenHashMap();
    for (int i = 0; i < linked.size(); i++) {
      for (int member : linked.get(i).members()) {
        linkedOf.put(member, i);
      }
    }
    BitSet replaced = new BitSet();
    List<Group> kept = new ArrayList<>();
    for (Group cluster : clusters) {
      int[] met =
          Arrays.stream(cluster.members())
              .filter(linkedOf::containsKey)
              .map(linkedOf::get)
              .distinct()
              .toArray();
      double better =
          Arrays.stream(met)
              .mapToObj(linked::get)
              .filter(group -> improves(group, cluster))
              .mapToDouble(Group::inside)
              .sum();
      if (2 * better < cluster.inside()) {
        Arrays.stream(met).forEach(replaced::set);
        kept.add(cluster);
      }
    }
    return Stream.concat(
        IntStream.range(0, linked.size()).filter(i -> !replaced.get(i)).mapToObj(linked::get),
        kept.stream());
  }

  /**
   * A linked group is picked for its edges in the sample, so raw edges may show it to be leakier.
   * One that only just qualifies would then be dropped, and the cluster lost with it.
   */
  private static boolean improves(Group linked, Group cluster) {
    return linked.kept() >= cluster.kept()
        || (linked.isSure() && linked.inside() < cluster.inside());
  }
}
