package org.crosscut.bank.flows;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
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
        habits.add(1, new int[1], new long[] {side == 0 ? habit : Habits.atPayee(habit)});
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

  @Test
  void joiningAdditionsOrLeavingThemOutChangesNoHabit() {
    Random random = new Random(2);
    int count = 300;
    Habits plain = new Habits(count, 16);
    Habits joined = new Habits(count, 16);
    Habits sifted = new Habits(count, 16);
    int[] isActive = new int[count / Integer.SIZE + 1];
    for (int batch = 0; batch < 20; batch++) {
      int[] accounts = new int[random.nextInt(100)];
      long[] additions = new long[accounts.length];
      for (int i = 0; i < accounts.length; i++) {
        accounts[i] = i > 0 && random.nextBoolean() ? accounts[i - 1] : random.nextInt(count);
        double before = random.nextInt(3) == 0 ? 1 << random.nextInt(26) : 0;
        long habit = plain.of(before, random.nextInt(2));
        additions[i] = random.nextBoolean() ? habit : Habits.atPayee(habit);
      }
      plain.add(accounts.length, accounts, additions);
      int[] some = accounts.clone();
      long[] sums = additions.clone();
      joined.add(Habits.joinRunsInPlace(some.length, some, sums), some, sums);
      sifted.add(
          Habits.keepNewsInPlace(accounts.length, accounts, additions, isActive),
          accounts,
          additions);
    }
    for (int account = 0; account < count; account++) {
      assertEquals(describe(plain, account), describe(joined, account));
      assertEquals(describe(plain, account), describe(sifted, account));
    }
  }

  private static List<Object> describe(Habits habits, int account) {
    return List.of(
        habits.isActive(account),
        habits.turnover(account),
        habits.kind(account, false),
        habits.kind(account, true));
  }

  private static int doublings(long count) {
    return Math.getExponent(count + 1.0);
  }
}
