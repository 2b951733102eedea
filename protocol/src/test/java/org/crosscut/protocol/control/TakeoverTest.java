package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TakeoverTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void electionsEverywhereDoNotPutOffARefusal(long seed) {
    Simulation world = new Simulation(seed);
    world.runCalmly();
    world.cutSince[0] = world.time.now();
    world.hub.request();
    for (int election = 0; election < 3; election++) {
      world.time.runFor(3_500);
      for (int site = 1; site < world.sites(); site++) world.site(site).loseLeader(0, 1_500);
    }
    world.time.runFor(4_500);
    assertEquals(
        List.of("cannot reach bank0"),
        world.hub.state.ended().stream().map(Ended::refusal).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {7_000, 9_500, 12_000})
  void aLongTimeWithoutALeaderCountsAgainstTheOneBankThatStaysSilent(int leaderlessMillis) {
    Hearing hearing = new Hearing(0);
    hearing.inherit(new Silence(Map.of(0, 0L, 1, 0L), 0).after(leaderlessMillis), 0);
    assertEquals(6_500, hearing.silentMillis(0, 0));
    hearing.heard(1, 0, 500);
    assertEquals(leaderlessMillis + 500, hearing.silentMillis(0, 500));
    assertEquals(0, hearing.silentMillis(1, 500));
    assertFalse(hearing.hasListened(2_400));
    assertTrue(hearing.hasListened(2_500));
  }

  @Test
  void aLongTimeWithoutALeaderIsNotHeldAgainstOtherSites() {
    Simulation world = new Simulation(1);
    world.runCalmly();
    world.hub.request();
    world.time.runFor(100);
    world.hub.loseLeader(0, 12_500);
    world.banks.forEach(bank -> bank.loseLeader(0, 15_000));
    world.time.runFor(30_000);
    assertNull(world.hub.state.ended().getLast().refusal());
  }

  /** An old disk can leave a bank publishing a round that the hub will never speak of again. */
  @Test
  void banksAreAdmittedAgainOnceTheHubHasNoRoundWhateverTheLogSays() {
    Simulation world = new Simulation(1);
    world.runCalmly();
    world.hub.request();
    SimulatedBank bank = world.banks.getFirst();
    while (!bank.state.publishing()) world.time.runFor(1);
    BankState publishing = bank.state;
    Decider<BankState> decider = bank.leaders.getFirst().decider();
    assertFalse(decider.admitsBanks(publishing));

    world.time.runFor(5_000);
    assertTrue(decider.admitsBanks(publishing));
  }

  /** Traces need no hub, so they must not wait for one that was lost while it published. */
  @Test
  void banksAreAdmittedAgainInAnOutageOfTheHub() {
    Simulation world = new Simulation(1);
    world.runCalmly();
    world.hub.request();
    SimulatedBank bank = world.banks.getFirst();
    while (!bank.state.publishing()) world.time.runFor(1);
    world.cutSince[world.hub.site] = world.time.now();
    bank.loseLeader(0, 1_500);
    world.time.runFor(Timing.MARKED_MILLIS);
    assertFalse(bank.leaders.getLast().decider().admitsBanks(bank.state));

    world.time.runFor(Timing.OUTAGE_MILLIS);
    assertTrue(bank.state.publishing());
    assertTrue(bank.leaders.getLast().decider().admitsBanks(bank.state));
  }
}
