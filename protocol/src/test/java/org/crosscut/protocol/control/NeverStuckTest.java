package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Troubles that leave every site answering. Each ends its round, and names its cause. */
class NeverStuckTest {
  private final Simulation world = Simulation.calm(each -> each.banks.size() == 3);
  private final SimulatedBank bank = world.banks.getFirst();

  @BeforeEach
  void request() {
    world.hub.request();
  }

  @Test
  void aBankThatCannotLogItsCut() {
    bank.logIsStuck = true;
    assertRefused("bank0 could not log the round");
  }

  @Test
  void aBankThatCannotLogItsLabels() {
    runUntil(() -> bank.state.open());
    bank.logIsStuck = true;
    assertRefused("bank0: it cannot write to its log");
  }

  @Test
  void aBankThatCannotServeACommittedRoundHoldsUpNeitherItNorTheNextForGood() {
    runUntil(this::bankHasLoggedItsPart);
    bank.logIsStuck = true;
    world.time.runFor(40_000);
    assertNull(world.hub.state.ended().getLast().refusal());
    assertTrue(bank.stale());
    world.hub.request();
    assertRefused("bank0 could not log the round, or store the one before");
  }

  @Test
  void aLogThatSticksBeforeTheBanksLastBytesEndsItsRoundAndNotTheNext() {
    runUntil(() -> world.hub.leaders.getFirst().isAt("labelled"));
    bank.losesSpending = true;
    runUntil(() -> bank.state.prepared() != null);
    bank.logIsStuck = true;
    assertRefused("bank0: it cannot write to its log");
    bank.logIsStuck = false;
    bank.losesSpending = false;
    world.time.runFor(5_000);
    world.hub.request();
    world.time.runFor(20_000);
    assertEquals(2, world.hub.state.latest().orElseThrow().manifest().id());
  }

  @Test
  void aBankThatOwesAnOutcomeWhichNobodyHasServesItsLabelsAndGoesOn() {
    runUntil(this::bankHasLoggedItsPart);
    bank.logIsStuck = true;
    runUntil(() -> world.hub.state.latest().isPresent());
    world.hub.lost.add(world.hub.state.clusterings().getLast().outcome());
    bank.loseLeader(0, 500);
    world.time.runFor(400);
    bank.logIsStuck = false;
    world.time.runFor(10_000);
    assertEquals(1, bank.state.latestAttempt().round());
    world.hub.request();
    world.time.runFor(10_000);
    world.invariants.afterCalm(2);
  }

  @Test
  void aResultThatTheHubHasLostIsComputedAgainBeforeTheCommit() {
    world.hub.losesNextResult = true;
    world.invariants.failed(world.hub.site);
    world.time.runFor(20_000);
    assertEquals(List.of(world.hub.site), world.hub.retries.getFirst().alone());
    world.invariants.afterCalm(1);
  }

  @Test
  void aFailureThatRecurs() {
    world.time.every(20, () -> bank.leaders.forEach(leader -> leader.loseWorker()));
    assertRefused("64 attempts failed, the last because bank0: a worker died");
    assertEquals(1, world.hub.state.exhausted().orElseThrow().round());
  }

  @Test
  void sitesThatWaitForEachOther() {
    world.forgottenTopic = "labels";
    world.time.runFor(20_000);
    assertNotNull(world.hub.state.current());
    assertRefused(
        "every site waits for another (bank0: uploaded, bank1: uploaded, bank2: uploaded, hub: labelled)");
  }

  @Test
  void aLinkThatCarriesSignalsOneWayOnly() {
    world.deaf = 0;
    assertRefused("cannot reach bank0");
  }

  private boolean bankHasLoggedItsPart() {
    return bank.state.prepared() != null
        && bank.state.reserved().byAll(1) > 2 * Simulation.DATA_BYTES;
  }

  private void runUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) world.time.runFor(1);
  }

  private void assertRefused(String reason) {
    world.time.runFor(40_000);
    assertNull(world.hub.state.current());
    String given = String.valueOf(world.hub.state.ended().getLast().refusal());
    assertTrue(given.startsWith(reason), given);
  }
}
