package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.util.List;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What only banks that have left know, and what they do not. */
class FormerMembersTest {
  @Test
  void anEmptiedHubLearnsTheMembersFromABankThatHasLeft() {
    Scene scene = new Scene(1, 1);
    replaceTheFounder(scene);
    scene.publish(2);
    scene.hub.wipe();
    scene.pass(15);
    scene.assertMembers(1);
    scene.publish(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatWasCutOff(boolean withAnOffer) {
    Scene scene = new Scene(1, 2);
    if (withAnOffer) {
      scene.hub.request();
      scene.until(() -> scene.hub.state.offered().isPresent());
    }
    scene.cut(scene.hub.site);
    scene.pass(9);
    assertTrue(scene.standby.promote());
    scene.pass(15);
    replaceTheFounder(scene);
    scene.heal(scene.hub.site);
    scene.pass(15);
    assertEquals(List.of(1), scene.hub.members().numbers());
    scene.publish(withAnOffer ? 4 : 3);
  }

  @Test
  @KnownBug("a hub never catches up if all banks that it knows of have left, and are stopped")
  void soDoesOneWhoseBanksAreAllStopped() {
    Scene scene = new Scene(1, 1);
    replaceTheFounder(scene);
    scene.cut(0);
    scene.hub.wipe();
    scene.pass(60);
    scene.assertMembers(1);
  }

  @Test
  void thatOneIsMadeAgainFromTodaysList() {
    Scene scene = new Scene(1, 1);
    replaceTheFounder(scene);
    scene.publish(2);
    scene.cut(0);
    scene.hub.listed = 2;
    scene.hub.wipe();
    scene.pass(15);
    scene.publish(3);
  }

  @Test
  void aNewcomerGetsTheNumbersThatAreTakenFromALeaderThatHasHeardNoOtherBank() {
    Scene scene = new Scene(1, 2);
    scene.cut(scene.hub.site, 1);
    scene.admins.move(0, Admins.admit(1));
    assertTrue(scene.standby.promote());
    scene.until(() -> scene.standby.members().has(1));
    scene.cut(0);
    scene.standby.loseLeader(0, 1000);
    scene.pass(1);
    scene.heal(1);
    scene.until(() -> scene.bank(1).state.register().members() != null);
    assertEquals(1, scene.bank(1).state.fence().taken());
  }

  @Test
  void banksThatJoinedLaterDoNotShowThatARoundWasRefused() {
    Scene scene = new Scene(2, 2);
    scene.part(0, scene.standby.site);
    scene.commitToTheFirstBankOnly();
    scene.cut(0, scene.hub.site);
    scene.world.deafToTheHub.clear();
    scene.pass(9);
    assertTrue(scene.standby.promote());
    scene.expel(0, 1);
    scene.pass(1);
    scene.standby.commit(new HubEvent.GivenUp(List.of(0)));
    scene.pass(15);
    scene.admins.move(1, Admins.admit(2));
    scene.pass(5);
    scene.standby.request();
    scene.until(() -> scene.bank(2).state.open());
    scene.cut(2);
    scene.pass(20);
    scene.heal(2);
    scene.expel(1, 1);
    scene.pass(10);
    scene.assertMembers(2);

    scene.standby.commit(HubEvent.NewEpoch.claim(HubSite.STANDBY, 1, Instant.EPOCH));
    scene.until(() -> scene.standby.state.office().publishes());
    assertTrue(Endings.find(scene.standby.state.ended(), 2).orElseThrow().forgotten());
  }

  @Test
  void aBankThatMissesTheNewsOfADepartureStillDoubtsTheRound() {
    Scene scene = new Scene(3, 1);
    scene.hub.request();
    scene.until(() -> scene.bank(1).state.prepared() != null);
    scene.cut(1, 2);
    scene.pass(20);
    var rest = scene.hub.members().after(Admins.remove(2));
    scene.expel(2, 0, 1);
    scene.bank(0).commit(new BankEvent.Seated(rest, null));
    scene.pass(5);
    scene.assertMembers(0, 1);
    scene.world.paused = 1;
    scene.pass(2);
    Decider<BankState> late = scene.bank(1).leaders.getFirst().decider();
    List.copyOf(scene.world.inSocket).stream()
        .filter(unread -> unread.message() instanceof Directive)
        .forEach(unread -> late.hear(unread.from(), unread.message(), scene.world.time.now()));
    scene.pass(2);
    scene.heal(1);
    scene.pass(10);
    assertEquals(2, scene.bank(1).state.doubted());
    scene.publish(3);
  }

  @Test
  void removedBanksThatHaveReachedTheHubSinceDoNotTakeItsSuccessor() {
    Scene scene = twoRemovedWhileCutOff();
    scene.heal(1, 2);
    scene.pass(5);
    rebuildAmongTheRemoved(scene);
    scene.assertMembers(0);
  }

  @Test
  void norDoThoseThatItsKeysList() {
    Scene scene = twoRemovedWhileCutOff();
    scene.hub.left.addAll(List.of("bank1", "bank2"));
    rebuildAmongTheRemoved(scene);
    scene.assertMembers(0);
    scene.publish(2);
  }

  @Test
  @KnownBug(
      "a rebuilt hub goes with banks that were given up and run on, unless its keys list them")
  void norDoAnyOthers() {
    Scene scene = twoRemovedWhileCutOff();
    rebuildAmongTheRemoved(scene);
    scene.assertMembers(0);
  }

  @Test
  void aHubThatLacksADepartureDismissesNoMember() {
    Scene scene = twoRemovedWhileCutOff();
    scene.admins.move(0, Admins.admit(3));
    scene.pass(5);
    var theirs = scene.world.charter(0, 1).configured().after(Admins.remove(0));
    scene.world.signal(scene.hub.site, 0, new Signal.Members(theirs, null, 1));
    scene.pass(5);
    scene.assertMembers(0, 3);
    scene.publish(2);
  }

  @Test
  void noChangeOvertakesOneThatAClerkIsSlowToLog() {
    Scene scene = new Scene(3, 1);
    scene.cut(2);
    scene.world.paused = 0;
    scene.expel(1, 1);
    scene.until(() ->
        scene.world.inSocket.stream().anyMatch(each -> each.message() instanceof Signal.Members));
    scene.bank(0).logIsStuck = true;
    scene.heal(2);
    scene.pass(1);
    scene.admins.withdraw(1, "bank1");
    scene.expel(0, 1, 2);
    scene.pass(20);
    scene.assertMembers(0, 1, 2);
    scene.bank(0).logIsStuck = false;
    scene.pass(10);
    scene.assertMembers(2);
  }

  @Test
  void aClerkThatIsRemovedWithItsChangeLearnsOfIt() {
    Scene scene = new Scene(3, 1);
    scene.expel(1, 1);
    scene.until(() -> scene.admins.hasLeft(1));
    scene.cut(0);
    scene.admins.withdraw(1, "bank1");
    scene.expel(0, 1, 2);
    scene.pass(20);
    scene.heal(0);
    scene.pass(30);
    assertTrue(scene.bank(0).state.membersOr(scene.hub.members()).hasLeft(0));
  }

  @Test
  void aClerkThatIsLostWithItsChangeIsRemovedOnlyOnceItIsGivenUp() {
    Scene scene = new Scene(3, 1);
    scene.expel(1, 0, 2);
    scene.until(() -> scene.admins.hasLeft(1));
    scene.cut(0);
    scene.expel(0, 1, 2);
    scene.pass(30);
    scene.assertImpasse(2, "--without bank0");
    scene.admins.withdraw(2, "bank1");
    scene.hub.commit(new HubEvent.GivenUp(List.of(0)));
    scene.pass(5);
    scene.assertMembers(1, 2);
  }

  @Test
  void aLeaderThatNeverHeardThatClerkTellsOfTheWaitWithoutABreak() {
    Scene scene = new Scene(3, 1);
    scene.expel(1, 0, 2);
    scene.until(() -> scene.admins.hasLeft(1));
    scene.cut(0);
    scene.hub.loseLeader(0, 1000);
    scene.expel(0, 1, 2);
    scene.pass(30);
    for (int look = 0; look < 100; look++) {
      scene.assertImpasse(scene.hub.site, "--without bank0");
      scene.assertImpasse(2, "--without bank0");
      scene.world.time.runFor(100);
    }
  }

  @Test
  void aLeaverPassesOnWhatThatClerkMayHaveLogged() {
    Scene scene = new Scene(3, 1);
    scene.expel(1, 0, 2);
    scene.until(() -> scene.admins.hasLeft(1));
    scene.cut(0);
    scene.expel(2, 2);
    scene.until(() -> !scene.hub.members().has(2));
    scene.expel(0, 1);
    scene.pass(30);
    scene.heal(0);
    scene.pass(10);
    scene.assertMembers(0);
  }

  @Test
  void banksThatMissedADepartureDoNotTakeARebuiltHub() {
    Scene scene = new Scene(3, 1);
    scene.expel(1, 1);
    scene.until(() -> scene.admins.hasLeft(1));
    scene.cut(1, 2);
    scene.pass(10);
    scene.assertMembers(0, 2);
    scene.admins.withdraw(1, "bank1");
    scene.expel(0, 1, 2);
    scene.cut(0);
    scene.hub.wipe();
    scene.heal(1, 2);
    scene.pass(30);
    scene.admins.withdraw(2, "bank0");
    scene.heal(0);
    scene.pass(30);
    scene.assertMembers(0, 2);
  }

  @Test
  void aHubThatLeftOneBankAloneBeforeItHeardBothDoesNotGoOnWithTheOther() {
    Scene scene = new Scene(3, 1);
    scene.cut(1);
    scene.expel(2, 2);
    scene.pass(10);
    scene.expel(1, 0);
    scene.until(() -> scene.admins.hasLeft(1));
    scene.cut(0);
    scene.hub.loseLeader(0, 1000);
    scene.expel(0, 1);
    scene.heal(1);
    scene.pass(30);
    scene.heal(0);
    scene.pass(10);
    scene.assertMembers(0);
  }

  private static void replaceTheFounder(Scene scene) {
    scene.admins.move(0, Admins.admit(1));
    scene.pass(5);
    scene.expel(0, 0);
    scene.pass(5);
    scene.assertMembers(1);
  }

  /** They have asked in turn that the third should leave. */
  private static Scene twoRemovedWhileCutOff() {
    Scene scene = new Scene(3, 1);
    scene.cut(1, 2);
    scene.pass(9);
    scene.expel(0, 1, 2);
    scene.expel(1, 0);
    scene.expel(2, 0);
    scene.hub.commit(new HubEvent.GivenUp(List.of(1, 2)));
    scene.pass(5);
    scene.assertMembers(0);
    return scene;
  }

  private static void rebuildAmongTheRemoved(Scene scene) {
    scene.cut(0);
    scene.pass(1);
    scene.hub.wipe();
    scene.heal(1, 2);
    scene.pass(30);
    scene.heal(0);
    scene.pass(30);
  }
}
