package org.crosscut.bank.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.List;
import java.util.Optional;
import org.crosscut.bank.node.WatermarkSeal.Context;
import org.crosscut.bank.node.WatermarkSeal.Mark;
import org.crosscut.ledger.Watermark;
import org.crosscut.site.keys.BankSecret;
import org.junit.jupiter.api.Test;

class WatermarkSealTest {
  private static final String KEY = "ab".repeat(12);
  private final String key = WatermarkSeal.keyOf(BankSecret.draw());
  private final WatermarkSeal seal = new WatermarkSeal(List.of(key));

  @Test
  void theHubCannotTellAnIdleBankFromABusyOne() {
    Mark small = new Mark(new Watermark(1, 2, KEY), 0, 0, 0, new Context(0, 0, 1, 2, 0));
    assertNotEquals(seal.seal(small), seal.seal(small));
    assertEquals(
        seal.seal(small).length(),
        seal.seal(
                new Mark(
                    new Watermark(1L << 50, 1L << 40, KEY),
                    -1,
                    1L << 40,
                    900,
                    new Context(1L << 40, -1, 1L << 50, 1L << 40, -1)))
            .length());
  }

  @Test
  void onlyTheSameSecretOpensIt() {
    Mark mark = new Mark(new Watermark(7, 9, KEY), 3, 4, 5, new Context(2, 3, 8, 10, 6));
    String sealed = seal.seal(mark);
    assertEquals(Optional.of(mark), seal.open(sealed));
    String later = WatermarkSeal.keyOf(BankSecret.draw());
    assertEquals(Optional.empty(), new WatermarkSeal(List.of(later)).open(sealed));
    assertEquals(Optional.of(mark), new WatermarkSeal(List.of(key, later)).open(sealed));
    assertEquals(Optional.empty(), seal.open(""));
    Mark ofEarlierRelease = new Mark(mark.watermark(), 3, 4, 5, null);
    assertEquals(Optional.of(ofEarlierRelease), seal.open(seal.seal(ofEarlierRelease)));
  }
}
