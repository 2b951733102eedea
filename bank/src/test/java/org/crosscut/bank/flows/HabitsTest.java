package org.crosscut.bank.flows;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Random;
import org.junit.jupiter.api.Test;

class HabitsTest {
  private static final long MOST_SUM = (1 << 24) - 1;

  @Test
  void eachCountStopsAtItsOwnLimit() {
    Random random = new Random(1);
    for (int trial = 0; trial < 200; trial++) {
      Habits habits = new Habits(1, 16);
      int[] largest = {1 << random.nextInt(27), 1 << random.nextInt(27)};
      long[] sums = new long[2];
      int pairs = random.nextInt(1 << random.nextInt(13));
      for (int pair = 0; pair < pairs; pair++) {
        int side = random.nextInt(2);
        int amount = 1 + random.nextInt(largest[side]);
        long habit = habits.of(amount, amount);
        habits.add(0, 1, new int[1], new long[] {side == 0 ? habit : Habits.atPayee(habit)});
        sums[side] = Math.min(MOST_SUM, sums[side] + amount + 1);
      }
      assertEquals(pairs > 0, habits.isActive(0));
      assertEquals(Sizes.of(1.0 + sums[0] + sums[1]), habits.turnover(0));
      for (int side = 0; side < 2; side++) {
        int kind = 16 * doublings(Math.min(pairs, 1023)) + doublings(sums[side]) / 2;
        assertEquals(kind, habits.kind(0, side == 1));
      }
    }
  }

  private static int doublings(long count) {
    return Math.getExponent(count + 1.0);
  }
}
