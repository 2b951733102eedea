package org.crosscut.ledger.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SumsTest {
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
