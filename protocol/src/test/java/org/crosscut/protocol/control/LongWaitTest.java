package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A small round has been waiting for a minute for a hub that computes. */
class LongWaitTest {
  private final Simulation world =
      Simulation.calm(each -> each.banks.size() == 3 && each.vertices == 100);

  @BeforeEach
  void waitForTheHub() {
    world.hub.computesOn = true;
    world.hub.request();
    world.time.runFor(60_000);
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
  void aSiteThatIsCutOffIsNoticedAsSoonAsEver(int phaseMillis) {
    assertNoticed(phaseMillis, () -> world.cutSince[0] = world.time.now());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 700, 1400, 2100, 2800})
  void soIsOneThatHearsNothing(int phaseMillis) {
    assertNoticed(phaseMillis, () -> world.deaf = 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 700, 1400, 2100, 2800})
  void andOneThatIsNotHeard(int phaseMillis) {
    assertNoticed(phaseMillis, () -> world.muted = 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 700, 1400, 2100, 2800})
  void andTwoBanksThatAreParted(int phaseMillis) {
    assertNoticed(phaseMillis, () -> world.parted = Set.of(0, 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 700, 1400, 2100, 2800})
  void aSlowElectionStillCostsOnlyTime(int phaseMillis) {
    world.time.runFor(phaseMillis);
    world.site(0).loseLeader(0, 8_000);
    world.time.runFor(30_000);
    assertNotNull(world.hub.state.current());
  }

  private void assertNoticed(int phaseMillis, Runnable fault) {
    world.time.runFor(phaseMillis);
    fault.run();
    world.time.runFor(7_500);
    assertTrue(IntStream.range(0, world.sites()).allMatch(site -> world.site(site).stale()));
    world.time.runFor(7_500);
    assertEquals(1, world.hub.state.ended().size());
    assertTrue(
        String.valueOf(world.hub.state.ended().getLast().refusal())
            .startsWith("cannot reach bank"));
  }
}
