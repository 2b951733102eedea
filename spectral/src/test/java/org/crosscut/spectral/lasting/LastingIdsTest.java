package org.crosscut.spectral.lasting;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.Solution;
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
              int[] accounts = Arrays.stream(before).map(_ -> 1).toArray();
              Solution now = new Solution(Arrays.stream(ids).map(fresh).toArray(), 0);
              Solution matched =
                  LastingIds.match(
                      graph,
                      IntStream.generate(() -> 1).limit(graph.owned()).toArray(),
                      now,
                      before,
                      K);
              int[] label = LastingIds.steady(graph, accounts, matched, before, K, 1).label();
              return Collectives.gather(team, Arrays.copyOf(label, graph.owned()));
            })
        .getFirst();
  }
}
