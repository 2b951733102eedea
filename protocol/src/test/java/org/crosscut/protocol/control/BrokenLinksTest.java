package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BrokenLinksTest {
  private final Simulation world = Simulation.calm(each -> each.banks.size() == 3);

  /**
   * The deaf end closes the session after five seconds, and only then does the other hear nothing.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStallInOneDirectionMarksBothEndsStaleAsSoonAsACutWould(boolean towardsTheHub) {
    world.hub.request();
    world.time.runFor(10_000);
    if (towardsTheHub) {
      world.muted = 0;
    } else {
      world.deaf = 0;
    }
    world.time.runFor(5_000);
    world.muted = 0;
    world.deaf = 0;
    world.time.runFor(1_500);
    assertTrue(world.hub.stale() && world.site(0).stale());
  }

  @Test
  void aStallTowardsABankRefusesARoundAsSoonAsACutWould() {
    world.deaf = 0;
    world.hub.request();
    world.time.runFor(Timing.OUTAGE_MILLIS + 500);
    assertEquals(
        List.of("cannot reach bank0"),
        world.hub.state.ended().stream().map(Ended::refusal).toList());
  }

  @Test
  void theUploadOfABankThatHearsNothingDoesNotPutOffTheRefusal() {
    world.deaf = 0;
    world.hub.request();
    world.time.every(500, () -> world.hub.leaders.getFirst().receiveData(0));
    world.time.runFor(15_000);
    assertEquals(
        List.of("cannot reach bank0"),
        world.hub.state.ended().stream().map(Ended::refusal).toList());
  }

  /** In a large round the hub's voters wait 5 s before they elect. */
  @ParameterizedTest
  @ValueSource(longs = {1_000, 3_000, 6_500})
  void aPatientElectionDoesNotPutOffTheRefusalOfAStalledRound(long lostAtMillis) {
    world.deaf = 0;
    world.hub.request();
    world.time.runFor(lostAtMillis);
    world.hub.loseLeader(0, 5_400);
    // The deaf end closes its session, so the next leader hears nothing from it at all.
    world.cutSince[0] = world.time.now();
    world.time.runFor(15_000 - lostAtMillis);
    assertEquals(
        List.of("cannot reach bank0"),
        world.hub.state.ended().stream().map(Ended::refusal).toList());
  }

  @Test
  void aNewLeaderListensBeforeItGivesUpOnABankThatHasJustHealed() {
    world.hub.request();
    world.time.runFor(300);
    world.cutSince[0] = world.time.now();
    world.time.runFor(11_000);
    world.cutSince[0] = -1;
    world.hub.loseLeader(0, 2_500);
    world.time.runFor(30_000);
    assertNull(world.hub.state.ended().getLast().refusal());
  }

  @Test
  void aBankThatIsCutOffDoesNotShowARefusedRoundAsRunning() {
    SimulatedBank bank = world.banks.getFirst();
    world.hub.request();
    while (stageAt(bank).isEmpty()) world.time.runFor(1);
    world.cutSince[0] = world.time.now();
    world.time.runFor(15_000);
    assertEquals("cannot reach bank0", world.hub.state.ended().getLast().refusal());
    assertEquals("", stageAt(bank));
  }

  /**
   * Each of the hub's new leaders pays for its handshakes if it admits the banks, and then dies.
   */
  @Test
  void noNumberOfElectionsAfterTheCommitPassesTheBound() {
    Simulation small = Simulation.calm(each -> each.vertices == 100);
    small.hub.request();
    while (small.hub.state.latest().isEmpty()) small.time.runFor(1);
    small.banks.getFirst().logIsStuck = true;
    for (int election = 1; election <= 20; election++) {
      small.hub.loseLeader(0, 300);
      small.time.runFor(301);
      var leader = small.hub.leaders.getLast();
      if (leader.decider().admitsBanks(small.hub.state)) {
        var flow =
            new Traffic.Flow(-election, 0, HubSite.HUB.site(), 0, 12_000L * small.banks.size());
        leader
            .tally()
            .learn(new Tally.Count(1, 0, new Traffic(List.of(flow)), null, 0), small.time.now());
      }
      small.time.runFor(1_000);
    }
    small.time.runFor(10_000);
    Clustering published = small.hub.state.latest().orElseThrow();
    assertTrue(published.finished());
    assertTrue(published.manifest().bytes().total() < published.manifest().bytes().bound());
  }

  @Test
  void directivesThatLayInAPausedBanksSocketDoNotLiftTheMark() {
    SimulatedBank bank = world.banks.getFirst();
    Decider<BankState> decider = bank.leaders.getFirst().decider();
    world.hub.request();
    world.time.runFor(300);
    world.paused = 0;
    world.cutSince[0] = world.time.now();
    world.time.runFor(1_500);
    world.paused = -1;
    world.time.runFor(15_000);
    assertEquals("cannot reach bank0", world.hub.state.ended().getLast().refusal());
    world.inSocket.forEach(
        unread -> decider.hear(unread.from(), unread.message(), world.time.now()));
    assertTrue(bank.stale());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void onlyTheTwoEndsOfABrokenRouteSuspectIt(int other) {
    world.parted = Set.of(0, other);
    world.time.runFor(8_000);
    for (int site = 0; site < world.sites(); site++) {
      List<Integer> ends =
          site == 0 ? List.of(world.onLinks(other)) : site == other ? List.of(0) : List.of();
      assertEquals(new Reach(ends, false), reachOf(site));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void nobodySuspectsItsRouteToASiteThatIsCutOff(int cut) {
    world.cutSince[cut] = world.time.now();
    world.time.runFor(8_000);
    for (int site = 0; site < world.sites(); site++) {
      assertEquals(new Reach(List.of(), site == cut), reachOf(site));
    }
  }

  private Reach reachOf(int site) {
    return world.site(site).leaders.getFirst().decider().reach(world.time.now());
  }

  private String stageAt(SimulatedBank bank) {
    return bank.leaders.getLast().decider().health(bank.state, world.time.now()).stage();
  }
}
