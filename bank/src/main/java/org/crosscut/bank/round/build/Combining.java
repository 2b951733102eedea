package org.crosscut.bank.round.build;

import java.util.Arrays;
import java.util.function.IntBinaryOperator;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;

/** Folds all ranks' versions of a long array into one. Each rank folds a range for all. */
final class Combining {
  private static final int NUMBERS_A_STEP = 1 << 23;

  private Combining() {}

  /** The order of the operands must not matter. Collective. */
  static void inPlace(Team team, int[] values, IntBinaryOperator combine) {
    for (long next = 0; team.size() > 1 && next < values.length; next += NUMBERS_A_STEP) {
      int first = (int) next;
      Partition parts =
          Partition.even(Math.min(NUMBERS_A_STEP, values.length - first), team.size());
      int[][] toEach = new int[team.size()][];
      Arrays.setAll(
          toEach,
          rank ->
              Arrays.copyOfRange(values, first + parts.first(rank), first + parts.first(rank + 1)));
      int[][] arrived = Collectives.exchange(team, toEach);
      int[] folded = arrived[0];
      for (int rank = 1; rank < arrived.length; rank++) {
        for (int i = 0; i < folded.length; i++) {
          folded[i] = combine.applyAsInt(folded[i], arrived[rank][i]);
        }
      }
      System.arraycopy(Collectives.allGather(team, folded), 0, values, first, parts.total());
    }
  }
}
