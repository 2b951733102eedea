package org.crosscut.spectral.multilevel;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.Groundwork;
import org.crosscut.spectral.Planted;
import org.crosscut.spectral.SmallGraphs;
import org.crosscut.spectral.Solver;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Vertices;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hard graphs of some size get only the steps that they need. */
class EffortTest {
  private static final int IN_FAMILY = 4;

  private final List<String> stages = new CopyOnWriteArrayList<>();

  /** Eight payments an account. A family's rows stand together, in no order. */
  private record Families(EdgeList edges, int vertices, int towns, IntUnaryOperator townOf) {
    static Families of(int count, int size, double near, double leaving) {
      SplittableRandom random = new SplittableRandom(1);
      int family = IN_FAMILY * size;
      int[] row = IntStream.range(0, count * family).toArray();
      for (int first = 0; first < row.length; first += family) {
        IntArrays.shuffle(row, first, first + family, new Random(first));
      }
      int[] town = new int[row.length];
      EdgeList edges = new EdgeList();
      for (int payment = 0; payment < 8 * row.length; payment++) {
        int payer = payment / 8;
        town[row[payer]] = payer / size;
        double draw = random.nextDouble();
        // Half of what goes to kin goes to one of them.
        int kin = draw < near / 2 ? 1 : draw < near ? random.nextInt(2, IN_FAMILY) : 0;
        int payee =
            draw > 1 - leaving
                ? random.nextInt(row.length)
                : (payer / size ^ kin) * size + random.nextInt(size);
        edges.add(row[payer], row[payee], (float) StrictMath.exp(random.nextGaussian()));
      }
      return new Families(edges, row.length, count * IN_FAMILY, v -> town[v]);
    }
  }

  /** The share of the accounts that have the commonest town of their label. */
  private static double purity(int[] label, IntUnaryOperator town) {
    long[] pairs =
        IntStream.range(0, label.length)
            .filter(v -> label[v] >= 0)
            .mapToLong(v -> (long) label[v] << Integer.SIZE | town.applyAsInt(v))
            .sorted()
            .toArray();
    int[] most = new int[Arrays.stream(label).max().orElseThrow() + 1];
    for (int at = 0, run = 0; at < pairs.length; at++) {
      run = at > 0 && pairs[at] == pairs[at - 1] ? run + 1 : 1;
      int own = (int) (pairs[at] >> Integer.SIZE);
      most[own] = Math.max(most[own], run);
    }
    return (double) Arrays.stream(most).sum() / label.length;
  }

  private int[] solve(int ranks, int vertices, EdgeList edges, int k) {
    return SmallGraphs.byVertex(
        ranks,
        vertices,
        edges,
        inArrays -> {
          Graph graph = inArrays.packed();
          Progress progress = graph.team().rank() == 0 ? stages::add : Progress.NONE;
          return Solver.solveSample(Groundwork.of(graph, k), Method.MULTILEVEL, 1, progress)
              .label();
        });
  }

  private static int[] byTiles(int ranks, int vertices, EdgeList edges, int k) {
    return SmallGraphs.byVertex(
        ranks,
        vertices,
        edges,
        graph -> {
          int[] label = Vertices.map(graph.slots(), _ -> Regions.FREE);
          HeadStart.of(graph, k, 1).labelInPlace(graph, label, Marks.none(graph.owned()), 0);
          return label;
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void tilesFindCloseTowns(int ranks) {
    Families all = Families.of(210, 300, 0.18, 0.06);
    double purity = purity(byTiles(ranks, all.vertices, all.edges, all.towns), all.townOf);
    assertTrue(purity > 0.95, purity + " are placed by tiles");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void neighbouringTownsRaiseNoDoubt(int ranks) {
    Families all = Families.of(60, 300, 0.18, 0.06);
    double purity = purity(solve(ranks, all.vertices, all.edges, all.towns), all.townOf);
    assertTrue(purity > 0.98, purity + " are with their town");
    assertFalse(stages.contains("recut") || stages.contains("halve"), stages.toString());
  }

  @Test
  void tilesHoldWholeCommunitiesWithKFarTooHigh() {
    int size = 2200;
    Planted towns = new Planted(220, size, 0.05, 1, 1);
    double purity = purity(byTiles(2, towns.vertices(), towns.edges(), 2200), v -> v / size);
    assertTrue(purity > 0.95, purity + " are placed by tiles");
  }

  @Test
  void aLargeGraphInDoubtIsSolvedOnce() {
    Planted towns = new Planted(70, 1000, 0.1, 1, 1);
    assertTrue(towns.recovered(solve(2, towns.vertices(), towns.edges(), 90)) > 0.99);
    assertTrue(stages.contains("halve"), stages.toString());
    assertEquals(1, Collections.frequency(stages, "regions"), stages.toString());
  }

  /** Votes freeze on such towns, and the aggregates would hold no community. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void faintTownsAreFoundBeforeAnyRecut(int ranks) {
    Families all = Families.of(36, 500, 0, 0.6);
    double purity = purity(solve(ranks, all.vertices, all.edges, all.towns), all.townOf);
    assertTrue(purity > 0.9, purity + " are with their town");
    assertEquals(1, Collections.frequency(stages, "recut"), stages.toString());
  }

  /** Settling loses such towns among the aggregates, so the sketch's are purified by votes. */
  @Test
  void aFewLargeFaintTownsAreFoundFromTheSketch() {
    Families all = Families.of(3, 6000, 0, 0.66);
    double purity = purity(solve(1, all.vertices, all.edges, all.towns), all.townOf);
    assertTrue(purity > 0.7, purity + " are with their town");
    assertTrue(stages.contains("sketch"), stages.toString());
  }

  @Test
  void regionsThatStayRestlessGiveWayToTheSketch() {
    Families all = Families.of(4, 8400, 0, 0.6);
    double purity = purity(solve(2, all.vertices, all.edges, all.towns), all.townOf);
    assertTrue(purity > 0.7, purity + " are with their town");
    assertTrue(stages.contains("sketch"), stages.toString());
    assertEquals(1, Collections.frequency(stages, "eigenvectors"), stages.toString());
  }

  /** Quarters of one town would be twice as loose as any cluster of a run with no spare label. */
  @Test
  void aFewSpareLabelsEachHalveACommunity() {
    int size = 100;
    Planted towns = new Planted(200, size, 0.2, 0, 1);
    int[] label = solve(1, towns.vertices(), towns.edges(), 203);
    int[] accounts = new int[203];
    Arrays.stream(label).forEach(cluster -> accounts[cluster]++);
    assertEquals(6, Arrays.stream(accounts).filter(count -> count < 0.8 * size).count());
  }
}
