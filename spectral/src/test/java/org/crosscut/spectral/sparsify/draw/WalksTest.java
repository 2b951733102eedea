package org.crosscut.spectral.sparsify.draw;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import org.crosscut.base.Hashing;
import org.junit.jupiter.api.Test;

class WalksTest {
  private static final int ROWS = 100_000;

  @Test
  void eachItemHasItsProbabilityAndTheCountIsAlwaysWithinOne() {
    float[] probability = new float[40];
    Random random = new Random(1);
    for (int i = 0; i < probability.length; i++) {
      probability[i] = (float) Math.pow(random.nextDouble(), 2);
    }
    int[] picks = new int[probability.length];
    Walks walks = new Walks(0, ROWS, Hashing.mix(1, 0));
    for (int row = 0; row < ROWS; row++) {
      double surplus = 0;
      for (int i = 0; i < picks.length; i++) {
        int picked = walks.picks(row, probability[i]) ? 1 : 0;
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
    Walks walks = new Walks(0, ROWS, Hashing.mix(1, 0));
    for (int row = 0; row < ROWS; row++) {
      int firsts = 0;
      for (int i = 0; i < 8; i++) {
        firsts += walks.picks(row, 0.25f) && i % 4 == 0 ? 1 : 0;
      }
      both += firsts / 2;
    }
    assertEquals(1 / 16.0, (double) both / ROWS, 0.004);
  }
}
