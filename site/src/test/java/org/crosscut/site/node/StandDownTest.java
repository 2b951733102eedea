package org.crosscut.site.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.LongStream;
import org.crosscut.protocol.control.Reach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StandDownTest {
  private static final int GOES_FIRST = 2;
  private final StandDown standDown = new StandDown(site -> site == GOES_FIRST);

  @BeforeEach
  void leadForAWhile() {
    assertFalse(standDown.isDue(new Reach(List.of(), false), false, -60_000));
  }

  @Test
  void aNewLeaderGoesOnlyByTheSilenceOfItsOwnTenure() {
    standDown.tenureEnded();
    assertEquals(8, secondsDue(new Reach(List.of(1), false)).getFirst());
  }

  @Test
  void inARoundItHasNoTimeForThat() {
    standDown.tenureEnded();
    Reach parted = new Reach(List.of(1), false);
    assertFalse(standDown.isDue(parted, true, 0));
    assertTrue(standDown.isDue(parted, true, 2000));
  }

  @Test
  void itTriesLessAndLessOftenUntilAllSitesAreReached() {
    Reach parted = new Reach(List.of(1), false);
    assertEquals(List.of(2L, 7L, 16L, 33L), secondsDue(parted));
    standDown.tenureEnded();
    standDown.allReached();
    leadForAWhile();
    assertEquals(2, secondsDue(parted).getFirst());
  }

  @Test
  void itWaitsNoLongerForTheOtherEndThanARoundCouldThatItHasNotHeardOf() {
    assertEquals(3, secondsDue(new Reach(List.of(GOES_FIRST), false)).getFirst());
  }

  @Test
  void inARoundItsOwnTurnLeavesTimeForAnElectionBeforeTheRefusal() {
    Reach parted = new Reach(List.of(GOES_FIRST), false);
    assertFalse(standDown.isDue(parted, true, 0));
    assertFalse(standDown.isDue(parted, true, 2000));
    assertTrue(standDown.isDue(parted, true, 3000));
  }

  @Test
  void aLeaderThatHearsNobodyGivesWayOnlyOnceARestoredOneWouldHaveBeenBelieved() {
    assertEquals(List.of(), secondsDue(new Reach(List.of(), false)));
    assertEquals(List.of(34L), secondsDue(new Reach(List.of(), true)));
  }

  @Test
  void aLeaderThatHearsNobodyGivesWayInTimeForARound() {
    Reach isolated = new Reach(List.of(), true);
    assertFalse(standDown.isDue(isolated, true, 0));
    assertTrue(standDown.isDue(isolated, true, 3000));
  }

  @Test
  void soItDoesOnceBeforeARoundIfItsSiteWasHeardBefore() {
    standDown.allReached();
    assertEquals(List.of(3L, 34L), secondsDue(new Reach(List.of(), true)));
  }

  private List<Long> secondsDue(Reach reach) {
    return LongStream.range(0, 60)
        .filter(s -> standDown.isDue(reach, false, 1000 * s))
        .boxed()
        .toList();
  }
}
