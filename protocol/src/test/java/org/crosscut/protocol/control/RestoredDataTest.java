package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.crosscut.testing.KnownBug;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A whole site comes back with an old copy of its log, or with none. */
class RestoredDataTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aHubThatLostEverythingGoesOnFromWhatTheBanksKnow(long seed) {
    Simulation world = afterRounds(seed, 2);
    Clustering published = world.hub.state.latest().orElseThrow();
    world.hub.restore(HubState.EMPTY);
    world.time.runFor(5_000);
    assertEquals(published, world.hub.state.latest().orElseThrow());
    assertEquals(
        published.manifest().requestedAt(), world.hub.state.ended().getLast().requestedAt());
    assertTrue(world.hub.stale() && world.banks.getFirst().stale());
    assertEquals(2, world.hub.state.ended().getLast().round());
    assertNull(world.hub.state.ended().getLast().refusal());
    assertPublishes(world, 3);
  }

  @Test
  void anOnlyHubThatLosesItsDataGivesNoNumberTwoResults() {
    // In 1978, the deposed leaders of both banks report to an emptied hub.
    LongStream.concat(
            LongStream.of(1978), LongStream.range(0, Long.getLong("simulation.count", 300)))
        .parallel()
        .forEach(seed -> {
          Simulation world = new Simulation(seed);
          world.losesHubs = true;
          MembersTest.run(seed, world);
        });
  }

  @Test
  void aRebuiltHubInventsNoTimes() {
    Simulation world = afterRounds(1, 1);
    world.hub.request();
    world.time.runFor(500);
    world.hub.restore(HubState.EMPTY);
    world.time.runFor(5_000);

    assertEquals(Ended.heardOf(2, Ended.BROKEN_OFF), world.hub.state.ended().getLast());
  }

  @Test
  void theTimesThatAnEarlierReleaseInventedAreDropped() {
    Instant heard = Instant.parse("2026-01-02T08:00:00Z");

    assertEquals(Ended.heardOf(2, null), new Ended(2, heard, "unknown", heard, null));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRoundThatALostHubHadOpenIsRefusedOnlyIfNoBankCanBeServingIt(boolean aBankIsOut) {
    Simulation world = Simulation.calm(each -> each.banks.size() == 3);
    world.hub.request();
    world.time.runFor(500);
    if (aBankIsOut) world.cutSince[0] = world.time.now();
    world.hub.restore(HubState.EMPTY);
    world.time.runFor(9_000);
    assertEquals(
        aBankIsOut ? Ended.FORGOTTEN : Ended.BROKEN_OFF,
        world.hub.state.ended().getLast().refusal());
    world.cutSince[0] = -1;
    world.time.runFor(3_000);
    assertEquals(
        List.of(Ended.BROKEN_OFF), world.hub.state.ended().stream().map(Ended::refusal).toList());
    assertPublishes(world, 2);
  }

  /** A bank's new leader does not know how far the hub's log had got. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHubRestoredInMidRoundTakesBackItsRefusalOnceABankServesThatRound(boolean newLeaders) {
    Simulation world = restoredInMidRoundAndCutOff(null);
    if (newLeaders) world.banks.forEach(bank -> bank.loseLeader(0, 500));
    Arrays.fill(world.cutSince, -1);
    world.time.runFor(10_000);
    assertEquals(1, world.hub.state.ended().size());
    assertNull(world.hub.state.ended().getLast().refusal());
    assertPublishes(world, 2);
  }

  @Test
  void aHubRestoredInMidRoundNeverCallsAPublishedRoundRefused() {
    Simulation world = restoredInMidRoundAndCutOff("as the runbook says");
    assertTrue(world.hub.state.ended().getLast().forgotten());
    Arrays.fill(world.cutSince, -1);
    world.time.runFor(10_000);
    assertNull(world.hub.state.ended().getLast().refusal());
    assertPublishes(world, 2);
  }

  @Test
  void norDoesOneThatWasNotOverruled() {
    for (Ended round : restoredInMidRoundAndCutOff(null).hub.state.ended()) {
      assertTrue(round.refusal() == null || round.forgotten());
    }
  }

  /** Its disks are the same as if they had been restored, so it needs one bank's word. */
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void aHubThatOnlyRestartedRefusesForTheTrueCause(boolean hearsABank, boolean keepsProposals) {
    Simulation world = Simulation.calm(each -> each.banks.size() == 3);
    world.hub.request();
    world.time.runFor(500);
    Arrays.fill(world.cutSince, hearsABank ? 1 : 0, 3, world.time.now());
    world.hub.restart(keepsProposals);
    world.time.runFor(14_000);
    assertNull(world.hub.state.current());
    assertEquals(hearsABank, world.hub.state.unconfirmed().isEmpty());
    Arrays.fill(world.cutSince, -1);
    world.time.runFor(3_000);
    Ended round = world.hub.state.ended().getLast();
    assertFalse(round.forgotten());
    assertTrue(String.valueOf(round.refusal()).startsWith("cannot reach"), round.refusal());
    assertPublishes(world, 2);
  }

  /** Any banks may miss the commit, and any may be away when the hub comes back. */
  @Test
  void noMomentOfABackupOrAnOutageMakesAPublishedRoundRefused() {
    int published = 0;
    for (long seed = 0; seed < 300; seed++) {
      Simulation world = afterRounds(seed, 1);
      world.hub.request();
      world.time.runFor(world.time.between(300, 3000));
      HubState backup = world.hub.state;
      for (int tick = 0; tick < 10_000 && world.hub.state.open().isPresent(); tick++) {
        world.time.runFor(1);
      }
      cutSomeBanks(world);
      world.time.runFor(15_000);
      if (world.banks.stream().noneMatch(bank -> bank.state.latestAttempt().round() == 2)) continue;
      published++;
      cutSomeBanks(world);
      if (world.time.chance(0.5)) world.banks.forEach(bank -> bank.loseLeader(0, 500));
      world.hub.restore(backup);
      for (int second = 0; second < 40; second++) {
        if (second == 30) Arrays.fill(world.cutSince, -1);
        world.time.runFor(1000);
        for (Ended round : world.hub.state.ended()) {
          assertTrue(round.refusal() == null || round.forgotten(), "seed " + seed);
        }
      }
      assertNull(world.hub.state.ended().getLast().refusal(), "seed " + seed);
    }
    assertTrue(published > 100);
  }

  private static void cutSomeBanks(Simulation world) {
    for (int bank = 0; bank < world.banks.size(); bank++) {
      world.cutSince[bank] = world.time.chance(0.5) ? world.time.now() : -1;
    }
  }

  private static Simulation restoredInMidRoundAndCutOff(@Nullable String overrule) {
    Simulation world = Simulation.calm(each -> each.banks.size() == 3);
    world.hub.request();
    world.time.runFor(500);
    HubState backup = world.hub.state;
    assertTrue(backup.open().isPresent());
    world.time.runFor(10_000);
    assertNull(world.hub.state.ended().getLast().refusal());
    Arrays.fill(world.cutSince, 0, world.banks.size(), world.time.now());
    world.hub.overrule = overrule;
    world.hub.restore(backup);
    world.time.runFor(30_000);
    return world;
  }

  /** The backup and the loss each fall at any moment of a round, and banks may change leaders. */
  @Test
  void soDoesAHubRestoredFromAnyMoment() {
    for (long seed = 0; seed < 200; seed++) {
      Simulation world = afterRounds(seed, 1);
      world.hub.request();
      world.time.runFor(world.time.between(0, 5000));
      HubState backup = world.hub.state;
      for (int more = world.time.between(0, 2); more > 0; more--) {
        world.hub.request();
        world.time.runFor(world.time.between(0, 6000));
      }
      long newest = world.banks.stream().mapToLong(b -> b.state.attempt().round()).max().orElse(0);
      if (world.time.chance(0.5)) world.banks.forEach(bank -> bank.loseLeader(0, 500));
      world.hub.restore(backup);
      world.time.runFor(40_000);
      assertNull(world.hub.state.current(), "seed " + seed);
      assertTrue(world.hub.state.attempt().round() >= newest, "seed " + seed);
      assertPublishes(world, world.hub.state.attempt().round() + 1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBankFromBeforeThePublishedCutIsRefusedUntilItsLossIsAccepted(boolean hubIsLostToo) {
    Simulation world = Simulation.calm(each -> each.banks.size() == 3);
    assertPublishes(world, 1);
    SimulatedBank bank = world.banks.getFirst();
    BankState backup = bank.state;
    assertPublishes(world, 2);
    bank.restore(backup);
    if (hubIsLostToo) world.hub.restore(HubState.EMPTY);
    world.time.runFor(5_000);
    BankState.Loss loss = bank.state.unacceptedLoss().orElseThrow();
    assertEquals(2, loss.round());

    for (int night = 0; night < 2; night++) {
      world.hub.request();
      world.time.runFor(3_000);
      assertEquals("bank0: " + loss.detail(), world.hub.state.ended().getLast().refusal());
      assertTrue(bank.stale());
    }
    bank.commit(new BankEvent.LossAccepted(2));
    assertPublishes(world, 5);
  }

  @Test
  void aBackupThatHasThePublishedCutHasLostNothingThatWasPublished() {
    Simulation world = afterRounds(2, 1);
    SimulatedBank bank = world.banks.getFirst();
    world.hub.request();
    while (!bank.state.open()) world.time.runFor(1);
    BankState backup = bank.state;
    world.time.runFor(10_000);
    bank.restore(backup);
    world.time.runFor(5_000);
    assertPublishes(world, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBankFromAfterThePublishedCutIsRefusedEachTimeThatItLacksWhatTheHubSaw(
      boolean keepsProposals) {
    Simulation world = new Simulation(3);
    SimulatedBank bank = world.banks.getFirst();
    List<String> history = new ArrayList<>(List.of("backed up"));
    bank.history = history;
    world.runCalmly();
    assertPublishes(world, 1);
    BankState backup = bank.state;
    history.add("acknowledged");
    world.time.runFor(2_000);

    for (int restores = 0; restores < 2; restores++) {
      history.set(1, "sent after restore " + restores);
      bank.restore(backup);
      world.hub.request();
      world.time.runFor(10_000);
      String detail = bank.state.unacceptedLoss().orElseThrow().detail();
      assertEquals("bank0: " + detail, world.hub.state.ended().getLast().refusal());
    }

    bank.commit(new BankEvent.LossAccepted(0));
    assertPublishes(world, 4);
    bank.restart(keepsProposals);
    assertPublishes(world, 5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecondRestoreIsNoticedWhateverWasSavedWhileTheFirstAwaitedTheOperator(boolean saves) {
    List<String> history = new ArrayList<>(List.of("older backup", "newer backup"));
    Simulation world = witnessed(history);
    SimulatedBank bank = world.banks.getFirst();
    BankState backup = bank.state;
    if (!saves) history.add("lost");
    world.time.runFor(2_000);
    history.retainAll(List.of("older backup"));
    bank.restore(backup);
    world.time.runFor(5_000);
    if (saves) history.add("meanwhile");
    world.time.runFor(5_000);
    history.remove("meanwhile");
    history.add("newer backup");
    bank.restore(backup);
    world.time.runFor(5_000);
    assertTrue(bank.state.unacceptedLoss().isPresent());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachCopyOrOverruleStopsRoundsOnceThoughTheHubSawNothingThatIsLost(boolean keepsProposals) {
    Simulation world = witnessed(new ArrayList<>(List.of("all that the hub saw")));
    SimulatedBank bank = world.banks.getFirst();
    long round = 1;
    for (BankEvent.Doubted doubt :
        List.of(
            new BankEvent.Doubted(null, "copy"),
            new BankEvent.Doubted("first", null),
            new BankEvent.Doubted("second", "another copy"))) {
      bank.doubt = doubt;
      bank.restart(keepsProposals);
      world.time.runFor(3_000);
      world.hub.request();
      world.time.runFor(10_000);
      String detail = bank.state.unacceptedLoss().orElseThrow().detail();
      assertEquals("bank0: " + detail, world.hub.state.ended().getLast().refusal());
      bank.commit(new BankEvent.LossAccepted(0));
      bank.doubt = new BankEvent.Doubted(doubt.overrule(), null);
      bank.restart(keepsProposals);
      assertPublishes(world, round += 2);
    }
  }

  @Test
  @KnownBug("a bank's only disk, rolled back with no overrule, loses its last second unnoticed")
  void aDiskThatIsRolledBackToBeforeWhatNoSiteSawIsNoticed() {
    List<String> history = new ArrayList<>(List.of("in the snapshot"));
    Simulation world = witnessed(history);
    SimulatedBank bank = world.banks.getFirst();
    BankState snapshot = bank.state;
    world.cutSince[0] = world.time.now();
    history.add("acknowledged");
    world.time.runFor(500);
    history.removeLast();
    bank.restore(snapshot);
    world.cutSince[0] = -1;
    world.time.runFor(5_000);
    assertTrue(bank.state.unacceptedLoss().isPresent());
  }

  private static Simulation witnessed(List<String> history) {
    Simulation world = new Simulation(3);
    world.banks.getFirst().history = history;
    world.runCalmly();
    assertPublishes(world, 1);
    return world;
  }

  @Test
  void noFaultMakesAWholeLogSeemOld() {
    for (long seed = 0; seed < 40; seed++) {
      Simulation world = new Simulation(seed);
      for (SimulatedBank bank : world.banks) {
        List<String> history = new ArrayList<>(List.of("first"));
        bank.history = history;
        world.time.every(700, () -> history.add("at " + world.time.now()));
      }
      world.run();
      assertEquals(world.banks.size(), world.hub.marks.size());
      world.banks.forEach(bank -> assertNull(bank.state.loss()));
    }
  }

  private static Simulation afterRounds(long seed, int rounds) {
    Simulation world = new Simulation(seed);
    world.runCalmly();
    for (int round = 1; round <= rounds; round++) assertPublishes(world, round);
    return world;
  }

  private static void assertPublishes(Simulation world, long round) {
    world.hub.request();
    world.time.runFor(10_000);
    world.invariants.afterCalm(round);
  }
}
