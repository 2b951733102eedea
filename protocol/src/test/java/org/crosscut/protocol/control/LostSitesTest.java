package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** There stays one consortium with one hub, when hubs and banks are lost or parted together. */
class LostSitesTest {
  @Test
  void twoPartedBanksDoNotBothGoOn() {
    Scene scene = new Scene(2, 2);
    scene.part(0, 1, scene.standby.site);
    scene.part(1, scene.hub.site);
    scene.pass(9);
    assertTrue(scene.standby.promote());
    scene.expel(0, 1);
    scene.expel(1, 0);
    scene.pass(60);

    assertEquals(List.of(0), scene.hub.members().numbers());
    assertFalse(scene.standby.state.office().publishes());
    scene.assertImpasse(1, "promote DIR standby --without bank0");
  }

  @Test
  void aHubThatMayHaveLeftOneBankAloneDoesNotGoOnWithTheOther() {
    Scene scene = new Scene(2, 2);
    scene.expel(0, 1);
    scene.until(() -> scene.admins.hasLeft(0));
    scene.part(1, 0, scene.hub.site);
    scene.part(0, scene.standby.site);
    scene.hub.loseLeader(0, 1000);
    scene.expel(1, 0);
    scene.pass(30);

    scene.assertImpasse(0, "--without bank1");
  }

  @Test
  void norDoesOneThatWasAboutToLeaveEitherAlone() {
    Scene scene = new Scene(2, 1);
    for (int heir : List.of(0, 1))
      scene.hub.commit(new HubEvent.Mustered(new Muster(0, 0, null, heir)));
    scene.cut(0);
    scene.expel(0, 1);
    scene.pass(30);
    scene.assertImpasse(1, "--without bank0");
  }

  @Test
  void aNumberIsSkippedOnlyOnceAllBanksHaveTakenTheOneBefore() {
    Scene scene = new Scene(3, 2);
    scene.part(scene.hub.site, 0, 1);
    scene.hub.request();
    scene.until(() -> scene.bank(2).state.open());
    assertTrue(scene.standby.promote());
    scene.until(() -> scene.standby.state.office().publishes());
    assertEquals(2, scene.bank(0).state.fence().taken());
  }

  @Test
  void norDoesOneThatMayHaveGivenThatBankANewcomer() {
    Scene scene = new Scene(2, 2);
    scene.admins.move(0, Admins.admit(2));
    scene.admins.move(1, Admins.admit(2));
    scene.until(() -> scene.bank(0).state.register().members() != null);
    scene.part(0, 1, scene.hub.site);
    scene.part(1, scene.standby.site);
    scene.hub.loseLeader(0, 1000);
    scene.expel(0, 1);
    scene.pass(30);

    scene.assertImpasse(1, "--without bank0");
  }

