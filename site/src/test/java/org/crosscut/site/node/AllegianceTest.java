package org.crosscut.site.node;

import static org.crosscut.site.node.Allegiance.FORGOTTEN_MILLIS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.crosscut.site.node.Allegiance.Verdict;
import org.junit.jupiter.api.Test;

class AllegianceTest {
  @Test
  void aRestoredLeaderIsObeyedOnceTheLostOneIsSilent() {
    for (long restoredTerm : new long[] {2, 5}) {
      Allegiance node = new Allegiance();
      assertEquals(Verdict.OBEY, node.hear(1, 5, 400, 0));
      assertEquals(Verdict.IGNORE, node.hear(2, restoredTerm, 1, FORGOTTEN_MILLIS - 1));
      assertEquals(Verdict.START_ANEW, node.hear(2, restoredTerm, 2, FORGOTTEN_MILLIS));
      assertEquals(Verdict.OBEY, node.hear(2, restoredTerm, 3, FORGOTTEN_MILLIS));
    }
  }

  @Test
  void aDeposedLeaderIsIgnoredWhileItsSuccessorCalls() {
    Allegiance node = new Allegiance();
    assertEquals(Verdict.OBEY, node.hear(1, 5, 400, 0));
    for (int call = 1; call < 20; call++) {
      assertEquals(Verdict.OBEY, node.hear(2, 6, call, call * 1000L));
      assertEquals(Verdict.IGNORE, node.hear(1, 5, 400 + call, call * 1000L + 999));
    }
  }

  @Test
  void aCallThatWasHeldUpChangesNothingHoweverLate() {
    Allegiance node = new Allegiance();
    assertEquals(Verdict.OBEY, node.hear(1, 5, 400, 0));
    assertEquals(Verdict.IGNORE, node.hear(1, 5, 399, 100 * FORGOTTEN_MILLIS));
  }
}
