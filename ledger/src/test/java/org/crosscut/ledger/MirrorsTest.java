package org.crosscut.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.math.BigDecimal;
import java.util.List;
import org.crosscut.ledger.Shards.Received;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.Run;
import org.junit.jupiter.api.Test;

class MirrorsTest {
  @Test
  void aReversalFindsItsOriginalInAnEarlierReleasesPoolButNotInAnotherPair() {
    byte[] pooled = run(Run.key(1, 0), 100, Run.key(1, 2), 100, Run.key(63, 0), 5);
    byte[] byPair =
        run(
            Mirrors.key(1, 0, 7),
            -30,
            Mirrors.key(1, 1, 7),
            9,
            Mirrors.key(1, 2, 7),
            -500,
            Mirrors.key(1, 2, 8),
            40);
    assertEquals(
        List.of(
            received(0, 1, 70, 0),
            received(1, 1, 9, 1),
            received(2, 1, 40, 1),
            received(0, 63, 5, 1)),
        Shards.mirroredTo(Shards.encode(0, List.of(pooled, byPair)), _ -> true));
  }

  private static Received received(int line, int bank, long amount, long rows) {
    return new Received(
        line * Snapshot.SHARDS, bank, new Ring.Sum(BigDecimal.valueOf(amount), 1), rows);
  }

  private static byte[] run(long... keysAndAmounts) {
    Run.Writer run = new Run.Writer(keysAndAmounts.length);
    for (int i = 0; i < keysAndAmounts.length; i += 2) {
      long amount = keysAndAmounts[i + 1];
      run.add(keysAndAmounts[i], new Decimal().set(amount, 0), Long.signum(amount));
    }
    return run.finish();
  }
}
