package org.crosscut.spectral.sparsify.draw;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import org.crosscut.base.Hashing;
import org.junit.jupiter.api.Test;

class WalksTest {
  private static final int ROWS = 100_000;

  private static int pick(Walks walks, int row, float probability) {
    return walks.pick(1, new int[] {row}, new float[] {probability}, new int[1]);
  }

  @Test
  void aSureItemIsAlwaysPickedAndAnImpossibleOneNever() {
    Random random = new Random(1);
    Walks walks = new Walks(0, 1, Hashing.mix(1, 0));
    for (int i = 0; i < ROWS; i++) {
      assertEquals(1, pick(walks, 0, i % 2 == 0 ? 1 : Float.POSITIVE_INFINITY));
      assertEquals(0, pick(walks, 0, i % 2 == 0 ? 0 : Float.NaN));
      pick(walks, 0, i < ROWS / 2 ? 0.25f : random.nextFloat());
    }
  }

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
        int picked = pick(walks, row, probability[i]);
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
        firsts += pick(walks, row, 0.25f) == 1 && i % 4 == 0 ? 1 : 0;
      }
      both += firsts / 2;
    }
    assertEquals(1 / 16.0, (double) both / ROWS, 0.004);
  }
}
