package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** So many banks that the links between them are silent. */
class CrowdTest {
  private final Simulation world = crowd(0, 20);

  CrowdTest() {
    world.runCalmly();
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 60})
  void anIdleBankSendsThreeSignalsASecondAndGetsOneFromTheHub(int banks) {
    Simulation idle = crowd(0, banks);
    idle.runCalmly();
    long before = idle.signals;
    idle.time.runFor(10_000);
    assertTrue(
        idle.signals - before <= 10L * 4 * idle.founders, idle.signals - before + " signals");
    assertTrue(idle.present().noneMatch(site -> idle.site(site).stale()));
  }

  @Test
  void aBankThatIsCutOffIsNoticedAsSoonAsEverThoughItsSessionsStayOpen() {
    world.brokenUnnoticed = true;
    world.hub.request();
    world.cutSince[5] = world.time.now();
    world.time.runFor(7_500);
    assertTrue(world.present().allMatch(site -> world.site(site).stale()));
    world.time.runFor(7_500);
    assertEquals("cannot reach bank5", world.hub.state.ended().getLast().refusal());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBrokenLinkBetweenTwoBanksIsTheCauseOfTheRefusal(boolean unnoticed) {
    world.brokenUnnoticed = unnoticed;
    world.parted = Set.of(3, 9);
    world.hub.request();
    world.time.runFor(unnoticed ? 35_000 : 15_000);
    String refusal = String.valueOf(world.hub.state.ended().getLast().refusal());
    assertTrue(refusal.matches("cannot reach bank[39](, bank9)?"), refusal);
    assertTrue(world.hub.health().unreachable().contains(3));
    world.parted = Set.of();
    world.time.runFor(5_000);
    world.hub.request();
    world.time.runFor(10_000);
    world.invariants.afterCalm(2);
  }

  @Test
  void everyPromiseHoldsUnderFaults() {
    LongStream.range(0, Long.getLong("simulation.crowds", 8))
        .parallel()
        .forEach(seed -> MembersTest.run(seed, crowd(seed, 16)));
  }

  private static Simulation crowd(long seed, int banks) {
    return new Simulation(seed, seed % 2 == 1, Long.MAX_VALUE, banks, seed % 4 < 2 ? 0 : 2);
  }
}