  @Test
  void aHubThatWasOnlyRestartedRemovesOneBankOfTwo() {
    Scene scene = new Scene(2, 2);
    scene.cut(1, scene.standby.site);
    scene.hub.loseLeader(0, 1000);
    scene.expel(1, 0);
    scene.pass(10);

    scene.assertMembers(0);
    assertEquals(2, scene.hub.health().nextRound());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRemovedBankCannotTakeAHubThatIsEmptyOrRestored(boolean restored) {
    Scene scene = new Scene(2, 1);
    HubState backup = scene.hub.state;
    scene.cut(1);
    scene.expel(0, 1);
    scene.expel(1, 0);
    scene.pass(10);
    scene.publish(2);
    scene.cut(0);
    scene.pass(1);
    scene.heal(1);
    scene.hub.overrule = restored ? "overrule" : null;
    scene.hub.restore(restored ? backup : HubState.EMPTY);
    scene.pass(60);
    scene.heal(0);
    scene.pass(10);

    scene.assertMembers(0);
    scene.publish(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void oneBankGoesOnAloneOnceTheHubsOperatorGivesTheOthersUp(int founders) {
    Scene scene = new Scene(founders, 2);
    List<Integer> lost = List.of(1, 2).subList(0, founders - 1);
    scene.cut(scene.hub.site);
    lost.forEach(scene::cut);
    lost.forEach(bank -> scene.expel(bank, 0));
    scene.pass(9);
    assertTrue(scene.standby.promote());
    scene.pass(60);
    assertEquals(founders, scene.world.members().numbers().size());

    scene.standby.commit(new HubEvent.GivenUp(lost));
    scene.pass(5);
    scene.assertMembers(0);
    scene.heal(scene.hub.site);
    scene.pass(5);
    scene.publish(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aBankThatAloneLoggedANumberIsLostWithTheHubAndTheNumberIsNotUsedAgain(int hubs) {
    Scene scene = new Scene(3, hubs);
    scene.part(scene.hub.site, 0, 1);
    scene.hub.request();
    scene.pass(3);
    scene.cut(2, scene.hub.site);
    scene.world.broken.clear();
    scene.pass(9);
    scene.hub.wipe();
    if (!scene.standby.promote()) scene.heal(scene.hub.site);
    scene.expel(2, 0, 1);
    scene.pass(30);
    scene.assertMembers(0, 1);

    scene.heal(scene.hub.site);
    scene.pass(5);
    long next = scene.world.publisher().state.nextRound();
    assertTrue(next > 2);
    scene.publish(next);
  }

  @Test
  void aBankThatIsRestoredDuringATakeoverHasItsSay() {
    Scene scene = new Scene(3, 2);
    scene.cut(2, scene.hub.site);
    scene.pass(9);
    assertTrue(scene.standby.promote());
    scene.bank(1).restoreAndAccept(scene.bank(1).state);
    scene.pass(10);
    scene.expel(2, 0, 1);
    scene.pass(10);

    scene.assertMembers(0, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void aRebuiltHubFreesNoLabelsOfARoundThatABankServes(int secondsUnheard) {
    Scene scene = new Scene(2, 1);
    scene.commitToTheFirstBankOnly();
    scene.cut(0);
    scene.pass(1);
    scene.hub.wipe();
    scene.world.deafToTheHub.clear();
    scene.pass(secondsUnheard);
    scene.heal(0);
    scene.pass(10);

    assertEquals(new Held(2, true), Held.by(scene.bank(1).state));
  }

  @Test
  void theStandbyCallsARoundOverOnlyAfterTheHub() {
    Scene scene = new Scene(2, 2);
    scene.commitToTheFirstBankOnly();
    scene.until(() -> scene.standby.state.latestAttempt().round() == 2);
    assertTrue(scene.standby.state.awaitsFigures(2));

    scene.world.deafToTheHub.clear();
    scene.until(() -> !scene.standby.state.awaitsFigures(2));
    assertNull(scene.hub.state.current());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theNextHubKnowsARoundsKeyBeforeItOpensAnother(int hubs) {
    Scene scene = new Scene(2, hubs);
    scene.hub.request("night");
    scene.pass(10);
    if (!scene.standby.promote()) scene.hub.wipe();
    scene.until(() -> scene.standby.health().nextRound() > 0);

    assertEquals(Optional.of(2L), scene.standby.state.roundOf("night"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aHubThatWakesTakesNothingInItsSocketForFresh(int which) {
    Scene scene = new Scene(2, 2);
    SimulatedHub sleeper = scene.world.hubs.get(which);
    Decider<HubState> paused = sleeper.leaders.removeFirst().decider();
    scene.world.paused = sleeper.site;
    scene.pass(2);
    scene.world.paused = -1;
    scene.pass(25);
    long now = scene.world.time.now();
    scene.world.inSocket.forEach(unread -> paused.hear(unread.from(), unread.message(), now));

    assertTrue(paused.health(sleeper.state, now).stale());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void anEmptiedHubOpensNoRoundOnReportsThatWereMeantForItsForerunner(int hubs) {
    Simulation world = new Simulation(1, hubs > 1, Long.MAX_VALUE);
    world.paused = world.hub.site;
    world.runCalmly();
    world.paused = -1;
    world.hub.request();
    world.time.runFor(1000);
    assertEquals(1, world.banks.getFirst().state.fence().taken());
    world.cut(world.hub.site, 5000);
    world.time.runFor(500);
    world.hub.wipe();
    Decider<HubState> emptied = world.hub.leaders.getFirst().decider();
    world.inSocket.forEach(late -> emptied.hear(late.from(), late.message(), world.time.now()));
    assertEquals(0, world.hub.health().nextRound());
  }

  @Test
  void aHubThatHearsAllBanksButMayOpenNoRoundSaysForWhomItWaits() {
    Scene scene = new Scene(3, 1);
    scene.world.deafToTheHub.add(1);
    scene.bank(1).loseLeader(0, 100);
    scene.until(() -> scene.hub.health().nextRound() == 0);

    assertEquals(List.of(), scene.hub.health().unreachable());
    assertEquals(List.of(1), scene.hub.health().awaited());
    scene.world.deafToTheHub.clear();
    scene.until(() -> scene.hub.health().nextRound() == 2);
    assertEquals(List.of(), scene.hub.health().awaited());
  }

  @Test
  void anotherBanksOutageDoesNotLetAPartedStandbyDeposeTheHub() {
    Scene scene = new Scene(3, 2);
    scene.part(1, scene.standby.site);
    scene.cut(2);
    scene.pass(15);

    assertFalse(scene.standby.promote());
  }

  @Test
  void theHubsOwnOutageDoesNotEither() {
    Scene scene = new Scene(2, 2);
    scene.part(1, scene.standby.site);
    scene.cut(scene.hub.site);
    scene.pass(15);

    assertFalse(scene.standby.promote());
  }

  @Test
  void aStandbyThatWasCutOffCopiesEachClusteringThatItMissed() {
    Scene scene = new Scene(2, 2);
    scene.cut(scene.standby.site);
    for (int round = 2; round <= 3; round++) {
      scene.hub.request();
      scene.pass(20);
    }
    scene.heal(scene.standby.site);
    scene.pass(10);

    assertEquals(3, scene.standby.state.clusterings().size());
    assertEquals(scene.hub.state.clusterings(), scene.standby.state.clusterings());
  }

  @Test
  void aRebuiltHubKnowsThatItIsBehindUntilItHasTheBanksClustering() {
    Scene scene = new Scene(2, 1);
    scene.hub.wipe();
    scene.until(() -> !scene.hub.health().behind());

    assertEquals(1, scene.hub.state.latestAttempt().round());
  }

  @Test
  void aTakeoverIsNotGivenAsTheCauseOfAnEarlierRefusal() {
    Scene scene = new Scene(2, 2);
    scene.hub.request();
    scene.until(() -> scene.bank(0).state.open());
    scene.hub.commit(new HubEvent.Refused(2, "k is too large", Instant.EPOCH));
    scene.pass(5);
    assertTrue(scene.standby.promote());
    scene.pass(5);

    String reason = Endings.find(scene.standby.state.ended(), 2).orElseThrow().reason();
    assertTrue(String.valueOf(reason).contains("only the one that ran it can tell"), reason);
  }

  @Test
  void aRestoredBankTakesARebuiltHubsMembersForCertainOnlyOnceThatHasHeardAll() {
    Scene scene = restoredFromBeforeAnAdmission();
    scene.hub.wipe();
    scene.until(() -> scene.bank(0).state.loss() != null);
    assertNotNull(scene.bank(0).state.register().provisional());
    scene.bank(0).loseLeader(0, 1000);
    scene.pass(60);
    assertNotNull(scene.bank(0).state.register().provisional());

    scene.heal(1, 2);
    scene.until(() -> scene.bank(0).state.register().provisional() == null);
    assertEquals(scene.world.members(), scene.bank(0).state.register().members());
  }

  @Test
  void orOnceTheUnheardAreRemoved() {
    Scene scene = restoredFromBeforeAnAdmission();
    scene.hub.wipe();
    scene.heal(1);
    scene.until(() -> scene.bank(0).state.loss() != null);
    scene.pass(30);
    assertNotNull(scene.bank(0).state.register().provisional());
    scene.expel(2, 0, 1);
    scene.until(() -> scene.bank(0).state.register().provisional() == null);
  }

  @Test
  void aHubThatHasItsDataIsBelievedThoughBanksAreAway() {
    Scene scene = restoredFromBeforeAnAdmission();
    scene.until(() -> scene.bank(0).state.loss() != null);
    assertNull(scene.bank(0).state.register().provisional());
    assertEquals(scene.world.members(), scene.bank(0).state.register().members());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNotOneOfTwoThatMayHaveMissedAnAdmission(boolean restarts) {
    Scene scene = new Scene(2, 2);
    BankState backup = scene.bank(0).state;
    scene.cut(scene.hub.site);
    scene.pass(9);
    assertTrue(scene.standby.promote());
    scene.until(() -> scene.standby.state.office().publishes());
    for (int bank = 0; bank < 2; bank++) scene.admins.move(bank, Admins.admit(2));
    scene.pass(10);
    scene.assertMembers(0, 1, 2);

    scene.cut(1, 2, scene.standby.site);
    scene.pass(1);
    scene.bank(0).doubt = new BankEvent.Doubted("an order", null);
    scene.bank(0).restore(backup);
    scene.heal(scene.hub.site);
    if (restarts) scene.hub.loseLeader(0, 1000);
    scene.until(() -> scene.bank(0).state.loss() != null);
    scene.pass(30);
    assertNotNull(scene.bank(0).state.register().provisional());

    scene.heal(1, 2, scene.standby.site);
    scene.until(() -> scene.bank(0).state.register().provisional() == null);
    assertEquals(scene.world.members(), scene.bank(0).state.register().members());
  }

  /** The other two banks are cut off. */
  private static Scene restoredFromBeforeAnAdmission() {
    Scene scene = new Scene(2, 1);
    BankState backup = scene.bank(0).state;
    for (int bank = 0; bank < 2; bank++) scene.admins.move(bank, Admins.admit(2));
    scene.pass(5);
    scene.cut(1, 2);
    scene.pass(1);
    scene.bank(0).doubt = new BankEvent.Doubted("an order", null);
    scene.bank(0).restore(backup);
    return scene;
  }

  @Test
  void aBankThatWasRemovedWhileCutOffLearnsOfIt() {
    Scene scene = new Scene(3, 1);
    scene.cut(2);
    scene.expel(2, 0, 1);
    scene.pass(10);
    scene.heal(2);
    scene.pass(30);

    assertEquals(scene.world.members(), scene.bank(2).state.register().members());
  }
}
