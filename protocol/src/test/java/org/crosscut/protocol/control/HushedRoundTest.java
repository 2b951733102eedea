package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A small round has been waiting for so long that its banks no longer ping each other. */
class HushedRoundTest extends WaitingRound {
  private static final int BANKS = 4;

  HushedRoundTest() {
    super(BANKS, 360_000);
  }

  @Test
  void onlyTheHubsLinksCarrySignalsAndTheBanksReadsAreStaleMeanwhile() {
    assertOnlyTheHubsLinksCarrySignals();
    assertTrue(world.banks.stream().allMatch(SimulatedBank::stale));
    world.hub.computesOn = false;
    world.time.runFor(20_000);
    assertNull(world.hub.state.ended().getLast().refusal());
    assertFalse(IntStream.range(0, world.sites()).anyMatch(site -> world.site(site).stale()));
  }

  @Test
  void aBrokenLinkBetweenBanksKeepsThemStaleAndIsTheCauseOnceItIsNeeded() {
    world.parted = Set.of(0, 1);
    world.time.runFor(30_000);
    // Its next attempt waits for a message from each other bank.
    world.site(0).loseLeader(0, 500);
    world.hub.computesOn = false;
    for (int tenth = 0; tenth < 400; tenth++) {
      world.time.runFor(100);
      assertTrue(world.site(0).stale() && world.site(1).stale());
    }
    assertTrue(refusal().startsWith("cannot reach bank"), refusal());
  }

  @Test
  void aRoundInWhichEverySiteWaitsLooksAtEveryLink() {
    world.parted = Set.of(0, 1);
    world.forgottenTopic = "labels";
    world.hub.computesOn = false;
    world.time.runFor(30_000);
    assertTrue(refusal().matches("cannot reach bank[01](, bank1)?"), refusal());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, BANKS})
  void aNewLeaderHearsFromEverySiteAndTheHushGoesOn(int site) {
    world.site(site).loseLeader(0, 8_000);
    world.time.runFor(30_000);
    assertNotNull(world.hub.state.current());
    assertOnlyTheHubsLinksCarrySignals();
  }

  @Test
  void bothEndsOfABrokenRouteToTheHubSuspectIt() {
    world.parted = Set.of(0, BANKS);
    world.time.runFor(8_000);
    assertEquals(new Reach(List.of(HubSite.HUB.site()), false), reachOf(0));
    assertEquals(new Reach(List.of(0), false), reachOf(BANKS));
  }

  @Test
  void nobodySuspectsItsRouteToABankThatIsCutOff() {
    world.cutSince[0] = world.time.now();
    world.time.runFor(7_000);
    for (int site = 0; site < world.sites(); site++) {
      assertEquals(List.of(), reachOf(site).parted());
    }
  }

  private void assertOnlyTheHubsLinksCarrySignals() {
    long before = world.signals;
    world.time.runFor(300_000);
    assertTrue(world.signals - before <= 2 * BANKS * 100, world.signals - before + " signals");
  }

  private Reach reachOf(int site) {
    return world.site(site).leaders.getFirst().decider().reach(world.time.now());
  }
}
