package org.crosscut.spectral.components;

import java.util.Arrays;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Survey;
import org.jspecify.annotations.Nullable;

/**
 * The components that are published whole: those with fewer than n / (10 k) accounts, and those not
 * among the k largest. Of equal components, the one with the lowest id counts as the larger.
 *
 * @param members the owned vertices that are on islands, ascending
 * @param number for each of those, its island's number from 0
 * @param count the number of islands
 * @param clusteredVertices the number of vertices in the other components
 * @param clusteredComponents the number of those components, at most k
 */
public record Islands(
    int[] members, int[] number, int count, long clusteredVertices, int clusteredComponents) {
  private static final int CLUSTERED = -1;

  /** Finds the islands. Collective. */
  public static Islands split(Graph graph, int k) {
    return split(graph, Survey.ofOwned(graph), k, null, () -> {});
  }

  /**
   * The same.
   *
   * @param ahead has read all rows, if there is one
   * @param meanwhile may use the team, while other threads read the rows
   */
  public static Islands split(
      Graph graph, Survey survey, int k, @Nullable Flood ahead, Runnable meanwhile) {
    Team team = graph.team();
    Components components = Components.find(graph, survey, ahead, meanwhile);
    int[] root = components.root();
    int giant = components.giant();
    Roots rest = Roots.of(graph, root, components.outside());
    int[] ones = new int[rest.vertices().length];
    Arrays.fill(ones, 1);
    int vertices = graph.partition().total();
    long outsideGiant = Collectives.sum(team, (long) ones.length);
    // By root, first its component's accounts and then its number.
    int[] number = new int[graph.owned()];
    rest.combineIntoRoots(number, ones, 0, Math::addExact);

    boolean ownsGiant = graph.partition().owner(giant) == team.rank() && graph.owned() > 0;
    int[] ownRoots =
        IntStream.concat(
                Arrays.stream(rest.vertices()).filter(v -> root[v] - 1 == graph.first() + v),
                ownsGiant ? IntStream.of(giant - graph.first()) : IntStream.empty())
            .sorted()
            .toArray();
    if (ownsGiant) {
      number[giant - graph.first()] = Math.toIntExact(vertices - outsideGiant);
    }
    int[] clustered = largest(graph, ownRoots, number, vertices, k);
    int count = numberRoots(graph, ownRoots, clustered, number);

    rest.copyFromRootsInPlace(number);
    long ofGiant = ownsGiant ? number[giant - graph.first()] : CLUSTERED;
    int giantNumber = (int) Collectives.max(team, ofGiant);
    IntUnaryOperator numberOf = v -> root[v] == Components.GIANT ? giantNumber : number[v];
    int[] members =
        (giantNumber == CLUSTERED
                ? Arrays.stream(rest.vertices())
                : IntStream.range(0, graph.owned()))
            .filter(v -> numberOf.applyAsInt(v) != CLUSTERED)
            .toArray();
    return new Islands(
        members,
        Arrays.stream(members).map(numberOf).toArray(),
        count,
        vertices - Collectives.sum(team, members.length),
        clustered.length);
  }

  /** Gives each island's slots its number plus {@code first}. Collective. */
  public void labelInPlace(Graph graph, int[] label, int first) {
    for (int i = 0; i < members.length; i++) {
      label[members[i]] = first + number[i];
    }
    graph.refreshChanged(label, Arrays.stream(members)::forEach);
  }

  /**
   * Clusters the graph without its islands, each of which would add an eigenvalue of zero. Returns
   * labels by slot, with -1 on islands. Collective.
   */
  public int[] apart(Graph graph, Function<Graph, int[]> clustering) {
    long[] onIsland = Marks.of(graph.owned(), members);
    int[] kept = Indices.where(graph.owned(), v -> !Marks.has(onIsland, v));
    Partition partition = Partition.ofCounts(graph.team(), kept.length);
    int[] label = new int[graph.slots()];
    Arrays.fill(label, -1);
    for (int i = 0; i < kept.length; i++) {
      label[kept[i]] = partition.first(graph.team().rank()) + i;
    }
    graph.refresh(label);
    int[] found = clustering.apply(graph.contract(label, partition));
    for (int i = 0; i < kept.length; i++) {
      label[kept[i]] = found[i];
    }
    graph.refresh(label);
    return label;
  }

  /** The roots of the clustered components, ascending. At most 10 k are big enough to be sent. */
  private static int[] largest(Graph graph, int[] ownRoots, int[] size, long totalAccounts, int k) {
    long least = Math.max(1, Math.ceilDiv(totalAccounts, 10L * k));
    long[] bigEnough =
        Arrays.stream(ownRoots)
            .filter(v -> size[v] >= least)
            .mapToLong(v -> (long) -size[v] << 32 | graph.globalId(v))
            .toArray();
    long[] all = Collectives.gather(graph.team(), bigEnough);
    return Collectives.broadcast(
        graph.team(),
        Arrays.stream(all).sorted().limit(k).mapToInt(key -> (int) key).sorted().toArray());
  }

  /** Numbers the roots that are not clustered, in id order; returns how many all ranks have. */
  private static int numberRoots(Graph graph, int[] ownRoots, int[] clustered, int[] number) {
    Arrays.stream(ownRoots).forEach(v -> number[v] = CLUSTERED);
    int[] islandRoots =
        Arrays.stream(ownRoots)
            .filter(v -> Arrays.binarySearch(clustered, graph.globalId(v)) < 0)
            .toArray();
    Partition numbers = Partition.ofCounts(graph.team(), islandRoots.length);
    for (int i = 0; i < islandRoots.length; i++) {
      number[islandRoots[i]] = numbers.first(graph.team().rank()) + i;
    }
    return numbers.total();
  }
}
