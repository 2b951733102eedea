package org.crosscut.spectral.sparsify.error;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.graph.EdgeList;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Spreads a fault over one small community of a large share. Its members lie on all ranks, their
 * degrees are right, and a hundred other vertices have worse stars.
 */
@ParameterizedClass
@ValueSource(ints = {1, 2})
class SmallCommunityTest {
  @Parameter int districts;

  private static final int VERTICES = 80_000;
  private static final int MEMBERS = 80;
  private static final int SPACING = VERTICES / MEMBERS;
  private static final int THIRDS = 3;
  private static final int DECOY_SPACING = 797;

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
    Planted planted = new Planted(districts, VERTICES, VERTICES, new EdgeList(), new EdgeList(), 0);
    addRest(planted.exact(), planted.kept());
    addCommunity(fault, planted.exact(), planted.kept());
    Random random = new Random(2);
    double fromTheMembers = planted.probe(v -> isMember(v) ? 1 + random.nextGaussian() : 0, 60);
    double truth = Math.max(1 - fault.cutFactor, fromTheMembers);
    assertTrue(truth > Planted.LIMIT + 0.02 && truth < 0.6, "the planted error is " + truth);
    Measurement measurement = planted.measure();
    assertEquals(truth, measurement.error(), 0.02);
    int[] blamed = new int[THIRDS];
    for (int vertex : planted.raised(measurement)) {
      blamed[vertex * THIRDS / VERTICES] += isMember(vertex) ? 1 : 0;
    }
    assertTrue(
        Arrays.stream(blamed).allMatch(count -> count > MEMBERS / 2 / THIRDS),
        Arrays.toString(blamed) + " members were blamed");
  }

  private static boolean isMember(int vertex) {
    return vertex % SPACING == 0;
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
