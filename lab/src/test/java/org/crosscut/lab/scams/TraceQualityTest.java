package org.crosscut.lab.scams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Set;
import org.crosscut.lab.scams.Scams.Row;
import org.crosscut.lab.scams.Scams.Scam;
import org.crosscut.ledger.trace.Rule;
import org.junit.jupiter.api.Test;

class TraceQualityTest {
  @Test
  void theRuleFindsNineQuickMulesInTenAndFourAlertsInFiveAreRight() {
    Scams scams = Scams.generate(20_000, 2, 10, 1);
    PaperTraces traces = new PaperTraces(scams.accounts(), scams.rows(), true);
    Score score = new Score();
    for (Scam scam : scams.reports()) {
      score.add(scam, traces.trace(Rule.DEFAULT, scam.reported(), Scams.HOUR));
    }
    Score.Counts quick = score.of(Shape::isQuick);
    assertTrue(quick.recall() >= 0.9 && quick.precision() >= 0.8, score.lines().toString());
    assertTrue(score.of(Shape.FALSE_REPORT::equals).wrongAReport() < 2, score.lines().toString());
  }

  @Test
  void theReportedPayeeAndTheExitsCountForNothing() {
    Score score = new Score();
    Scam scam = new Scam(Shape.LINE, new Row(0, 1, 2, 0, 100), Set.of(3, 4, 5), Set.of(6));
    score.add(scam, Set.of(2, 3, 6, 7));
    assertEquals(new Score.Counts(1, 3, 2, 1), score.of(_ -> true));
  }
}
