package org.crosscut.bank.round;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import org.crosscut.base.Method;
import org.crosscut.base.Weighting;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.protocol.RoundSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BriefTest {
  private static final List<String> BANKS = List.of("a", "b");
  private static final RoundSpec SPEC =
      new RoundSpec(1, 2, 0.5, 1, Method.MULTILEVEL, BANKS, false, Weighting.AMOUNT);
  private static final byte[] SECRET = "a secret that stays on the voters".getBytes(UTF_8);

  @TempDir Path folder;

  @Test
  void slicesFollowTheGraphAndNotTheDictionary() {
    try (LocalLedger ledger = new LocalLedger(folder, BANKS, 0)) {
      assertEquals(3, slicesAfter(ledger, "1"));
      assertEquals(1, slicesAfter(ledger, "-1"));
    }
  }

  @Test
  void theyFollowItWhereAFewAccountsPayAllOthers() {
    try (LocalLedger ledger = new LocalLedger(folder, BANKS, 0)) {
      for (int payee = 0; payee < 150_000; payee++) {
        ledger.add("a", "p" + payee / 30_000, "b", "x" + payee, "1");
      }
      assertEquals(
          3, Brief.of(SPEC, ledger.cut(), SECRET, null, List.of()).greetings().getLast().slices());
    }
  }

  private static int slicesAfter(LocalLedger ledger, String amount) {
    for (int payer = 0; payer < 50_000; payer++) {
      ledger.add("a", "p" + payer, "b", "x" + payer, amount);
      ledger.add("a", "p" + payer, "b", "y" + payer, amount);
    }
    return Brief.of(SPEC, ledger.cut(), SECRET, null, List.of()).greetings().getLast().slices();
  }
}
