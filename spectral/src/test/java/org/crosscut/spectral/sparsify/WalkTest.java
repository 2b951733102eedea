package org.crosscut.spectral.sparsify;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import org.crosscut.graph.Hashing;
import org.junit.jupiter.api.Test;

class WalkTest {
  private static final int ROWS = 100_000;

  @Test
  void eachItemHasItsProbabilityAndTheCountIsAlwaysWithinOne() {
    double[] probability = new Random(1).doubles(40).map(p -> p * p).toArray();
    int[] picks = new int[probability.length];
    Walk walk = new Walk();
    for (int row = 0; row < ROWS; row++) {
      walk.restart(Hashing.mix(1, row));
      double surplus = 0;
      for (int i = 0; i < picks.length; i++) {
        int picked = walk.picks(probability[i]) ? 1 : 0;
        picks[i] += picked;
        surplus += picked - probability[i];
        assertTrue(Math.abs(surplus) < 1);
      }
    }
    for (int i = 0; i < picks.length; i++) {
      assertEquals(probability[i], (double) picks[i] / ROWS, 0.006);
    }
  }

  @Test
  void onePickSaysNothingOfTheNextUnits() {
    int both = 0;
    Walk walk = new Walk();
    for (int row = 0; row < ROWS; row++) {
      walk.restart(Hashing.mix(2, row));
      int firsts = 0;
      for (int i = 0; i < 8; i++) {
        firsts += walk.picks(0.25) && i % 4 == 0 ? 1 : 0;
      }
      both += firsts / 2;
    }
    assertEquals(1 / 16.0, (double) both / ROWS, 0.004);
  }
}
