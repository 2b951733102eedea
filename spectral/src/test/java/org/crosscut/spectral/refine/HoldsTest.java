package org.crosscut.spectral.refine;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.SplittableRandom;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.junit.jupiter.api.Test;

class HoldsTest {
  private static final int VERTICES = 3000;

  /** Some rows are empty, and some have no paid entry. */
  @Test
  void eachRowsClassIsThatOfItsOwnEntries() {
    SplittableRandom random = new SplittableRandom(1);
    EdgeList edges = new EdgeList();
    for (int e = 0; e < 2 * VERTICES; e++) {
      edges.add(random.nextInt(VERTICES), random.nextInt(VERTICES), random.nextInt(1, 9));
    }
    Graph graph = Graph.build(Team.SOLO, Partition.even(VERTICES, 1), List.of(edges));
    int[] label = random.ints(VERTICES, 0, 2).toArray();
    Graph.MappingPass<float[]> paid =
        (rows, _, _) -> {
          float[] some = new float[rows.size()];
          for (int e = 0; e < some.length; e++)
            some[e] = rows.target()[e] % 3 == 0 ? rows.weight()[e] : 0;
          return some;
        };
    Holds.Measured measured = Holds.measure(graph, label, 2, paid);
    byte[] hold = measured.hold();
    ClusterTotals exact = ClusterTotals.measure(graph, label, 2);
    for (int c = 0; c < 2; c++) {
      assertEquals(exact.accounts(c), measured.totals().accounts(c));
      assertEquals(exact.volume(c), measured.totals().volume(c));
      assertEquals(exact.cut(c), measured.totals().cut(c));
    }
    int pinned = 0;
    for (int v = 0; v < VERTICES; v++) {
      double inside = 0;
      double seen = 0;
      for (int e = graph.start()[v]; e < graph.start()[v + 1]; e++) {
        int u = graph.target()[e];
        seen += u % 3 == 0 ? 0 : graph.weight()[e];
        inside += u % 3 == 0 && label[u] == label[v] ? graph.weight()[e] : 0;
      }
      if (hold[v] == Holds.PINNED) {
        pinned++;
      } else if (inside == 0 || seen == 0) {
        assertEquals(inside == 0 ? 0 : Holds.PINNED - 1, hold[v]);
      } else if (hold[v] == 0) {
        assertTrue(inside / seen < 0.36);
      } else {
        assertEquals(0, Math.log(Holds.ratio(hold[v]) * seen / inside), Math.log(2) / 2);
      }
    }
    assertEquals(2, pinned);
  }
}
