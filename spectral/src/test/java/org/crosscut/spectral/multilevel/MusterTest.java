package org.crosscut.spectral.multilevel;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.tuning.Tuning;
import org.junit.jupiter.api.Test;

class MusterTest {
  private static final int BLOCK = 70_016;
  private static final int ROWS = 3 * BLOCK;

  /** Three blocks. An account of the first pays its own part, but for a share of its payments. */
  private static Optional<Tile.Found> search(IntUnaryOperator part, double across) {
    return search(part, across, BLOCK);
  }

  private static Optional<Tile.Found> search(IntUnaryOperator part, double across, int cluster) {
    SplittableRandom random = new SplittableRandom(1);
    EdgeList edges = new EdgeList();
    for (int payment = 0; payment < 4 * ROWS; payment++) {
      int payer = payment % ROWS;
      boolean isAlike = payer >= BLOCK || random.nextDouble() >= across;
      int payee;
      do {
        payee = payer - payer % BLOCK + random.nextInt(BLOCK);
      } while (payer < BLOCK && isAlike != (part.applyAsInt(payee) == part.applyAsInt(payer)));
      edges.add(payer, payment % 101 == 0 ? random.nextInt(ROWS) : payee, 1 + random.nextInt(9));
    }
    Graph graph = Graph.build(Team.SOLO, Partition.even(ROWS, 1), List.of(edges));
    return Muster.search(
        graph.rows(), new Tiles.Cut(0, ROWS, cluster, BLOCK, ROWS), Tuning.DEFAULT, 1);
  }

  @Test
  void clearCommunitiesAreFoundWhole() {
    Tile.Found found = search(_ -> 0, 0).orElseThrow();
    short[] label = found.community();
    assertEquals(3, found.count());
    assertEquals(3, IntStream.range(0, 3).map(b -> label[b * BLOCK + 9]).distinct().count());
    long alike = IntStream.range(0, ROWS).filter(v -> label[v] == label[v - v % BLOCK + 9]).count();
    assertTrue(alike > 0.999 * ROWS, alike + " rows have their block's label");
    assertTrue(Arrays.stream(found.sure()).map(Long::bitCount).sum() == ROWS / Long.SIZE);
  }

  @Test
  void aBlockOfTwoCloseCommunitiesNeedsTheLongWay() {
    assertTrue(search(v -> v & 1, 0.08).isEmpty());
  }

  @Test
  void aTileFarShorterThanAClusterNeedsTheLongWay() {
    assertTrue(search(_ -> 0, 0, 8 * ROWS).isEmpty());
  }

  /** It has a fiftieth of the block's rows, and so is likely to get no ball. */
  @Test
  void aSmallCommunityInABlockIsNotTakenForIt() {
    assertTrue(search(v -> Integer.signum(v % 50), 0).isEmpty());
  }
}
