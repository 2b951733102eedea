package org.crosscut.site.team;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class AppetiteTest {
  private static final Needs ESTIMATE = new Needs(1, 100, ranks -> 1000 / ranks);

  private final Appetite appetite = new Appetite();

  @Test
  void aTeamIsTriedThoughTheEstimateIsSeveralTimesItsRoom() {
    assertTrue(tries(1, 200));
    assertFalse(tries(1, 100));
  }

  @Test
  void onceOutgrownOnlyARoomierTeamIsTriedAndMoreIsAdvised() {
    appetite.outgrew(Ending.outgrown("full", 2000, 0), ESTIMATE.heapBytes(2));
    assertFalse(tries(2, 2000));
    assertTrue(tries(2, 3000));
    assertTrue(tries(3, 2000));
    assertEquals(6000, appetite.advised(ESTIMATE).heapBytes(2), 1);
  }

  @Test
  void aRankThatIsOutgrownAgainAndAgainBesideOtherWorkEndsTheTries() {
    for (int time = 0; time < 4; time++) {
      assertTrue(tries(1, 2000));
      appetite.outgrew(Ending.outgrown("full", 1000, 0), ESTIMATE.heapBytes(1));
    }
    assertFalse(tries(1, 2000));
  }

  @Test
  void aRankThatKnewItsNeedIsAdvisedLittleMore() {
    appetite.outgrew(Ending.outgrown("full", 2000, 3000), ESTIMATE.heapBytes(1));
    assertEquals(3450, appetite.advised(ESTIMATE).heapBytes(1), 1);
  }

  @Test
  void moreRanksAreNotTriedWhereEachHoldsEverything() {
    Needs whole = new Needs(1, 8, _ -> 1000);
    appetite.outgrew(Ending.outgrown("full", 2000, 0), whole.heapBytes(1));
    assertTrue(appetite.worthTrying(whole, needs -> needs.heapBytes(8) <= 2000).isEmpty());
  }

  @Test
  void aRoundIsTriedOnLessDiskThanItsEstimateButNotOnFarLess() {
    Needs files = ESTIMATE.with((_, roomBytes) -> 3000 - Math.max(0, roomBytes - 1000));
    assertTrue(appetite.worthTrying(files, needs -> needs.disk().bytes(1, 0) <= 2000).isPresent());
    assertTrue(appetite.worthTrying(files, needs -> needs.disk().bytes(1, 0) <= 1000).isEmpty());
    // Spare memory holds the rest.
    assertTrue(
        appetite.worthTrying(files, needs -> needs.disk().bytes(1, 2000) <= 1000).isPresent());
  }

  private boolean tries(int ranks, long roomBytes) {
    return appetite.worthTrying(ESTIMATE, needs -> needs.heapBytes(ranks) <= roomBytes).isPresent();
  }
}
