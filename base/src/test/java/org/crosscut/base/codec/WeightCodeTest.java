package org.crosscut.base.codec;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WeightCodeTest {
  @Test
  void everyStepSurvivesARoundTrip() {
    for (int step = WeightCode.MIN_STEP; step <= WeightCode.MAX_STEP; step++) {
      assertEquals(step, WeightCode.step(WeightCode.weight(step)));
    }
  }

  @Test
  void roundingStaysWithinItsStatedErrorAtEveryScale() {
    Random random = new Random(1);
    for (int i = 0; i < 100_000; i++) {
      float weight = (float) Math.pow(10, random.nextDouble(-37, 38));
      assertEquals(1, WeightCode.round(weight) / (double) weight, WeightCode.MAX_ERROR + 1e-6);
    }
  }

  @Test
  void bitsRoundAsWeightsDo() {
    Random random = new Random(1);
    int infinite = Float.floatToRawIntBits(Float.POSITIVE_INFINITY);
    int one = Float.floatToRawIntBits(1);
    IntStream.concat(random.ints(100_000, 1, infinite + 1), IntStream.range(one, one + (1 << 23)))
        .forEach(bits ->
            assertEquals(
                WeightCode.round(Float.intBitsToFloat(bits)),
                Float.intBitsToFloat(WeightCode.roundBits(bits))));
  }

  @Test
  void weightsBeyondTheScaleGetItsEnds() {
    assertEquals(WeightCode.MIN_STEP, WeightCode.step(Float.MIN_VALUE));
    assertEquals(WeightCode.MAX_STEP, WeightCode.step(Float.POSITIVE_INFINITY));
  }

  @Test
  void aWeightThatIsNotPositiveIsRefused() {
    for (float weight : new float[] {0, -1, Float.NaN}) {
      assertThrows(IllegalArgumentException.class, () -> WeightCode.step(weight));
    }
  }
}
