package org.crosscut.spectral.kernel;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Partition;
import org.crosscut.graph.Team;
import org.junit.jupiter.api.Test;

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
    float[] y = rows(100, 200);
    Kernel.Step step = new Kernel.Step(3, 10, -1);
    scalar.stepInPlace(pair, new int[] {0, 1}, new float[] {1, 0.5f}, step, rows(5, 7), y);
    assertArrayEquals(rows(3 * 14 + 50 - 100, 3 * 5 + 70 - 200), y);
  }

  @Test
  void stepsAgreeBitForBit() {
    int n = 101;
    EdgeList edges = new EdgeList();
    for (int i = 0; i < 300; i++) {
      edges.add(random.nextInt(n), random.nextInt(n), 0.1f + random.nextFloat());
    }
    Graph graph = Graph.build(Team.SOLO, Partition.even(n, 1), List.of(edges));
    float[] scale = draw(n);
    float[] x = draw(n * Kernel.WIDTH);
    float[] expected = draw(n * Kernel.WIDTH);
    float[] found = expected.clone();
    Kernel.Step step = new Kernel.Step(1.7f, 0.3f, -0.9f);
    int[] rows = IntStream.range(0, n).filter(v -> v % 7 != 0).toArray();
    scalar.stepInPlace(graph, rows, scale, step, x, expected);
    vector.stepInPlace(graph, rows, scale, step, x, found);
    assertArrayEquals(expected, found);
  }

  @Test
  void distancesAgree() {
    float[] a = draw(3 * Kernel.WIDTH);
    float[] b = draw(6 * Kernel.WIDTH);
    assertEquals(scalar.squareDistance(a, 2, b, 5), vector.squareDistance(a, 2, b, 5), 1e-4);
  }

  @Test
  void manyDistancesAreTheSingleOnesBitForBit() {
    float[] block = draw(50 * Kernel.WIDTH);
    int[] others = random.ints(32, 0, 50).toArray();
    float[] found = new float[others.length];
    vector.squareDistances(block, 7, others, 3, 22, found);
    for (int i = 0; i < 22; i++) {
      assertEquals(i < 3 ? 0 : vector.squareDistance(block, 7, block, others[i]), found[i]);
    }
  }

  /** A block of two rows, each with one value throughout. */
  private static float[] rows(float first, float second) {
    float[] block = new float[2 * Kernel.WIDTH];
    Arrays.fill(block, first);
    Arrays.fill(block, Kernel.WIDTH, block.length, second);
    return block;
  }

  private float[] draw(int length) {
    float[] values = new float[length];
    for (int i = 0; i < length; i++) {
      values[i] = random.nextFloat(-1, 1);
    }
    return values;
  }
}
