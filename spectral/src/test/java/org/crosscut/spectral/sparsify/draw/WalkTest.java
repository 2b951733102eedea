package org.crosscut.spectral.sparsify.draw;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.Random;
import org.crosscut.base.Hashing;
import org.junit.jupiter.api.Test;

class WalkTest {
  private static final int ROWS = 100_000;

  @Test
  void eachItemHasItsProbabilityAndTheCountIsAlwaysWithinOne() {
    float[] probability = new float[40];
    Random random = new Random(1);
    for (int i = 0; i < probability.length; i++) {
      probability[i] = (float) Math.pow(random.nextDouble(), 2);
    }
    int[] picks = new int[probability.length];
    Walk walk = new Walk();
    for (int row = 0; row < ROWS; row++) {
      walk.restart(Hashing.mix(1, row));
      double surplus = 0;
      for (int i = 0; i < picks.length; i++) {
        int picked = walk.next(probability, i, i + 1) == i ? 1 : 0;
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
    float[] quarters = new float[8];
    Arrays.fill(quarters, 0.25f);
    int both = 0;
    Walk walk = new Walk();
    for (int row = 0; row < ROWS; row++) {
      walk.restart(Hashing.mix(2, row));
      int firsts = 0;
      for (int i = 0; (i = walk.next(quarters, i, 8)) < 8; i++) {
        firsts += i % 4 == 0 ? 1 : 0;
      }
      both += firsts / 2;
    }
    assertEquals(1 / 16.0, (double) both / ROWS, 0.004);
  }
}
