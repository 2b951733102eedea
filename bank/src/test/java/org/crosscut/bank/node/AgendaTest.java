package org.crosscut.bank.node;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class AgendaTest {
  private static final long ROWS = 100_000_000;

  private final Agenda agenda = new Agenda(0);

  @Test
  void nothingBeginsUnderALoadButAllDoesUnderAFeed() {
    long rows = 0;
    long millis = 0;
    for (; rows < ROWS; millis += 1000) assertFalse(agenda.allows(rows += 300_000, millis));
    for (long end = millis + Agenda.CALM_MILLIS; millis < end; millis += 1000) {
      var _ = agenda.allows(rows += 7000, millis);
    }
    for (int second = 0; second < 100; second++, millis += 1000) {
      assertTrue(agenda.allows(rows += 7000, millis));
    }
  }

  @Test
  void aLoadThatNeverEndsIsTakenForTheFeed() {
    long rows = 0;
    for (long millis = 0; millis < Agenda.LONGEST_LOAD_MILLIS; millis += 1000) {
      assertFalse(agenda.allows(rows += 1_000_000, millis));
    }
    assertTrue(agenda.allows(rows + 1_000_000, Agenda.LONGEST_LOAD_MILLIS));
  }

  @Test
  void aSecondVoterMakesALayoutOnlyIfTheFirstHasNot() {
    assertFalse(agenda.wantsLayout(Agenda.Fit.USELESS, 1, 0));
    assertTrue(agenda.wantsLayout(Agenda.Fit.USELESS, 1, Agenda.TURN_MILLIS));
    assertFalse(agenda.wantsLayout(Agenda.Fit.GOOD, 1, Agenda.TURN_MILLIS));
    assertFalse(agenda.wantsLayout(Agenda.Fit.WORN, 1, Agenda.TURN_MILLIS));
  }

  @Test
  void whatStillServesIsMadeAgainOnlyAfterALongRest() {
    agenda.finished(0, 100_000);
    assertFalse(agenda.wantsRefresh(ROWS / 10, ROWS, 0, 1_000_000));
    assertFalse(agenda.wantsLayout(Agenda.Fit.WORN, 0, 1_000_000));
    assertTrue(agenda.wantsLayout(Agenda.Fit.USELESS, 0, 1_000_000));
    assertTrue(agenda.wantsRefresh(ROWS / 10, ROWS, 0, 2_000_000));
    assertFalse(agenda.wantsRefresh(1, ROWS, 0, 2_000_000));
    assertTrue(agenda.wantsRefresh(1, ROWS, Agenda.REFRESH_MILLIS, 2_000_000));
    assertFalse(agenda.wantsRefresh(0, ROWS, Agenda.REFRESH_MILLIS, 2_000_000));
  }

  @Test
  void failuresInARowDoubleThePause() {
    agenda.failed(0);
    assertTrue(agenda.allows(0, 10_000));
    agenda.failed(10_000);
    assertFalse(agenda.allows(0, 29_999));
    assertTrue(agenda.allows(0, 30_000));
  }
}
