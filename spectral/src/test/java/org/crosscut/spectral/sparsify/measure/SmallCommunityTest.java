package org.crosscut.spectral.sparsify.measure;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Spreads a fault over one small community of a large share. Its members lie on all ranks, their
 * degrees are right, and a hundred other vertices have worse stars.
 */
class SmallCommunityTest {
  private static final int VERTICES = 80_000;
  private static final int MEMBERS = 80;
  private static final int SPACING = VERTICES / MEMBERS;
  private static final int DECOY_SPACING = 797;
  private static final double LIMIT = 0.44;

  enum Fault {
    /** Its few edges to the rest have lost half of their weight. */
    LOST_CUT(1, 0.5f, 9, 1),

    /** The same where those edges are so light that no probe would find it. */
    LOST_FAINT_CUT(1, 0.5f, 4, 1e-3f),
    /** Its inner edges are sampled too thinly, though evenly at each member. */
    NOISE_WITHIN(5, 1, 6, 1);

    private final int thinning;
    private final float cutFactor;
    private final int edgesOut;
    private final float weightOut;

    Fault(int thinning, float cutFactor, int edgesOut, float weightOut) {
      this.thinning = thinning;
      this.cutFactor = cutFactor;
      this.edgesOut = edgesOut;
      this.weightOut = weightOut;
    }
  }

  @ParameterizedTest
  @EnumSource
  void theFaultIsFoundAndBlamed(Fault fault) {
    double truth = Math.max(1 - fault.cutFactor, searchFromTheMembers(compare(Team.SOLO, fault)));
    assertTrue(truth > LIMIT + 0.02 && truth < 0.6, "the planted error is " + truth);
    for (int ranks : new int[] {1, 3}) {
      LocalTeams.run(ranks, team -> measure(compare(team, fault), truth));
    }
  }

  private static boolean measure(Comparison comparison, double truth) {
    Graph graph = comparison.exact();
    Measurement measurement = MeasurementTest.measure(comparison);
    assertEquals(truth, measurement.error(), 0.02);
    float[] raises = measurement.raises(0);
    long blamed =
        IntStream.range(0, graph.owned())
            .filter(v -> isMember(graph.globalId(v)) && raises[v] > 1)
            .count();
    assertTrue(blamed > MEMBERS / 2 / graph.team().size(), blamed + " members were blamed");
    return true;
  }

  private static double searchFromTheMembers(Comparison comparison) {
    float[] start = new float[VERTICES * ErrorProbe.SIDES];
    Random random = new Random(2);
    for (int i = 0; i < start.length; i++) {
      start[i] = isMember(i / ErrorProbe.SIDES) ? 1 + (float) random.nextGaussian() : 0;
    }
    ErrorProbe probe = new ErrorProbe(comparison, start);
    probe.run(60);
    return Math.max(probe.error(0), probe.error(1));
  }

  private static boolean isMember(int vertex) {
    return vertex % SPACING == 0;
  }

  private static Comparison compare(Team team, Fault fault) {
    EdgeList exact = new EdgeList();
    EdgeList kept = new EdgeList();
    if (team.rank() == 0) {
      addRest(exact, kept);
      addCommunity(fault, exact, kept);
    }
    Partition partition = Partition.even(VERTICES, team.size());
    Graph graph = Graph.build(team, partition, List.of(exact));
    float[] keptWeight = Graph.build(team, partition, List.of(kept)).weight();
    return Comparison.of(graph, keptWeight, new float[graph.owned()]);
  }

  private static void addRest(EdgeList exact, EdgeList kept) {
    Random random = new Random(1);
    for (int i = 0; i < 10 * VERTICES; i++) {
      int from = i % VERTICES;
      int to = random.nextInt(VERTICES);
      if (!isMember(from) && !isMember(to)) {
        int decoy = from % DECOY_SPACING == 1 ? from : to % DECOY_SPACING == 1 ? to : -1;
        float error = decoy < 0 ? 0.3f : 0.36f;
        exact.add(from, to, 1);
        kept.add(from, to, Hashing.mix(1, decoy < 0 ? i : decoy) > 0 ? 1 + error : 1 - error);
      }
    }
  }

  private static void addCommunity(Fault fault, EdgeList exact, EdgeList kept) {
    Random random = new Random(3);
    List<Integer> ring = new ArrayList<>(IntStream.range(0, MEMBERS).boxed().toList());
    int rings = 25;
    float refit = fault.edgesOut * fault.weightOut * (1 - fault.cutFactor) / (2 * rings);
    for (int turn = 0; turn < rings; turn++) {
      Collections.shuffle(ring, random);
      for (int i = 0; i < MEMBERS; i++) {
        int from = ring.get(i) * SPACING;
        int to = ring.get((i + 1) % MEMBERS) * SPACING;
        exact.add(from, to, 1);
        kept.add(from, to, turn % fault.thinning == 0 ? fault.thinning + refit : 0);
      }
    }
    for (int i = 0; i < MEMBERS * fault.edgesOut; i++) {
      int outsider = random.nextInt(MEMBERS) * SPACING + random.nextInt(1, SPACING);
      exact.add(i % MEMBERS * SPACING, outsider, fault.weightOut);
      kept.add(i % MEMBERS * SPACING, outsider, fault.weightOut * fault.cutFactor);
    }
  }
}
