package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import org.crosscut.protocol.members.Motion;
import org.crosscut.protocol.members.Register;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of the members rests only on words that stand, and one that waits says for what. */
class WordsTest {
  private final Scene scene = new Scene(3, 1);

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void aWordThatWasWithdrawnUnheardDoesNotCount(int secondsLater) {
    scene.expel(2, 1);
    scene.admins.move(1, Admins.admit(3));
    scene.pass(3);
    scene.part(1, scene.hub.site);
    scene.admins.withdraw(1, "bank2");
    scene.admins.withdraw(1, "bank3");
    scene.pass(secondsLater);
    scene.expel(2, 0);
    scene.admins.move(0, Admins.admit(3));
    scene.admins.move(2, Admins.admit(3));
    scene.pass(10);
    scene.world.broken.clear();
    scene.pass(5);

    scene.assertMembers(0, 1, 2);
    assertEquals(
        Map.of("bank2", List.of("bank1"), "bank3", List.of("bank1")),
        scene.bank(0).health().agenda().awaited());
  }

  @Test
  void aBankThatIsCutOffOnceItHasConfirmedKnowsThatItsWordMayCount() {
    scene.expel(2, 1);
    scene.pass(3);
    assertFalse(scene.bank(1).health().agenda().isDeciding("bank2"));
    scene.expel(2, 0);
    scene.until(() -> scene.admins.hasLeft(2));
    scene.cut(0, 1);
    scene.pass(30);

    int unaware = scene.bank(0).state.register().members() == null ? 0 : 1;
    assertTrue(scene.bank(unaware).health().agenda().isDeciding("bank2"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreRevivesNoWordButANewOneCounts(boolean admits) {
    Motion motion = admits ? Admins.admit(3) : Admins.remove(2);
    scene.admins.move(1, motion);
    BankState backup = scene.bank(1).state;
    scene.admins.withdraw(1, motion.name());
    scene.admins.move(0, motion);
    if (admits) scene.admins.move(2, motion);
    scene.pass(3);
    scene.bank(1).restoreAndAccept(backup);
    scene.pass(20);
    scene.assertMembers(0, 1, 2);
    scene.publish(2);

    scene.admins.move(1, motion);
    scene.pass(3);
    assertEquals(1, scene.world.members().changes());
  }

  @Test
  void aChangeThatAClerksEarlierLeaderProposedIsVoidOnceTheNextHasAnswered() {
    Register.Clerk first = new Register.Clerk(1, 0);
    BankEvent late = new BankEvent.Seated(scene.world.members().after(Admins.remove(2)), first);
    BankState sworn = scene.bank(0).state.apply(new BankEvent.Sworn(first), "bank0");
    assertNotEquals(sworn, sworn.apply(late, "bank0"));

    for (BankEvent since :
        List.of(
            new BankEvent.Sworn(new Register.Clerk(2, 0)), new BankEvent.Fenced(new Fence(1, 0)))) {
      BankState later = sworn.apply(since, "bank0");
      assertEquals(later, later.apply(late, "bank0"));
    }
  }

  @Test
  void theFirstBankCanBeRemovedAfterItHasConsentedToANewcomer() {
    scene.admins.move(0, Admins.admit(3));
    scene.pass(3);
    scene.cut(0);
    scene.admins.move(1, Admins.admit(3));
    scene.admins.move(2, Admins.admit(3));
    scene.expel(0, 1, 2);
    scene.pass(10);

    scene.assertMembers(1, 2, 3);
    scene.publish(2);
  }

  @Test
  void anApplicantThatAllHaveAdmittedSaysForWhichItWaits() {
    for (int bank = 0; bank < 3; bank++) scene.admins.move(bank, Admins.admit(4));
    scene.admins.move(0, Admins.admit(3));
    scene.pass(3);
    scene.assertImpasse(1, "admitted bank4, but it waits for bank3");

    scene.admins.move(1, Admins.admit(3));
    scene.admins.move(2, Admins.admit(3));
    scene.admins.move(3, Admins.admit(4));
    scene.pass(8);
    scene.assertMembers(0, 1, 2, 3, 4);
  }

  @Test
  void consentsThatDifferAreNamed() {
    scene.admins.move(0, Admins.admit(3));
    scene.admins.move(1, new Motion(3, "bank4", Admins.admit(4).contact()));
    scene.pass(3);
    scene.assertImpasse(2, "bank3 as bank number 3, and bank1 has admitted bank4 as number 3");

    scene.admins.move(1, new Motion(3, "bank3", Admins.admit(4).contact()));
    scene.pass(3);
    scene.assertImpasse(2, "different certificates");
  }
}
