package org.crosscut.spectral.lasting;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.SmallGraphs;
import org.crosscut.spectral.Solution;
import org.crosscut.spectral.Solved;
import org.crosscut.spectral.Solver;
import org.junit.jupiter.api.Test;

/** On a cycle, every way to cut four equal arcs is as good as any other. */
class LastingIdsTest {
  private static final int K = 4;
  private static final int ARC = 50;
  private static final int VERTICES = K * ARC;
  private static final IntUnaryOperator ARCS = v -> v / ARC;
  private static final IntUnaryOperator TURNED = v -> (v + 20) % VERTICES / ARC;

  @Test
  void theSamePartitionGetsItsOldIdsBack() {
    assertArrayEquals(all(ARCS), carryOn(v -> K - 1 - v / ARC, ARCS));
  }

  @Test
  void anEquallyGoodPartitionDoesNotReplaceTheOld() {
    assertArrayEquals(all(ARCS), carryOn(TURNED, ARCS));
  }

  @Test
  void aBetterPartitionDoes() {
    IntUnaryOperator strayPiece = v -> v >= 110 && v < 120 ? 0 : v / ARC;
    assertArrayEquals(all(TURNED), carryOn(TURNED, strayPiece));
  }

  /** One of 100 sorted conductances is too few for the mean or the ranks to notice. */
  @Test
  void aNewTightClusterJoinsTheOldPartition() {
    int k = 100;
    int vertices = 200 * k;
    EdgeList edges = new EdgeList();
    SplittableRandom random = new SplittableRandom(3);
    IntStream.range(0, 4 * vertices)
        .forEach(i -> edges.add(i / 4, (i / 4 + random.nextInt(1, 100)) % vertices, 100));
    int[] night = Solved.labels(1, vertices, edges, k, Method.MULTILEVEL, 1);
    int[] ring = IntStream.range(0, 12).map(i -> 1600 * i).toArray();
    IntStream.range(0, 12).forEach(i -> edges.add(ring[i], ring[(i + 1) % 12], 10_000));

    int[] label =
        SmallGraphs.byVertex(
            2,
            vertices,
            edges,
            graph -> {
              int[] before =
                  Arrays.copyOfRange(night, graph.first(), graph.first() + graph.owned());
              Solution fresh = Solver.solve(graph, k, Method.MULTILEVEL, 2, Progress.NONE);
              Solution matched = LastingIds.match(graph, fresh, before, k);
              return LastingIds.steady(graph, matched, before, k, 2).label();
            });

    assertArrayEquals(
        ring, IntStream.range(0, vertices).filter(v -> label[v] == label[0]).toArray());
    long stayed = IntStream.range(0, vertices).filter(v -> label[v] == night[v]).count();
    assertTrue(stayed > 0.9 * vertices, stayed + " accounts kept their id");
  }

  /** The old partition has the better mean, but its best cluster cuts 1.78 times as much. */
  @Test
  void anOldPartitionThatIsFarWorseAtOneRankGivesWay() {
    IntUnaryOperator fresh = v -> v < 89 ? 0 : 1 + (v - 89) / 37;
    int[] label = carryOn(fresh, ARCS);
    assertEquals(89, Arrays.stream(label).filter(id -> id == label[0]).count());
  }

  @Test
  void anOldPartitionWithTooFewClustersIsOnlyMatched() {
    int[] label = carryOn(ARCS, v -> v < 3 * ARC ? 2 : 0);
    assertEquals(K, Arrays.stream(label).distinct().count());
    assertEquals(List.of(2, 0), List.of(label[0], label[VERTICES - 1]));
  }

  @Test
  void clustersAndIslandsEachKeepTheirRangeOfIdsWhateverCameBefore() {
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int k = random.nextInt(1, 6);
      int limit = k + random.nextInt(4);
      Overlaps overlaps =
          new Overlaps(
              random.ints(9, 0, limit).toArray(), random.ints(9, -1, 12).toArray(), new int[9]);
      int[] id = Matching.ids(overlaps, k, limit);
      Arrays.sort(id, 0, k);
      Arrays.sort(id, k, limit);
      assertArrayEquals(IntStream.range(0, limit).toArray(), id, "seed " + seed);
    }
  }

  private static int[] all(IntUnaryOperator label) {
    return IntStream.range(0, VERTICES).map(label).toArray();
  }

  private static int[] carryOn(IntUnaryOperator fresh, IntUnaryOperator earlier) {
    EdgeList cycle = new EdgeList();
    IntStream.range(0, VERTICES).forEach(v -> cycle.add(v, (v + 1) % VERTICES, 1));
    return LocalTeams.run(
            3,
            team -> {
              List<EdgeList> mine = team.rank() == 0 ? List.of(cycle) : List.of();
              Graph graph = Graph.build(team, Partition.even(VERTICES, team.size()), mine);
              int[] ids = IntStream.range(0, graph.slots()).map(graph::globalId).toArray();
              int[] before = Arrays.stream(ids, 0, graph.owned()).map(earlier).toArray();

              Solution now = new Solution(Arrays.stream(ids).map(fresh).toArray(), 0);
              Solution matched = LastingIds.match(graph, now, before, K);
              int[] label = LastingIds.steady(graph, matched, before, K, 1).label();
              return Collectives.gather(team, Arrays.copyOf(label, graph.owned()));
            })
        .getFirst();
  }
}
