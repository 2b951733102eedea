package org.crosscut.spectral.refine;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class BarTest {
  private static final Bar BAR =
      Bar.of(List.of(standing(1.9, 0.4, 0.1, 0.05), standing(2, 0.2, 0.3, 0.2)));

  @Test
  void itHasTheBestOfEachPartition() {
    assertArrayEquals(new double[] {0.05, 0.1, 0.3}, BAR.ranks());
    assertEquals(2, BAR.grain());
  }

  @Test
  void theStrainIsTheLargestShareOfAnAllowance() {
    assertEquals(0, BAR.strain(standing(2, 0.1, 0.3, 0.3)), 1e-9);
    assertEquals(1, BAR.strain(standing(2, 0.21, 0.3, 0.3)), 1e-9);
    assertEquals(1, BAR.strain(standing(1.875, 0.1, 0.3, 0.61)), 1e-9);
    assertEquals(0.5, BAR.strain(standing(1.875, 0.1, 0.3, 0.3)), 1e-9);
  }

  private static Standing standing(double grain, double... conductance) {
    return new Standing(ClusterTotals.decode(new byte[] {1, 0}), conductance, grain);
  }
}
