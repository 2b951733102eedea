package org.crosscut.spectral.groups;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GroupingTest {
  private static final int ACCOUNTS = 6000;
  private static final int SIZE = 15;
  private static final int TOWN = 1000;

  @Test
  void groupsAreFoundThoughAmountsVaryAsMuchInsideAsOutside() {
    SplittableRandom random = new SplittableRandom(1);
    List<Map<Integer, Double>> rows =
        Stream.<Map<Integer, Double>>generate(TreeMap::new).limit(ACCOUNTS).toList();
    double[] total = new double[ACCOUNTS];
    for (int payment = 0; payment < 8 * ACCOUNTS; payment++) {
      int payer = payment % ACCOUNTS;
      int span = random.nextDouble() < 0.4 ? SIZE : TOWN;
      int payee = payer / span * span + random.nextInt(span);
      if (payer == payee) continue;
      double amount = StrictMath.exp(random.nextGaussian());
      rows.get(payer).merge(payee, amount, Double::sum);
      rows.get(payee).merge(payer, amount, Double::sum);
      total[payer] += amount;
      total[payee] += amount;
    }
    int[] target = rows.stream().flatMap(row -> row.keySet().stream()).mapToInt(v -> v).toArray();
    int[] start = new int[ACCOUNTS + 1];
    float[] share = new float[target.length];
    for (int v = 0, e = 0; v < ACCOUNTS; start[++v] = e) {
      for (double sum : rows.get(v).values()) {
        share[e] = (float) (sum / total[v] + sum / total[target[e]]);
        e++;
      }
    }

    int[] group = Grouping.of(start, target, share, 3, 512);
    long found = IntStream.range(0, ACCOUNTS / SIZE).filter(i -> isFound(group, i * SIZE)).count();
    assertTrue(found >= 0.8 * ACCOUNTS / SIZE, found + " are found");
  }

  /** Whether some group shares half of their union with the planted one. */
  private static boolean isFound(int[] group, int first) {
    return Arrays.stream(group, first, first + SIZE)
        .filter(number -> number != Grouping.NONE)
        .distinct()
        .anyMatch(number ->
            3 * Arrays.stream(group, first, first + SIZE).filter(g -> g == number).count()
                >= SIZE + Arrays.stream(group).filter(g -> g == number).count());
  }
}
