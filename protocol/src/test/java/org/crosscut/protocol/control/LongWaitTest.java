package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A small round has been waiting for a minute for a hub that computes. */
class LongWaitTest extends WaitingRound {
  LongWaitTest() {
    super(3, 60_000);
  }

  @Test
  void eachLinkCarriesASignalEachWayInThreeSecondsAndNoReadIsStale() {
    long before = world.signals;
    for (int tenth = 0; tenth < 3000; tenth++) {
      world.time.runFor(100);
      assertFalse(IntStream.range(0, world.sites()).anyMatch(site -> world.site(site).stale()));
    }
    assertTrue(world.signals - before <= 4 * 3 * 100, world.signals - before + " signals");
    world.hub.computesOn = false;
    world.time.runFor(20_000);
    assertNull(world.hub.state.ended().getLast().refusal());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 700, 1400, 2100, 2800})
  void twoBanksThatArePartedAreNoticedAsSoonAsEver(int phaseMillis) {
    String refusal = refusalAfter(phaseMillis, () -> world.parted = Set.of(0, 1));
    assertTrue(refusal.startsWith("cannot reach bank"), refusal);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 700, 1400, 2100, 2800})
  void aSlowElectionStillCostsOnlyTime(int phaseMillis) {
    world.time.runFor(phaseMillis);
    world.site(0).loseLeader(0, 8_000);
    world.time.runFor(30_000);
    assertNotNull(world.hub.state.current());
  }
}
