package org.crosscut.spectral.sparsify.error;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import org.crosscut.base.Hashing;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.pairs.Graphs;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.spectral.sparsify.ExactRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plants faults in a share that is too large to be searched as a whole by default. */
@ParameterizedClass
@ValueSource(ints = {1, 2})
class MeasurementTest {
  @Parameter int districts;

  private static final int VERTICES = 80_000;
  private static final int COMMUNITY = 2_000;
  private static final int BAD = 12_345;
  private static final int PARTNER = 70_001;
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
    Planted planted = Planted.of(districts, VERTICES, EDGES, fault::factor);
    Random random = new Random(2);
    double truth = fault == Fault.HEAVY_PAIR ? 0.5 : planted.probe(_ -> random.nextGaussian(), 150);
    assertTrue(truth > Planted.LIMIT && truth < 0.6, "the planted error is " + truth);
    assertEquals(truth, planted.measure().error(), 0.015);
  }

  @Test
  void aFaultIsFoundAmongManyStarsThatErrAlike() {
    EdgeList ring = new EdgeList();
    for (int i = 0; i < 10 * VERTICES; i++) {
      ring.add(i % VERTICES, (i + (int) Math.pow(3, i / VERTICES)) % VERTICES, 1);
    }
    Planted planted =
        Planted.of(
            districts, VERTICES, ring, (low, high) -> low % 400 == 0 || high % 400 == 0 ? 1.5f : 1);
    int[][] suspects =
        planted.compare(Team.SOLO, both -> Stars.of(both, Diagonal.of(both), 0.44f).suspects());
    assertEquals(24, suspects[1].length);
    assertEquals(0.5, planted.measure().error(), 0.001);
  }

  /** Half of the ghost's weight is at its own bank, so it errs by half of what its pairs do. */
  @Test
  void aFaultAtAGhostIsWeighedAgainstItsGround() {
    int own = 3000;
    Random random = new Random(1);
    EdgeList edges = new EdgeList();
    for (int i = 0; i < 20 * own; i++) {
      edges.add(i % own, random.nextInt(own), 100);
      edges.add(random.nextInt(own), own + i / 4, 1);
    }
    EdgeList kept = Planted.reweighted(edges, (_, high) -> high == BAD ? 0 : 1);
    Planted planted = new Planted(districts, own, 6 * own, edges, kept, 4);
    Measurement measurement = planted.measure();
    assertEquals(0.5, measurement.error(0), 0.002);
    assertTrue(measurement.raises(0).of(BAD) > 1);
  }

  @Test
  void bothEndsOfTheTrueRangeAreFoundFromInside() {
    int vertices = 480;
    Random random = new Random(1);
    EdgeList edges = new EdgeList();
    for (int i = 0; i < 50 * vertices; i++) {
      int to = i % 5 == 0 ? random.nextInt(vertices) : i / 50 / 60 * 60 + random.nextInt(60);
      edges.add(i / 50, to, (float) Math.exp(1.5 * random.nextGaussian()));
    }
    Planted planted =
        Planted.of(
            districts,
            vertices,
            edges,
            (low, high) -> 0.5f + (float) Hashing.unit(Hashing.mix(1, low, high)));
    ExactRange range =
        planted.compare(
            Team.SOLO, both -> ExactRange.of(graphOf(both.exact()), graphOf(both.kept())));
    Measurement measurement = planted.measure();
    assertEquals(1 - range.low(), measurement.error(0), 0.01);
    assertEquals(range.high() - 1, measurement.error(1), 0.01);
    assertTrue(measurement.error() <= range.error() + 1e-4);
  }

  private static Graph graphOf(Pairs pairs) {
    return Graph.build(Team.SOLO, Partition.even(pairs.vertices(), 1), Graphs.edgesOf(pairs));
  }

  @Test
  void oneBadVertexAmongManyIsFoundAndBlamed() {
    int vertices = 50_000;
    Random random = new Random(1);
    EdgeList edges = new EdgeList();
    for (int i = 0; i < 5 * vertices; i++) {
      edges.add(i % vertices, random.nextInt(vertices), 1);
    }
    Planted planted =
        Planted.of(
            districts,
            vertices,
            edges,
            (low, high) ->
                low == BAD || high == BAD ? 0.5f : Hashing.mix(1, low, high) > 0 ? 0.8f : 1.2f);
    Measurement measurement = planted.measure();
    assertFalse(measurement.passed());
    assertTrue(measurement.raises(0).of(BAD) > 1);
    int raised = planted.raised(measurement).length;
    assertTrue(raised < vertices / 100, raised + " vertices were blamed");
  }

  @Test
  void aSampleThatIsNoSubgraphIsNotMeasured() {
    EdgeList exact = new EdgeList(new int[] {0, 1}, new int[] {1, 2}, new float[] {1, 1}, 2);
    EdgeList kept = new EdgeList(new int[] {0, 0}, new int[] {1, 2}, new float[] {1, 1}, 2);
    assertThrows(
        IllegalStateException.class, new Planted(districts, 3, 3, exact, kept, 0)::measure);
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
