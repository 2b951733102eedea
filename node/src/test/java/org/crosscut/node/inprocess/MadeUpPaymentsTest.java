package org.crosscut.node.inprocess;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.nio.file.Path;
import java.util.List;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.base.Weighting;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.Outcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MadeUpPaymentsTest {
  private static final List<String> BANKS = List.of("a", "b", "c");

  @Test
  void aRehearsalListsBothRingsAndFlows(@TempDir Path folder) {
    List<LocalLedger> ledgers =
        BANKS.stream()
            .map(bank -> new LocalLedger(folder.resolve(bank), BANKS, BANKS.indexOf(bank)))
            .toList();
    try {
      MadeUpPayments.fill(ledgers, BANKS, 30);
      RoundSpec spec =
          new RoundSpec(1, 36, 0.5, 1, Method.MULTILEVEL, BANKS, false, Weighting.AMOUNT);
      InProcessRound round =
          new InProcessRound(
              spec, ledgers.stream().map(LocalLedger::cut).toList(), _ -> Progress.NONE);
      Outcome outcome = Outcome.decode(round.attempt(new Switchboard(), _ -> 1).hub().outcome());
      assertEquals(List.of(0, 1, 2), outcome.flows().searched());
      assertFalse(outcome.flows().flows().isEmpty());
      assertFalse(outcome.candidates().isEmpty());
    } finally {
      ledgers.forEach(LocalLedger::close);
    }
  }
}
