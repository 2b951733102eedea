package org.crosscut.spectral.sparsify.draw;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.crosscut.base.Hashing;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.Budget;
import org.crosscut.spectral.sparsify.Sparsifier;
import org.crosscut.spectral.sparsify.resistance.Resistances;
import org.crosscut.spectral.sparsify.rows.Locality;
import org.crosscut.spectral.sparsify.rows.Strip;
import org.junit.jupiter.api.Test;

class StripTest {
  private static final int VERTICES = 6_000;

  @Test
  void rowsOfAnyLengthAreCoveredOnce() {
    Graph graph = graph(Team.SOLO);
    byte[] id = new byte[VERTICES];
    float[] expected = new float[VERTICES];
    for (int v = 0; v < VERTICES; v++) {
      id[v] = (byte) (v % 100);
      for (int e = graph.start()[v]; e < graph.start()[v + 1]; e++) {
        expected[v] += v % 100 + graph.target()[e] % 100;
      }
    }
    float[] sums = new float[VERTICES];
    Strip strip = new Strip(graph, 0, VERTICES);
    float[] column = strip.newFloats();
    while (strip.next()) {
      strip.near(id, column);
      strip.addByRow(column, sums, 0);
      strip.far(id, column);
      strip.addByRow(column, sums, 0);
    }
    assertArrayEquals(expected, sums);
  }

  @Test
  void ratesByTheStripAreThoseOfSingleEdges() {
    LocalTeams.run(2, team -> compareRates(graph(team)));
  }

  private static boolean compareRates(Graph graph) {
    byte[] bank = new byte[graph.slots()];
    for (int slot = 0; slot < bank.length; slot++) {
      bank[slot] = isGhost(graph.globalId(slot)) ? 0 : Sparsifier.OWN;
    }
    Locality locality = new Locality(graph);
    LocalRates local = new LocalRates(graph, locality, bank, Budget.of(0.5, 2));
    EdgeRates rates =
        EdgeRates.of(graph, Resistances.estimate(graph, locality, 1), local, Budget.of(0.5, 2));
    compareRates(graph, rates);
    float[] raise = new float[graph.owned()];
    Arrays.fill(raise, 0, raise.length / 2, 1.5f);
    Arrays.fill(raise, raise.length / 2, raise.length, 1);
    rates.raiseInPlace(raise);
    compareRates(graph, rates);
    return true;
  }

  private static void compareRates(Graph graph, EdgeRates rates) {
    Strip strip = new Strip(graph, 0, graph.owned());
    EdgeRates.Inner inner = rates.new Inner(strip);
    float[] rate = strip.newFloats();
    float[] localRate = strip.newFloats();
    while (strip.next()) {
      inner.write(rate);
      inner.columns().write(localRate);
      for (int i = 0, v = strip.firstRow(); i < strip.size(); i++) {
        v = strip.rowOf(i, v);
        int e = strip.first() + i;
        boolean isInner = !rates.isGhost(v) && !rates.isGhost(graph.target()[e]);
        assertEquals(isInner ? rates.of(v, e) : 0, rate[i]);
        assertTrue(Math.abs(localRate[i]) <= Math.abs(rates.of(v, e)));
        assertEquals(isInner && rate[i] > 0, localRate[i] > 0);
      }
    }
  }

  private static boolean isGhost(int vertex) {
    return vertex % 10 == 7;
  }

  /** Small communities, some vertices without edges, and a row that spans several strips. */
  private static Graph graph(Team team) {
    Random random = new Random(1);
    EdgeList edges = new EdgeList();
    for (int i = 0; team.rank() == 0 && i < 8 * VERTICES; i++) {
      int from = i % 11 == 0 ? 1234 : i % VERTICES;
      int to = i % 11 < 2 ? random.nextInt(VERTICES) : from / 20 * 20 + random.nextInt(20);
      if (!isGhost(from) && from % 500 > 2 && to % 500 > 2) {
        edges.add(from, to, (float) Math.exp(6 * Hashing.unit(Hashing.mix(1, i))));
      }
    }
    return Graph.build(team, Partition.even(VERTICES, team.size()), List.of(edges));
  }
}
