package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.crosscut.protocol.Json;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two hubs. To replay one schedule, add {@code -Dsimulation.first=SEED -Dsimulation.count=1}. */
class StandbyTest {
  private static final long FIRST = Long.getLong("simulation.first", 0);
  private static final long COUNT = Long.getLong("simulation.count", 1500);
  private static final long NEVER = Long.MAX_VALUE;

  @Test
  void everyPromiseHoldsUnderEverySchedule() {
    List<Simulation> worlds =
        LongStream.range(FIRST, FIRST + COUNT)
            .parallel()
            .mapToObj(StandbyTest::run)
            .filter(StandbyTest::withdrewAnOffer)
            .toList();

    assertTrue(worlds.size() >= COUNT / 100, "only " + worlds.size() + " struck a commit");
  }

  private static boolean withdrewAnOffer(Simulation world) {
    return world.hubs.stream().anyMatch(hub -> hub.offersWithdrawn > 0);
  }

  @Test
  void theStandbyHoldsWhatTheNextRoundNeeds() {
    Simulation world = new Simulation(threeBanks(), true, NEVER);
    world.banks.forEach(bank -> bank.history = List.of("of " + bank.site));
    world.runCalmly();
    publish(world, 1);

    SimulatedHub standby = world.hubs.getLast();
    assertEquals(world.hub.state.clusterings(), standby.state.clusterings());
    assertEquals(world.hub.stored, standby.stored);
    assertEquals(Map.of(0, "of 0#1#0", 1, "of 1#1#0", 2, "of 2#1#0"), standby.marks);
    assertEquals(
        world.hub.state.ended().getLast().requestedAt(),
        standby.state.ended().getLast().requestedAt());
  }

