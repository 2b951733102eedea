package org.crosscut.bank.round.build;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BordersTest {
  /**
   * 400 blocks of 250 accounts and 750 ghosts. Five ghosts of one block have a fifth of all ends.
   */
  @ParameterizedTest
  @ValueSource(ints = {2, 4, 8, 16})
  void merchantsUnbalanceNoDistrict(int districts) {
    int[] runStarts =
        IntStream.rangeClosed(0, 800)
            .map(run -> run <= 400 ? 250 * run : 750 * run - 200_000)
            .toArray();
    IntUnaryOperator load = v -> v < 100_000 ? 20 : v / 5 == 20_010 ? 175_000 : 5;
    Borders borders = new Borders(runStarts, load, districts);
    long[] loads = new long[districts];
    IntStream.range(0, 400_000).forEach(v -> loads[borders.districtOf(v)] += load.applyAsInt(v));
    for (long its : loads) {
      assertEquals(1, (double) its * districts / LongStream.of(loads).sum(), 0.05);
    }
  }
}
