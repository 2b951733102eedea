package org.crosscut.spectral.sparsify.resistance;

import static org.crosscut.spectral.kernel.Block.WIDTH;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.kernel.Block;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoarseRowsTest {
  private static final int VERTICES = 200;

  @ParameterizedTest
  @ValueSource(ints = {4, 7})
  void rowsOfAnyScaleArriveWithinAStepAndAlikeEverywhere(int bits) {
    EdgeList edges = new EdgeList();
    IntStream.range(0, VERTICES / 2).forEach(v -> edges.add(v, v + VERTICES / 2, 1));
    List<float[]> byId =
        LocalTeams.run(
            2,
            team -> {
              Partition halves = Partition.even(VERTICES, 2);
              Graph graph =
                  Graph.build(team, halves, team.rank() == 0 ? List.of(edges) : List.of());
              int[] block = Block.ofRows(graph.slots());
              float[] row = new float[WIDTH];
              for (int v = 0; v < graph.owned(); v++) {
                for (int column = 0; column < WIDTH; column++) {
                  row[column] = exact(graph.globalId(v) * WIDTH + column);
                }
                Block.set(block, v, row);
              }
              int[] rows = IntStream.range(0, graph.owned()).toArray();
              new CoarseRows(graph, rows, bits).roundAndRefresh(block);
              float[] ordered = new float[VERTICES * WIDTH];
              for (int slot = 0; slot < graph.slots(); slot++) {
                Block.get(block, slot, row);
                System.arraycopy(row, 0, ordered, graph.globalId(slot) * WIDTH, WIDTH);
              }
              return ordered;
            });
    for (int i = 0; i < VERTICES * WIDTH; i++) {
      assertEquals(exact(i), byId.getFirst()[i], scale(i) / (1 << bits) * 1.001);
      assertEquals(byId.getFirst()[i], byId.getLast()[i]);
    }
  }

  /** With no more bits than a block keeps. */
  private static float exact(int place) {
    return scale(place) * ((byte) Hashing.mix(1, place) + 0.5f) / 128;
  }

  private static float scale(int place) {
    return Math.scalb(1f, place / WIDTH - VERTICES / 2);
  }
}
