package org.crosscut.spectral.sparsify.error;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.util.List;
import java.util.Random;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Graphs;
import org.crosscut.graph.pairs.Pairs;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(ints = {1, 2})
class MendTest {
  @Parameter int districts;

  private static final int VERTICES = 80_000;
  private static final int COMMUNITY = 2_000;
  private static final int BAD = 12_345;
  private static final int ALSO_BAD = 73_210;
  private static final EdgeList EDGES = communities();

  private record Outcome(double error, int pairs, int added, int mends) {}

  /** With the factor zero, all pairs of the two vertices were dropped. */
  @ParameterizedTest
  @ValueSource(floats = {0, 0.55f, 1.45f})
  void twoFaultsOfAnySizeAreMendedAtAFewPairsByAnyTeam(float factor) {
    Planted planted =
        Planted.of(
            districts,
            VERTICES,
            EDGES,
            (low, high) -> isBad(low, high) ? factor : noise(low, high, 0.1f));
    Outcome alone = mend(planted, Team.SOLO);
    assertEquals(List.of(alone, alone, alone), LocalTeams.run(3, team -> mend(planted, team)));
    assertTrue(alone.error < 0.98 * Planted.LIMIT && alone.pairs < 50, alone.toString());
    assertEquals(1, alone.mends);
    assertEquals(factor == 0, alone.added > 0);
  }

  /** They are more than one search has suspects for. */
  @Test
  void manyFaultsAreAllMended() {
    Planted planted =
        Planted.of(
            districts,
            VERTICES,
            EDGES,
            (low, high) -> low % 2_000 == 7 || high % 2_000 == 7 ? 1.55f : noise(low, high, 0.1f));
    Outcome outcome = mend(planted, Team.SOLO);
    assertTrue(outcome.error <= Planted.LIMIT && outcome.pairs < 1_000, outcome.toString());
  }

  @Test
  void aFaultAtAGhostIsMended() {
    int own = 3000;
    Random random = new Random(1);
    EdgeList edges = new EdgeList();
    for (int i = 0; i < 20 * own; i++) {
      edges.add(i % own, random.nextInt(own), 100);
      edges.add(random.nextInt(own), own + i / 4, 1);
    }
    EdgeList kept = Planted.reweighted(edges, (_, high) -> high == BAD ? 2.2f : 1);
    Outcome outcome = mend(new Planted(districts, own, 6 * own, edges, kept, 4), Team.SOLO);
    assertTrue(outcome.error <= Planted.LIMIT && outcome.pairs <= 4, outcome.toString());
  }

  /** The local fault is the larger, so a search converges on that one first. */
  @Test
  void aMendHidesNoFaultThatIsSpreadOut() {
    Planted planted =
        Planted.of(
            districts,
            VERTICES,
            EDGES,
            (low, high) -> isBad(low, high) ? 2 : noise(low, high, high < COMMUNITY ? 0.7f : 0.3f));
    Random random = new Random(2);
    planted.compare(
        Team.SOLO,
        both -> {
          Measurement mended = planted.mend(both);
          Comparison after = new Comparison(both.exact(), mended.kept(), both.ground());
          assertTrue(mended.mends() > 0);
          assertEquals(Planted.probe(after, _ -> random.nextGaussian(), 150), mended.error(), 0.01);
          return mended;
        });
  }

  @Test
  void aSpreadFaultIsLeftToAnotherDraw() {
    Planted planted = Planted.of(districts, VERTICES, EDGES, (low, high) -> noise(low, high, 0.7f));
    assertFalse(planted.compare(Team.SOLO, planted::mend).passed());
  }

  /** The error is that of a new measurement, which knows nothing of the mends. */
  private static Outcome mend(Planted planted, Team team) {
    return planted.compare(
        team,
        both -> {
          Long2DoubleMap expected = weights(both.kept());
          Measurement mended = planted.mend(both);
          assertTrue(mended.passed() && mended.mends() > 0);
          Patch patch = mended.patch();
          if (team.size() == 1) {
            assertNearerToTheTruth(patch.edges(), expected, weights(both.exact()));
            assertEquals(expected, weights(mended.kept()));
          }
          double error =
              planted.measure(new Comparison(both.exact(), mended.kept(), both.ground())).error();
          return new Outcome(error, patch.size(), patch.added().size(), mended.mends());
        });
  }

  /** Also applies the patch. */
  private static void assertNearerToTheTruth(
      EdgeList patch, Long2DoubleMap kept, Long2DoubleMap exact) {
    for (int i = 0; i < patch.size(); i++) {
      long pair = Patch.key(patch.from()[i], patch.to()[i]);
      float before = (float) kept.get(pair);
      float after = patch.weight()[i];
      float truth = Pairs.round(WeightCode.round((float) exact.get(pair)));
      assertTrue(Math.min(before, truth) <= after && after <= Math.max(before, truth));
      assertEquals(Pairs.round(WeightCode.round(after)), after);
      kept.put(pair, after);
    }
  }

  private static Long2DoubleMap weights(Pairs pairs) {
    Long2DoubleMap weights = new Long2DoubleOpenHashMap((int) pairs.count());
    for (EdgeList edges : Graphs.edgesOf(pairs)) {
      for (int i = 0; i < edges.size(); i++) {
        weights.put(Patch.key(edges.from()[i], edges.to()[i]), edges.weight()[i]);
      }
    }
    return weights;
  }

  private static boolean isBad(int low, int high) {
    return low == BAD || high == BAD || low == ALSO_BAD || high == ALSO_BAD;
  }

  private static float noise(int low, int high, float size) {
    return 1 + size * Long.signum(Hashing.mix(1, low, high));
  }

  private static EdgeList communities() {
    Random random = new Random(1);
    EdgeList edges = new EdgeList();
    for (int i = 0; i < 10 * VERTICES; i++) {
      int from = i % VERTICES;
      int within = from / COMMUNITY * COMMUNITY + random.nextInt(COMMUNITY);
      edges.add(
          from,
          random.nextInt(10) == 0 ? random.nextInt(VERTICES) : within,
          random.nextFloat(1, 2));
    }
    return edges;
  }
}
