package org.crosscut.ledger.store;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class RunIndexTest {
  /** Few minors make keys at the very start of a major, and few majors make long ones. */
  @Property(seed = "1", tries = 200)
  void itSelectsWhatAScanWould(
      @ForAll @IntRange(max = 1000) int rows,
      @ForAll @IntRange(min = 1, max = 300) int majors,
      @ForAll @IntRange(min = 1, max = 300) int minors) {
    SplittableRandom random = new SplittableRandom(rows);
    int[] wanted = IntStream.rangeClosed(0, majors).filter(_ -> random.nextBoolean()).toArray();
    Run.Writer all = new Run.Writer(rows);
    Run.Writer expected = new Run.Writer(rows);
    long[] keys = new long[rows];
    Arrays.setAll(keys, _ -> Run.key(random.nextInt(majors), random.nextInt(minors)));
    Arrays.sort(keys);
    for (long key : keys) {
      Decimal amount = new Decimal().set(random.nextLong(-99, 99_999), 2);
      all.add(key, 0, amount, amount.signum());
      if (Arrays.binarySearch(wanted, Run.major(key)) >= 0) {
        expected.add(key, 0, amount, amount.signum());
      }
    }
    assertArrayEquals(
        expected.finish(),
        new RunIndex(new Sums(List.of(all.finish()), BinMap.NONE)).select(wanted));
  }
}
