package org.crosscut.ledger.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SumsTest {
  @Test
  void totalsAreThoseOfAMergeHoweverLongARowOrWideAnAmount() {
    Random random = new Random(1);
    List<byte[]> runs = new ArrayList<>();
    while (runs.size() < 9) {
      Run.Writer run = new Run.Writer(0);
      LongStream keys =
          LongStream.generate(() ->
              random.nextBoolean()
                  ? Run.key(500, random.nextInt(30_000))
                  : Run.key(random.nextInt(40) * 25, random.nextInt(99)));
      for (long key : keys.limit(4000).sorted().toArray()) {
        long units = random.nextLong() >> random.nextInt(Long.SIZE);
        Decimal amount = new Decimal().set(units, random.nextBoolean() ? 2 : random.nextInt(-3, 9));
        run.add(key, random.nextInt(3), amount, Tally.of(1, random.nextInt(9) / 8 << 22));
      }
      runs.add(run.finish());
    }
    Map<Long, String> expected = new TreeMap<>();
    BinMap map = BinMap.of(3, bin -> bin == 1 ? BinMap.LEFT_OUT : 0);
    for (Sums sums = new Sums(runs, map); sums.next(); ) {
      expected.put(sums.key(), describe(sums.amount(), sums.count()));
    }
    Totals totals = new Totals();
    Sums sums = new Sums(runs, map);
    int lastMajor = -1;
    for (int size; (size = totals.next(sums)) > 0; ) {
      int before = lastMajor;
      double[] amounts = new double[size];
      totals.copy(new int[size], new int[size], 0, amounts);
      for (int i = 0; i < size; i++) {
        assertEquals(expected.remove(totals.key(i)), describe(totals.amount(i), totals.count(i)));
        assertEquals(totals.amount(i).toBigDecimal().doubleValue(), amounts[i]);
        assertTrue(Run.major(totals.key(i)) > before);
        lastMajor = Math.max(lastMajor, Run.major(totals.key(i)));
      }
    }
    assertEquals(Map.of(), expected);
  }

  private static String describe(Decimal amount, long count) {
    return amount.toBigDecimal().stripTrailingZeros() + " in " + count;
  }

  @Test
  void anyNumberOfRunsAddUpKeyByKey() {
    long highestKey = Long.MAX_VALUE - 1;
    for (int count : new int[] {0, 1, 2, 3, 511, 512, 1200}) {
      Random random = new Random(count);
      Map<Long, Long> expected = new TreeMap<>();
      List<byte[]> runs = new ArrayList<>();
      while (runs.size() < count) {
        Run.Writer run = new Run.Writer(0);
        for (long key : random.longs(random.nextInt(9), -99, 1).sorted().toArray()) {
          long units = 1L + random.nextInt(1000);
          run.add(highestKey + key, random.nextInt(3), new Decimal().set(units, 0), 1);
          expected.merge(highestKey + key, units, Long::sum);
        }
        runs.add(run.finish());
      }
      List<Map.Entry<Long, Long>> found = new ArrayList<>();
      for (Sums sums = new Sums(runs, BinMap.NONE); sums.next(); ) {
        found.add(Map.entry(sums.key(), sums.amount().units()));
      }
      assertEquals(List.copyOf(expected.entrySet()), found, count + " runs");
    }
  }
}
