package org.crosscut.spectral.sparsify.error;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Random;
import org.crosscut.base.Hashing;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MendTest {
  private static final int VERTICES = 80_000;
  private static final int BAD = 123;
  private static final int ALSO_BAD = 3_210;

  @ParameterizedTest
  @ValueSource(floats = {0.55f, 1.45f})
  void twoSlightFaultsAreMendedAtAFewEdgesByAnyTeam(float factor) {
    Planted planted = planted(factor, 0.1f);
    List<Double> errors =
        LocalTeams.run(3, team -> planted.compare(team, both -> mendedError(planted, both)));
    double alone = planted.compare(Team.SOLO, both -> mendedError(planted, both));
    assertEquals(List.of(alone, alone, alone), errors);
    assertTrue(alone < 0.98 * Planted.LIMIT, "the error is still " + alone);
  }

  @Test
  void aGrossFaultOrASpreadOneIsLeftToAnotherDraw() {
    for (Planted planted : List.of(planted(1.6f, 0.1f), planted(1, 0.55f))) {
      Measurement measurement = planted.compare(Team.SOLO, planted::measure);
      assertFalse(measurement.passed());
      assertTrue(measurement.mend().isEmpty());
    }
  }

  private static double mendedError(Planted planted, Comparison both) {
    Measurement first = planted.measure(both);
    assertFalse(first.passed(), "the planted error is " + first.error());
    Mend mend = first.mend().orElseThrow();
    assertTrue(mend.edges().size() < 50, mend.edges().size() + " edges were moved");
    return planted
        .measure(new Comparison(both.exact(), mend.applyTo(both.kept()), both.ground()))
        .error();
  }

  private static Planted planted(float atBad, float noise) {
    Random random = new Random(1);
    EdgeList edges = new EdgeList();
    for (int i = 0; i < 10 * VERTICES; i++) {
      edges.add(i % VERTICES, random.nextInt(VERTICES), random.nextFloat(1, 2));
    }
    return Planted.of(
        VERTICES,
        edges,
        (low, high) ->
            low == BAD || high == BAD || low == ALSO_BAD || high == ALSO_BAD
                ? atBad
                : 1 + noise * Long.signum(Hashing.mix(1, low, high)));
  }
}
