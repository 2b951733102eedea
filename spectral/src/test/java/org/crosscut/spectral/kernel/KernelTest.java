package org.crosscut.spectral.kernel;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.List;
import java.util.Random;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Partition;
import org.crosscut.graph.Team;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KernelTest {
  private final Kernel scalar = new ScalarKernel();
  private final Kernel vector = new VectorKernel();
  private final Random random = new Random(1);

  @Test
  void theVectorKernelIsChosenWhenItsModuleIsThere() {
    assertInstanceOf(VectorKernel.class, Kernel.FASTEST);
  }

  @Test
  void aStepFollowsItsFormula() {
    EdgeList edges = new EdgeList();
    edges.add(0, 1, 2);
    Graph pair = Graph.build(Team.SOLO, Partition.even(2, 1), List.of(edges));
    float[] y = {100, 200};
    scalar.stepInPlace(
        pair, new float[] {1, 0.5f}, new Kernel.Step(3, 10, -1), new float[] {5, 7}, y, 1);
    assertArrayEquals(new float[] {3 * 14 + 50 - 100, 3 * 5 + 70 - 200}, y);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 8, 16, 24, 32})
  void stepsAgreeBitForBit(int width) {
    int n = 101;
    EdgeList edges = new EdgeList();
    for (int i = 0; i < 300; i++) {
      edges.add(random.nextInt(n), random.nextInt(n), 0.1f + random.nextFloat());
    }
    Graph graph = Graph.build(Team.SOLO, Partition.even(n, 1), List.of(edges));
    float[] scale = draw(n);
    float[] x = draw(n * width);
    float[] expected = draw(n * width);
    float[] found = expected.clone();
    Kernel.Step step = new Kernel.Step(1.7f, 0.3f, -0.9f);
    scalar.stepInPlace(graph, scale, step, x, expected, width);
    vector.stepInPlace(graph, scale, step, x, found, width);
    assertArrayEquals(expected, found);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 8, 16, 101})
  void distancesAgreeIncludingTheirTails(int length) {
    float[] a = draw(length + 5);
    float[] b = draw(length + 5);
    assertEquals(
        scalar.squareDistance(a, 2, b, 5, length), vector.squareDistance(a, 2, b, 5, length), 1e-4);
  }

  private float[] draw(int length) {
    float[] values = new float[length];
    for (int i = 0; i < length; i++) {
      values[i] = random.nextFloat(-1, 1);
    }
    return values;
  }
}
