package org.crosscut.lab.generate;

import static org.junit.jupiter.api.Assertions.assertEquals;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MonthTest {
  private static final int ACCOUNTS = 100_000;

  @ParameterizedTest
  @ValueSource(ints = {0, 20_821})
  void anyThirtyDaysHaveTheShape(int firstDay) {
    Dataset month =
        new Payments(ACCOUNTS, (long) Month.TRANSFERS_AN_ACCOUNT * ACCOUNTS, 20, 1)
            .mixing(0.15)
            .month()
            .build();
    LongSet pairs = new LongOpenHashSet();
    double[] transfers = {0};
    double[] toMerchants = {0};
    double[] crossing = {0};
    Flow.Sink count =
        (payer, payee, _) -> {
          transfers[0]++;
          if (payee >= ACCOUNTS && month.bank(payee) == 8) toMerchants[0]++;
          if (pairs.add((long) Math.min(payer, payee) << 32 | Math.max(payer, payee))
              && month.bank(payer) != month.bank(payee)) {
            crossing[0]++;
          }
        };
    for (int index = 0; index < Month.DAYS; index++) {
      Dataset day = month.part(firstDay + index, Month.DAYS);
      for (int chunk = 0; chunk < day.chunks(); chunk++) day.transfers(chunk, count);
    }
    double atFirst = IntStream.range(0, ACCOUNTS).filter(each -> month.bank(each) == 0).count();

    assertEquals(40, transfers[0] / ACCOUNTS, 0.1);
    assertEquals(17.5, (double) pairs.size() / ACCOUNTS, 0.3);
    assertEquals(0.85, crossing[0] / pairs.size(), 0.01);
    assertEquals(0.25, toMerchants[0] / transfers[0], 0.005);
    assertEquals(0.25, atFirst / ACCOUNTS, 0.015);
  }
}
