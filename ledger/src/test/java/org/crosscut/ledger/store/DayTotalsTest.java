package org.crosscut.ledger.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DayTotalsTest {
  private static final List<String> AMOUNTS = List.of("1", "-1.00", "2.5", "1e25", "-0.000001");

  @ParameterizedTest
  @CsvSource({"1, 50000, 6", "2, 3000, 6", "7, 50000, 6", "12, 2000, 40", "3, 2, 9000"})
  void batchesHaveWholeKeysAndWhatMergingTheRunsWouldLeave(int runs, int keys, int bins) {
    SplittableRandom random = new SplittableRandom(runs);
    List<byte[]> all = Stream.generate(() -> run(random, keys, bins)).limit(runs).toList();
    BinMap map = BinMap.of(bins, bin -> bin == 3 ? BinMap.LEFT_OUT : bin % 5 == 4 ? 0 : bin);
    List<String> expected = new ArrayList<>();
    Run.Reader merged = new Run.Reader(new Sums(all, map).toRun(), BinMap.NONE);
    while (merged.next()) expected.add(row(merged.key, merged.number, merged.amount, merged.tally));

    List<String> found = new ArrayList<>();
    DayTotals totals = new DayTotals();
    Sums sums = new Sums(all, map);
    long lastKey = -1;
    for (int size = totals.next(sums); size > 0; size = totals.next(sums)) {
      assertTrue(totals.keys()[0] > lastKey);
      double[] amounts = new double[totals.starts()[size]];
      totals.copyAmounts(amounts.length, amounts);
      for (int key = 0; key < size; key++) {
        lastKey = totals.keys()[key];
        for (int i = totals.starts()[key]; i < totals.starts()[key + 1]; i++) {
          assertEquals(key, totals.keyOf()[i]);
          assertEquals(totals.amount(i).doubleValue(), amounts[i]);
          found.add(row(lastKey, totals.numbers()[i], totals.amount(i), totals.tally(i)));
        }
      }
    }
    assertIterableEquals(expected, found);
  }

  private static byte[] run(SplittableRandom random, int keys, int bins) {
    Run.Writer run = new Run.Writer(0);
    for (int key : random.ints(3000 << random.nextInt(4), 0, keys).sorted().toArray()) {
      Decimal amount =
          new Decimal().set(new BigDecimal(AMOUNTS.get(random.nextInt(AMOUNTS.size()))));
      run.add(key, random.nextInt(bins), amount, amount.signum());
    }
    return run.finish();
  }

  private static String row(long key, int number, Decimal amount, long tally) {
    return key + " " + number + " " + amount.toBigDecimal().stripTrailingZeros() + " " + tally;
  }
}
