package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Any site that has heard of what a bank then loses is enough to show the loss. */
class WitnessesTest {
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void noRoundIsPublishedIfOnlyAnotherBankOrTheStandbyHeardOfTheLoss(
      boolean standby, boolean keepsProposals) {
    for (long seed = 0; seed < 30; seed++) {
      Simulation world = witnessed(new Simulation(seed, standby, Long.MAX_VALUE, 1, 0));
      world.runCalmly();
      SimulatedBank bank = world.banks.getFirst();
      world.cutSince[world.hub.site] = world.time.now();
      saveAndRollBack(world, bank);
      if (standby) world.banks.forEach(each -> each.marks.clear());
      // The evidence must outlast a tenure that never hears the hub.
      world.time.runFor(world.time.between(0, 8_000));
      if (standby) world.banks.forEach(each -> each.marks.clear());
      bank.restart(keepsProposals);
      world.cutSince[world.hub.site] = -1;
      world.hub.request();
      world.time.runFor(15_000);
      assertTrue(bank.state.unacceptedLoss().isPresent(), "seed " + seed);
      assertTrue(world.hub.state.latest().isEmpty(), "seed " + seed);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeaderThatHasNeverHeardTheHubHasWitnessesToo(boolean keepsProposals) {
    Simulation world = witnessed(new Simulation(1, false, Long.MAX_VALUE, 1, 0));
    world.runCalmly();
    SimulatedBank bank = world.banks.getFirst();
    world.cutSince[world.hub.site] = world.time.now();
    bank.restart(keepsProposals);
    saveAndRollBack(world, bank);
    world.cutSince[world.hub.site] = -1;
    world.time.runFor(5_000);
    assertTrue(bank.state.unacceptedLoss().isPresent());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWitnessThatReturnsLateShowsALossUnlessThatWasAccepted(boolean hubSawIt) {
    Simulation world = witnessed(new Simulation(1, false, Long.MAX_VALUE, 1, 0));
    world.runCalmly();
    SimulatedBank bank = world.banks.getFirst();
    if (!hubSawIt) world.cutSince[world.hub.site] = world.time.now();
    saveAndRollBack(world, bank);
    world.cutSince[world.hub.site] = -1;
    for (int peer = 1; peer < world.banks.size(); peer++) world.cutSince[peer] = world.time.now();
    world.time.runFor(20_000);
    assertEquals(hubSawIt, bank.state.unacceptedLoss().isPresent());
    bank.commit(new BankEvent.LossAccepted(0));
    for (int peer = 1; peer < world.banks.size(); peer++) world.cutSince[peer] = -1;
    world.time.runFor(5_000);
    assertEquals(!hubSawIt, bank.state.unacceptedLoss().isPresent());
  }

  @Test
  void noTakeoverMakesAWholeLogSeemOld() {
    LongStream.range(0, 40)
        .forEach(seed -> {
          Simulation world = witnessed(new Simulation(seed, true, 20_000));
          world.banks.forEach(
              bank -> world.time.every(700, () -> history(bank).add("at " + world.time.now())));
          world.run();
          world.banks.forEach(bank -> assertNull(bank.state.loss(), "seed " + seed));
        });
  }

  private static void saveAndRollBack(Simulation world, SimulatedBank bank) {
    history(bank).add("acknowledged");
    world.time.runFor(5_000);
    history(bank).removeLast();
    bank.restore(bank.state);
  }

  private static List<String> history(SimulatedBank bank) {
    return Objects.requireNonNull(bank.history);
  }

  private static Simulation witnessed(Simulation world) {
    world.banks.forEach(bank -> bank.history = new ArrayList<>(List.of("first")));
    return world;
  }
}
