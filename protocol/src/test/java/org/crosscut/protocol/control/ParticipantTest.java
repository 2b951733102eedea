package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class ParticipantTest {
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
}
