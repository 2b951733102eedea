package org.crosscut.spectral.eigen;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import java.util.function.IntToDoubleFunction;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.SmallGraphs;
import org.crosscut.spectral.dense.Matrix;
import org.crosscut.spectral.dense.SymmetricEigen;
import org.crosscut.spectral.eigen.Eigensolver.Eigenpairs;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EigensolverTest {
  @ParameterizedTest
  @CsvSource({"20, 1", "20, 3", "300, 1", "300, 3", "20000, 1", "20000, 3"})
  void findsBothCopiesOfEachEigenvalueOfACycle(int vertices, int ranks) {
    assertSpectrum(
        ranks,
        vertices,
        SmallGraphs.cycle(vertices),
        5,
        index -> 1 - Math.cos(2 * Math.PI * ((index + 1) / 2) / vertices));
  }

  @Test
  void findsTheOneLowEigenvalueOfAStarAndOfACompleteGraph() {
    assertSpectrum(1, 100_001, SmallGraphs.star(100_000), 5, index -> Math.min(index, 1));
    assertSpectrum(
        2, 200, SmallGraphs.cliques(1, 200, 0), 5, index -> Math.min(index, 1) * 200 / 199.0);
  }

  @Test
  void acceptsMoreNullVectorsThanTheBlockHolds() {
    assertSpectrum(2, 600, SmallGraphs.cliques(100, 6, 1e-15f), 3, index -> 0);
  }

  @Test
  void matchesTheDenseSolverOnNearTreesWithWildWeights() {
    int vertices = 300;
    for (int seed = 0; seed < 6; seed++) {
      Random random = new Random(seed);
      EdgeList edges = new EdgeList();
      for (int edge = 1; edge < vertices + 40; edge++) {
        int vertex = edge < vertices ? edge : 1 + random.nextInt(vertices - 1);
        edges.add(
            vertex, random.nextInt(vertex), (float) Math.pow(10, -3 * seed * random.nextDouble()));
      }
      Graph graph = SmallGraphs.build(Team.SOLO, vertices, edges);
      Matrix identity = new Matrix(vertices, vertices);
      for (int row = 0; row < vertices; row++) {
        identity.set(row, row, 1);
      }
      double[] expected = SymmetricEigen.of(new Laplacian(graph, 0).times(identity)).values();
      assertSpectrum(1 + seed % 3, vertices, edges, 10, index -> expected[index]);
    }
  }

  private static void assertSpectrum(
      int ranks, int vertices, EdgeList edges, int k, IntToDoubleFunction expected) {
    Eigenpairs pairs =
        LocalTeams.run(
                ranks,
                team -> Eigensolver.bottom(SmallGraphs.build(team, vertices, edges), k, 1e-3, 7))
            .getFirst();
    double allowed = Math.max(1e-3 * expected.applyAsDouble(k - 1), 1e-10);
    assertTrue(pairs.residual() <= 1.01 * allowed, "residual " + pairs.residual());
    for (int index = 0; index < k; index++) {
      assertEquals(expected.applyAsDouble(index), pairs.values()[index], allowed, "value " + index);
    }
  }
}
