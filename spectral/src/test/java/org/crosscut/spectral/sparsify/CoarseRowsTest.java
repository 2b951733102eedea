package org.crosscut.spectral.sparsify;

import static org.crosscut.spectral.kernel.Kernel.WIDTH;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Hashing;
import org.crosscut.graph.LocalTeams;
import org.crosscut.graph.Partition;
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
              float[] block = new float[graph.slots() * WIDTH];
              for (int i = 0; i < graph.owned() * WIDTH; i++) {
                block[i] = exact(graph.first() * WIDTH + i);
              }
              int[] rows = IntStream.range(0, graph.owned()).toArray();
              CoarseRows.roundAndRefresh(graph, rows, block, new long[graph.slots()], bits);
              float[] ordered = Arrays.copyOf(block, block.length);
              for (int slot = 0; slot < graph.slots(); slot++) {
                System.arraycopy(block, slot * WIDTH, ordered, graph.globalId(slot) * WIDTH, WIDTH);
              }
              return ordered;
            });
    for (int i = 0; i < VERTICES * WIDTH; i++) {
      assertEquals(exact(i), byId.getFirst()[i], scale(i) / (1 << bits) * 1.001);
      assertEquals(byId.getFirst()[i], byId.getLast()[i]);
    }
  }

  private static float exact(int place) {
    return scale(place) * (float) (2 * Hashing.unit(Hashing.mix(1, place)) - 1);
  }

  private static float scale(int place) {
    return Math.scalb(1f, place / WIDTH - VERTICES / 2);
  }
}
