package org.crosscut.spectral.sparsify.measure;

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
import org.crosscut.spectral.sparsify.resistance.Remoteness;
import org.crosscut.spectral.sparsify.resistance.Resistances;
import org.crosscut.spectral.sparsify.rows.Locality;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Plants faults in a share that is too large to be searched as a whole by default. */
class MeasurementTest {
  private static final int VERTICES = 80_000;
  private static final int COMMUNITY = 2_000;
  private static final int BAD = 12_345;
  private static final int PARTNER = 70_001;
  private static final double LIMIT = 0.44;
  private static final EdgeList EDGES = communities();

  enum Fault {
    ONE_VERTEX,
    /** Its degrees are right to 1%, so a search from noise misses it. Its ends are on two ranks. */
    HEAVY_PAIR,
    NOISY_COMMUNITY;

    float factor(int low, int high) {
      float sign = Hashing.mix(1, low, high) > 0 ? 1 : -1;
      boolean atBad = low == BAD || high == BAD;
      boolean atPair = low == PARTNER || high == PARTNER || low == BAD + 1 || high == BAD + 1;
      return switch (this) {
        case ONE_VERTEX -> atBad ? 1.5f : 1 + 0.3f * sign;
        case HEAVY_PAIR -> low == BAD + 1 && high == PARTNER ? 1 : atPair ? 0.5f : 1 + 0.3f * sign;
        case NOISY_COMMUNITY -> 1 + (high < COMMUNITY ? 0.6f : 0.3f) * sign;
      };
    }
  }

  @ParameterizedTest
  @EnumSource
  void aFaultIsFoundAtItsTrueSize(Fault fault) {
    Comparison whole = compare(Team.SOLO, fault);
    float[] noise = new float[VERTICES * ErrorProbe.SIDES];
    Random random = new Random(2);
    for (int i = 0; i < noise.length; i++) {
      noise[i] = (float) random.nextGaussian();
    }
    ErrorProbe probe = new ErrorProbe(whole, noise);
    probe.run(150);
    double truth = fault == Fault.HEAVY_PAIR ? 0.5 : Math.max(probe.error(0), probe.error(1));
    assertTrue(truth > LIMIT && truth < 0.6, "the planted error is " + truth);
    for (int ranks : new int[] {1, 3}) {
      List<Double> found = LocalTeams.run(ranks, team -> measure(compare(team, fault)).error());
      assertEquals(truth, found.getLast(), 0.015, ranks + " ranks");
    }
  }

  @Test
  void starsThatErrAlikeAreStillSuspectsButOnlyAFew() {
    Graph graph = Graph.build(Team.SOLO, Partition.even(VERTICES, 1), List.of());
    float[][] error = new float[ErrorProbe.SIDES][VERTICES];
    Arrays.fill(error[1], 0.1f);
    Arrays.fill(error[1], BAD, BAD + 200, 0.5f);
    int[][] suspects = Suspects.find(graph, error);
    assertEquals(0, suspects[0].length);
    assertEquals(24, suspects[1].length);
    assertTrue(Arrays.stream(suspects[1]).allMatch(v -> error[1][v] == 0.5f));
  }

  @Test
  void aRegionTooLargeForOneRankStaysWithItsOwners() {
    LocalTeams.run(3, team -> searchAllButTheLastRows(compare(team, Fault.ONE_VERTEX)));
  }

  private static boolean searchAllButTheLastRows(Comparison whole) {
    Graph share = whole.exact();
    float[][] scores = new float[2][share.owned()];
    for (int v = 0; v < share.owned(); v++) {
      scores[0][v] = share.globalId(v) < VERTICES - COMMUNITY ? 1 : 0;
    }
    float[] start = Suspects.start(whole, Stars.errors(whole, LIMIT), 1);
    Region region = Region.among(whole, scores, new long[] {Long.MAX_VALUE, 0}, start);
    assertEquals(3, region.comparison().exact().team().size());
    ErrorProbe probe = new ErrorProbe(region.comparison(), region.start());
    probe.run(20);
    assertEquals(measure(whole).error(), probe.error(1), 0.015);
    double[] energy = region.spread(region.comparison().energy(probe.witnesses()[1]), share);
    assertTrue(share.team().rank() > 0 || energy[BAD] > 0.2);
    return true;
  }

  static Measurement measure(Comparison comparison) {
    Resistances resistances =
        Resistances.estimate(comparison.exact(), new Locality(comparison.exact()), 1);
    Remoteness remoteness = Remoteness.of(comparison.exact(), resistances, Budget.of(0.5, 1));
    return new Measurement(comparison, LIMIT, remoteness, resistances.hierarchy(), 1);
  }

  private static Comparison compare(Team team, Fault fault) {
    Partition partition = Partition.even(VERTICES, team.size());
    Graph graph = Graph.build(team, partition, team.rank() == 0 ? List.of(EDGES) : List.of());
    float[] kept = graph.weight().clone();
    for (int v = 0; v < graph.owned(); v++) {
      for (int e = graph.start()[v]; e < graph.start()[v + 1]; e++) {
        int near = graph.globalId(v);
        int far = graph.globalId(graph.target()[e]);
        kept[e] *= fault.factor(Math.min(near, far), Math.max(near, far));
      }
    }
    return Comparison.of(graph, kept, new float[graph.owned()]);
  }

  private static EdgeList communities() {
    Random random = new Random(1);
    EdgeList edges = new EdgeList();
    for (int i = 0; i < 10 * VERTICES; i++) {
      int from = i % VERTICES;
      int within = from / COMMUNITY * COMMUNITY + random.nextInt(COMMUNITY);
      edges.add(from, random.nextInt(10) == 0 ? random.nextInt(VERTICES) : within, 1);
    }
    edges.add(BAD + 1, PARTNER, 1000);
    return edges;
  }
}
