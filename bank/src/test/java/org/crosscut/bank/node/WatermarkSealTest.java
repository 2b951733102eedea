package org.crosscut.bank.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.Optional;
import org.crosscut.ledger.Watermark;
import org.crosscut.site.keys.BankSecret;
import org.junit.jupiter.api.Test;

class WatermarkSealTest {
  private static final String KEY = "ab".repeat(12);
  private final WatermarkSeal seal = new WatermarkSeal(BankSecret.draw());

  @Test
  void theHubCannotTellAnIdleBankFromABusyOne() {
    Watermark small = new Watermark(1, 2, KEY);
    assertNotEquals(seal.seal(small), seal.seal(small));
    assertEquals(
        seal.seal(small).length(), seal.seal(new Watermark(1L << 50, 1L << 40, KEY)).length());
  }

  @Test
  void onlyTheSameSecretOpensIt() {
    Watermark mark = new Watermark(7, 9, KEY);
    String sealed = seal.seal(mark);
    assertEquals(Optional.of(mark), seal.open(sealed));
    assertEquals(Optional.empty(), new WatermarkSeal(BankSecret.draw()).open(sealed));
    assertEquals(Optional.empty(), seal.open(""));
  }
}
