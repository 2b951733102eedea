package org.crosscut.bank.round.close;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Graphs;
import org.crosscut.graph.pairs.Pairs;
import org.junit.jupiter.api.Test;

class OpenRowsTest {
  private static final int OWN = 200;
  private static final int SHOP = 0;
  private static final int STRAY = 77;
  private static final int GHOST = OWN;

  /** All pay a shop in their own cluster much, and a ghost in another little. */
  @Test
  void aFirmAndBusyAccountIsCopiedOnlyOnRequestAndASecondPassReplacesTheFirst() {
    EdgeList edges = new EdgeList();
    for (int payer = 1; payer < OWN; payer++) {
      edges.add(payer, SHOP, 10);
      edges.add(payer, GHOST, 1);
    }
    int[] label = new int[OWN + 1];
    label[STRAY] = 1;
    label[GHOST] = 1;
    try (Pairs pairs = Graphs.pairsOf(Team.SOLO, OWN, OWN + 1, 50, List.of(edges));
        OpenRows rows = new OpenRows(pairs)) {
      rows.find(label, false);
      assertEquals(Map.of(STRAY, 2), lengths(rows, rows.open));
      assertEquals(Map.of(GHOST, OWN - 1), lengths(rows, rows.busy));
      rows.find(label, true);
      assertEquals(Map.of(STRAY, 2), lengths(rows, rows.open));
      assertEquals(Map.of(SHOP, OWN - 1, GHOST, OWN - 1), lengths(rows, rows.busy));
    }
  }

  private static Map<Integer, Integer> lengths(OpenRows rows, long[] wanted) {
    Map<Integer, Integer> lengths = new TreeMap<>();
    for (int part = 0; part < rows.parts(); part++) {
      rows.read(
          part,
          wanted,
          (vertex, count, start, _, _) -> {
            for (int i = 0; i < count; i++)
              lengths.merge(vertex[i], start[i + 1] - start[i], Integer::sum);
          });
    }
    return lengths;
  }
}