  @Test
  void hubsTakeTurnsAlsoOnEmptyDisksAndEachTurnSkipsOneNumber() {
    Simulation world = calm(NEVER);
    publish(world, 1);
    for (int turn = 1; turn <= 4; turn++) {
      SimulatedHub old = world.publisher();
      assertTrue(world.hubs.get(turn % 2).promote());
      world.time.runFor(2_000);
      if (turn > 2) old.wipe();
      world.time.runFor(5_000);

      assertEquals(turn, old.state.epoch());
      assertEquals(Ended.SKIPPED, world.publisher().state.ended().getLast().refusal());
      assertTrue(world.banks.getFirst().stale());
      publish(world, 1 + 2 * turn);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aCommitThatFewBanksHeardIsPublishedEverywhereAndOneThatNoneHeardNowhere(int hearing) {
    Simulation world = calm(NEVER);
    publish(world, 1);
    world.hub.request();
    while (world.hub.state.offered().isEmpty()) {
      world.time.runFor(1);
      // Reports still pass, so the hub commits, but what it says from now on does not.
      if (world.banks.stream().allMatch(bank -> bank.state.prepared() != null)) {
        IntStream.range(hearing, 3).forEach(world.deafToTheHub::add);
      }
    }
    world.time.runFor(3_000);
    world.cutSince[world.hub.site] = world.time.now();
    world.time.runFor(30_000);
    assertEquals(hearing > 0 ? 2 : 1, world.hub.state.latestAttempt().round());

    SimulatedHub standby = world.hubs.getLast();
    assertTrue(standby.promote());
    world.time.runFor(8_000);

    assertEquals(
        hearing > 0 ? null : Ended.TAKEN_OVER,
        Endings.find(standby.state.ended(), 2).orElseThrow().refusal());
    for (SimulatedBank bank : world.banks) {
      assertEquals(new Held(hearing > 0 ? 2 : 1, true), Held.by(bank.state));
    }
    world.deafToTheHub.clear();
    world.cutSince[world.hub.site] = -1;
    world.time.runFor(3_000);
    publish(world, 4);
  }

  @Test
  void aNumberThatOnlyTheOldHubKnewIsNotGivenAgain() {
    Simulation world = calm(NEVER);
    world.cutSince[world.hub.site] = world.time.now();
    world.hub.request();
    world.time.runFor(15_000);
    assertEquals(1, world.hub.state.ended().getLast().round());

    assertTrue(world.hubs.getLast().promote());
    world.time.runFor(3_000);

    assertEquals(2, world.publisher().state.nextRound());
  }

  @Test
  void aHubIsNeverTwoNumbersAheadOfEveryBank() {
    Simulation world = calm(NEVER);
    world.banks.forEach(bank -> bank.logIsStuck = true);
    world.time.every(1_000, world.hub::request);
    world.time.runFor(120_000);

    assertEquals(1, world.hub.state.attempt().round());
  }

  @Test
  void whatABanksOldLeaderProposedForTheOldHubCountsForNothingBehindTheFence() {
    Simulation world = calm(NEVER);
    world.hub.request();
    while (world.hub.state.offered().isEmpty()) world.time.runFor(1);
    Clustering offer = world.hub.state.offered().orElseThrow();
    BankState prepared = world.banks.getFirst().state;
    BankState fenced = prepared.apply(new BankEvent.Fenced(new Fence(1, 0)), "bank0");

    for (BankEvent late :
        List.of(
            new BankEvent.Served(offer.manifest(), 1, offer.outcome(), prepared.attempt(), null, 0),
            new BankEvent.Joined(prepared.attempt().next(), 7))) {
      assertNotEquals(prepared, prepared.apply(late, "bank0"));
      assertEquals(fenced, fenced.apply(late, "bank0"));
    }
  }

  @Test
  void aHubThatHasJustBeenCutOffMarksItsReadsBeforeTheOtherPublishes() {
    Simulation world = calm(NEVER);
    publish(world, 1);
    SimulatedHub standby = world.hubs.getLast();
    world.cutSince[world.hub.site] = world.time.now();
    assertTrue(standby.promote());

    while (!standby.state.office().publishes()) world.time.runFor(10);
    assertTrue(world.hub.stale());
  }

  @Test
  void neitherHubPublishesWhileEachReachesOnlySomeBanks() {
    Simulation world = calm(20_000);
    publish(world, 1);
    SimulatedHub standby = world.hubs.getLast();
    world.broken.addAll(List.of(Set.of(0, world.hub.site), Set.of(1, standby.site)));
    world.time.runFor(60_000);
    assertEquals(0, standby.state.epoch());

    assertFalse(standby.promote());
    standby.commit(HubEvent.NewEpoch.claim(HubSite.STANDBY, 0, Instant.EPOCH));
    for (int second = 0; second < 60; second++) {
      world.hubs.forEach(SimulatedHub::request);
      world.time.runFor(1_000);
    }
    world.banks.forEach(bank -> assertEquals(1, bank.state.attempt().round()));

    world.broken.clear();
    world.time.runFor(5_000);
    publish(world, 3);
  }

  @Test
  void theStandbyTakesOverByItselfOnlyAfterThePolicysTime() {
    Simulation world = calm(60_000);
    SimulatedHub standby = world.hubs.getLast();
    world.cutSince[world.hub.site] = world.time.now();

    world.time.runFor(60_000);
    assertEquals(0, standby.state.epoch());
    world.time.runFor(10_000);
    assertTrue(standby.state.office().publishes());
  }

  @Test
  void aBankThatComesBackAfterLongStartsNoTakeover() {
    Simulation world = calm(20_000);
    world.cutSince[0] = world.time.now();
    world.time.runFor(120_000);
    world.cutSince[0] = -1;
    world.time.runFor(30_000);

    publish(world, 1);
    assertEquals(0, world.publisher().state.epoch());
  }

  @Test
  void aStandbyThatIsDownIsReportedAndStopsNothing() {
    Simulation world = calm(NEVER);
    SimulatedHub standby = world.hubs.getLast();
    world.cutSince[standby.site] = world.time.now();
    world.hub.request();
    world.time.runFor(15_000);

    assertEquals(new Held(1, true), Held.by(world.hub.state));
    for (int site = 0; site < standby.site; site++) {
      assertFalse(world.site(site).stale());
      assertTrue(world.site(site).health().standbyLost());
    }
    assertFalse(standby.promote());
  }

  @Test
  void aStandbyThatLacksABankCannotDeposeAHubThatHasAll() {
    Simulation world = calm(NEVER);
    SimulatedHub standby = world.hubs.getLast();
    world.broken.add(Set.of(0, standby.site));
    world.time.runFor(10_000);

    assertFalse(standby.promote());
  }

  /** The banks are down first, since no signal that is on its way outlasts a restore. */
  @RepeatedTest(20)
  void anOfferThatEveryBankHasLostIsWithdrawn(RepetitionInfo phase) {
    Simulation world = calm(NEVER);
    world.time.runFor(37L * phase.getCurrentRepetition());
    List<BankState> backups = world.banks.stream().map(bank -> bank.state).toList();
    world.hub.request();
    while (world.hub.state.offered().isEmpty()) world.time.runFor(1);
    world.banks.forEach(bank -> bank.leaders.clear());
    world.time.runFor(1000);
    world.banks.forEach(bank -> bank.restore(backups.get(bank.site)));
    world.time.runFor(15_000);

    assertEquals(Ended.TAKEN_OVER, world.hub.state.ended().getFirst().refusal());
    publish(world, 3);
  }

  @Test
  void statesWithEpochsSurviveStorage() {
    Simulation world = run(7);
    for (SimulatedHub hub : world.hubs) {
      assertEquals(hub.state, Json.readStored(Json.write(hub.state), HubState.class));
    }
    BankState bank = world.banks.getFirst().state;
    assertEquals(bank, Json.readStored(Json.write(bank), BankState.class));
  }

  private static long threeBanks() {
    return LongStream.iterate(0, seed -> seed + 1)
        .filter(seed -> new Simulation(seed).banks.size() == 3)
        .findFirst()
        .orElseThrow();
  }

  static Simulation calm(long takeoverMillis) {
    Simulation world = new Simulation(threeBanks(), true, takeoverMillis);
    world.runCalmly();
    return world;
  }

  private static void publish(Simulation world, long round) {
    world.publisher().request();
    world.time.runFor(10_000);
    world.invariants.afterCalm(round);
  }

  private static Simulation run(long seed) {
    Simulation world = new Simulation(seed, true, seed % 2 == 0 ? 5_000 : NEVER);
    try {
      world.run();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "seed " + seed + " failed at " + world.time.now() + " ms: " + e.getMessage(), e);
    }
    return world;
  }
}
