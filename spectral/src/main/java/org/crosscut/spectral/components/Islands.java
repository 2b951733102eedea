package org.crosscut.spectral.components;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Team;

/**
 * The components that are published whole: those with fewer than n / (10 k) accounts, and those not
 * among the k largest. Of equal components, the one with the lowest id counts as the larger.
 *
 * @param number for each slot, its island's number from 0, or {@link #CLUSTERED}
 * @param count the number of islands
 * @param clusteredVertices the number of vertices in the other components
 * @param clusteredComponents the number of those components, at most k
 */
public record Islands(int[] number, int count, long clusteredVertices, int clusteredComponents) {
  public static final int CLUSTERED = -1;

  /**
   * Finds the islands. Collective.
   *
   * @param accounts for each owned vertex, the accounts that it stands for
   */
  public static Islands split(Graph graph, int[] accounts, int k) {
    Team team = graph.team();
    int[] root = Components.of(graph);
    Roots roots = Roots.of(graph, root);
    int[] shares = new int[roots.count()];
    long ownAccounts = 0;
    for (int vertex = 0; vertex < graph.owned(); vertex++) {
      shares[roots.indexOfVertex()[vertex]] += accounts[vertex];
      ownAccounts += accounts[vertex];
    }
    int[] size = new int[graph.owned()];
    roots.remote().combineInto(size, shares, Math::addExact);
    int[] clustered = largest(graph, size, Collectives.sum(team, ownAccounts), k);

    int[] number = new int[graph.slots()];
    for (int id : clustered) {
      if (graph.partition().owner(id) == team.rank()) {
        number[id - graph.first()] = CLUSTERED;
      }
    }
    int count = numberRoots(graph, root, number);
    roots.copyFromRootsInPlace(number);
    graph.refresh(number);
    long ownClustered = Arrays.stream(number, 0, graph.owned()).filter(n -> n == CLUSTERED).count();
    return new Islands(number, count, Collectives.sum(team, ownClustered), clustered.length);
  }

  /** The roots of the clustered components. At most 10 k are big enough, so all can be gathered. */
  private static int[] largest(Graph graph, int[] size, long totalAccounts, int k) {
    long least = Math.max(1, Math.ceilDiv(totalAccounts, 10L * k));
    LongArrayList bigEnough = new LongArrayList();
    for (int vertex = 0; vertex < size.length; vertex++) {
      if (size[vertex] >= least) {
        bigEnough.add((long) -size[vertex] << 32 | graph.globalId(vertex));
      }
    }
    long[] all = Collectives.allGather(graph.team(), bigEnough.toLongArray());
    return Arrays.stream(all).sorted().limit(k).mapToInt(key -> (int) key).toArray();
  }

  /** Numbers the roots that are not marked as clustered, in id order; returns how many. */
  private static int numberRoots(Graph graph, int[] root, int[] number) {
    int[] islandRoots =
        IntStream.range(0, graph.owned())
            .filter(vertex -> root[vertex] == graph.globalId(vertex) && number[vertex] != CLUSTERED)
            .toArray();
    int[] counts = Collectives.allGather(graph.team(), new int[] {islandRoots.length});
    int next = Arrays.stream(counts, 0, graph.team().rank()).sum();
    for (int vertex : islandRoots) {
      number[vertex] = next++;
    }
    return Arrays.stream(counts).sum();
  }
}
