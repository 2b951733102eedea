package org.crosscut.protocol.outcome;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.Arrays;
import java.util.List;
import org.crosscut.base.codec.FormatException;
import org.crosscut.protocol.wire.ClusterSums;
import org.junit.jupiter.api.Test;

class OutcomeTest {
  private static final List<ClusterSums> SUMS =
      List.of(
          ClusterSums.ofAll(new int[] {5, 0, 2}, new double[] {1e25, 0, 4}, new double[] {1, 1, 0}),
          ClusterSums.ofAll(new int[] {1, 3, 0}, new double[] {0, 4, 0}, new double[] {1, 1, 0}));

  @Test
  void banksSumsAddUpAndADominantClusterIsMeasuredAgainstTheRest() {
    List<Cluster> rows =
        Outcome.decode(
                new Outcome(
                        1,
                        2,
                        ClusterTable.of(3, SUMS),
                        List.of(),
                        Lineage.none(3),
                        List.of(),
                        List.of())
                    .encode())
            .clusters();
    assertEquals(List.of(5L, 1L), rows.get(0).accountsByBank());
    assertEquals(List.of(2, 1, 1), rows.stream().map(Cluster::banks).toList());
    assertEquals(2 / 18.0, rows.get(0).conductance(), 1e-3);
    assertEquals(2 / 10.0, rows.get(1).conductance(), 1e-3);
    assertEquals(0, rows.get(2).conductance());
  }

  @Test
  void clustersAreComparedByTheirBanksNamesAfterOneHasLeftAndAnotherJoined() {
    Outcome then =
        new Outcome(
            1, 2, ClusterTable.of(3, SUMS), List.of(), Lineage.none(3), List.of(), List.of());
    Outcome now = then.among(List.of("left", "stays"), List.of("stays", "new"));
    assertEquals(List.of(1L, 0L, 5L), now.clusters().getFirst().accountsByBank());
  }

  @Test
  void anOutcomeCutShortIsRefused() {
    byte[] bytes =
        new Outcome(
                1, 2, ClusterTable.of(3, SUMS), List.of(), Lineage.none(3), List.of(), List.of())
            .encode();
    for (int length = 0; length < bytes.length; length++) {
      byte[] shorter = Arrays.copyOf(bytes, length);
      assertThrows(FormatException.class, () -> Outcome.decode(shorter));
    }
  }
}
