package org.crosscut.spectral.multilevel;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.SmallGraphs;
import org.crosscut.spectral.Solution;
import org.crosscut.spectral.Solved;
import org.crosscut.spectral.Solver;
import org.crosscut.spectral.pass.Survey;
import org.crosscut.spectral.pass.Vertices;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.tuning.Tuning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Close communities are parted at any size, and noise is neither halved nor passed off. */
class HalvingTest {
  /** Each account makes six payments: some to its town's sibling, some to anyone. */
  private static EdgeList towns(int towns, int size, double near, double leaving, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    EdgeList edges = new EdgeList();
    for (int payment = 0; payment < 6 * towns * size; payment++) {
      int payer = payment / 6;
      double draw = random.nextDouble();
      int town =
          draw < leaving ? random.nextInt(towns) : payer / size ^ (draw < leaving + near ? 1 : 0);
      float amount = (float) StrictMath.exp(random.nextGaussian());
      edges.add(payer, town * size + random.nextInt(size), amount);
    }
    return edges;
  }

  /** The share of the accounts that have their town's commonest label. */
  private static double together(int[] label, int size) {
    int agreeing = 0;
    for (int first = 0; first < label.length; first += size) {
      int[] count = new int[Arrays.stream(label).max().orElseThrow() + 1];
      Arrays.stream(label, first, first + size).forEach(of -> count[of]++);
      agreeing += Arrays.stream(count).max().orElseThrow();
    }
    return (double) agreeing / label.length;
  }

  /** The first four towns are given as two couples, and the others as they are. */
  @ParameterizedTest
  @CsvSource({"300, 1", "300, 3", "3000, 2"})
  void couplesAreHalvedAndSingleTownsAreNot(int size, int ranks) {
    for (int seed = 0; seed < 4; seed++) {
      long salt = seed;
      int[] label =
          SmallGraphs.byVertex(
              ranks,
              8 * size,
              towns(8, size, 0.18, 0.05, seed),
              graph -> {
                Votes votes = Votes.of(graph, Survey.of(graph), 8, Tuning.DEFAULT);
                int[] town = Vertices.map(graph.slots(), v -> graph.globalId(v) / size);
                int[] given = Vertices.map(town.length, v -> Math.max(town[v] / 2, town[v] - 2));
                assertEquals(
                    8,
                    Halving.labelInPlace(votes.graph(), given, 6, Tuning.DEFAULT.firmness(), salt));
                return given;
              });
      assertEquals(8, Arrays.stream(label).distinct().count(), "seed " + seed);
      assertEquals(1, together(Arrays.copyOfRange(label, 4 * size, 8 * size), size));
      assertTrue(together(label, size) > 0.95, "seed " + seed);
    }
  }

  /** Customers pay only shops, so every edge joins a busy account and a quiet one. */
  @Test
  void soAreTownsOfShopsAndTheirCustomers() {
    int size = 3000;
    int shops = 100;
    SplittableRandom random = new SplittableRandom(1);
    EdgeList edges = new EdgeList();
    for (int payment = 0; payment < 3 * size * 6; payment++) {
      int payer = payment / 6;
      int town = payer / size ^ (payer < 2 * size && random.nextDouble() < 0.2 ? 1 : 0);
      if (payer % size >= shops) {
        edges.add(payer, town * size + random.nextInt(shops), 1);
      }
    }
    Graph graph = whole(3 * size, edges);
    Votes votes = Votes.of(graph, Survey.of(graph), 3, Tuning.DEFAULT);
    int[] given = Vertices.map(3 * size, v -> v / size / 2);
    int count = Halving.labelInPlace(votes.graph(), given, 2, Tuning.DEFAULT.firmness(), 1);
    assertEquals(3, count);
    assertTrue(together(given, size) > 0.9);
  }

  /** Votes alone fuse the couples and give the other labels to pairs of accounts. */
  @ParameterizedTest
  @CsvSource({"6, 12000", "300, 250"})
  void theSolverPartsCloseTownsWhateverTheirSizeAndNumber(int towns, int size) {
    EdgeList edges = towns(towns, size, 0.2, 0.09, 1);
    int[] label = Solved.labels(2, towns * size, edges, towns, Method.MULTILEVEL, 1);
    assertTrue(together(label, size) > 0.9, together(label, size) + " are with their town");
    long even =
        IntStream.range(0, towns)
            .filter(c -> 2 * Arrays.stream(label).filter(of -> of == c).count() > size)
            .count();
    assertTrue(even >= 0.98 * towns, even + " clusters are of a town's size");
  }

  /** Straight borders cut a hundredth, and halves that are joined again five times that. */
  @Test
  void aMapKeepsItsBorders() {
    int side = 100;
    EdgeList edges = new EdgeList();
    for (int v = 0; v < side * side; v++) {
      edges.add(v, v % side < side - 1 ? v + 1 : v, 1);
      edges.add(v, v < side * (side - 1) ? v + side : v, 1);
    }
    Graph graph = whole(side * side, edges);
    ClusterTotals totals = ClusterTotals.measure(graph, solve(graph, 4).label(), 4);
    double mean =
        IntStream.range(0, 4).mapToDouble(c -> totals.cut(c) / totals.volume(c)).sum() / 4;
    assertTrue(mean < 0.02, "the mean conductance is " + mean);
  }

  @ParameterizedTest
  @CsvSource({"1, 2, true", "1, 8, true", "1, 40, true", "0.3, 8, false", "0.1, 10, false"})
  void onlyNoiseComesWithAWarning(double leaving, int k, boolean warns) {
    Solution solution = solve(whole(4000, towns(8, 500, 0, leaving, k)), k);
    assertEquals(warns, solution.warning(k).isPresent(), solution.weakClusters() + " are weak");
  }

  /** They keep less than the best half of a random graph, and far more than so small a part. */
  @ParameterizedTest
  @CsvSource({"0.62, false", "1, true"})
  void manySmallTownsAreHeldToWhatNoiseKeepsAtTheirSize(double leaving, boolean warns) {
    Solution solution = solve(whole(12_000, towns(300, 40, 0, leaving, 1)), 300);
    assertEquals(warns, solution.warning(300).isPresent(), solution.weakClusters() + " are weak");
  }

  @Test
  void trianglesThatKeepTheirMoneyAmongManyLightPaymentsAreNoNoise() {
    SplittableRandom random = new SplittableRandom(2);
    EdgeList edges = new EdgeList();
    for (int v = 0; v < 900; v++) {
      edges.add(v, v / 3 * 3 + (v + 1) % 3, random.nextFloat(800, 1200));
      for (int payment = 0; payment < 12; payment++) {
        edges.add(v, random.nextInt(900), random.nextFloat(5, 15));
      }
    }
    assertEquals(0, solve(whole(900, edges), 300).weakClusters());
  }

  private static Graph whole(int vertices, EdgeList edges) {
    return Graph.build(Team.SOLO, Partition.even(vertices, 1), List.of(edges));
  }

  private static Solution solve(Graph graph, int k) {
    return Solver.solve(graph, k, Method.MULTILEVEL, 1, Progress.NONE);
  }
}
