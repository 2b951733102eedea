package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.members.Contact;
import org.crosscut.protocol.members.Motion;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** To replay one schedule, add {@code -Dsimulation.first=SEED -Dsimulation.count=1}. */
class MembersTest {
  private static final long FIRST = Long.getLong("simulation.first", 0);
  private static final long COUNT = Long.getLong("simulation.count", 300);
  private static final long NEVER = Long.MAX_VALUE;

  @ParameterizedTest
  @ValueSource(longs = {862_785, 872_649, 875_426})
  void noBankLeavesByTheLogOfOneThatWasRemoved(long seed) {
    run(seed);
  }

  @Test
  void everyPromiseHoldsWhileBanksComeAndGo() {
    long busy =
        LongStream.range(FIRST, FIRST + COUNT)
            .parallel()
            .filter(seed -> run(seed).members().changes() >= 3)
            .count();
    assertTrue(busy >= COUNT / 4, "only " + busy + " had three changes");
  }

  @Test
  void aBankJoinsOnlyOnTheWordOfEveryMember() {
    Simulation world = calm(false);
    publish(world, 1);
    world.admins.move(0, Admins.admit(3));
    world.admins.move(1, Admins.admit(3));
    world.admins.move(2, new Motion(3, "bank3", new Contact("another certificate", List.of())));
    world.time.runFor(10_000);
    assertEquals(List.of(0, 1, 2), world.members().numbers());
    publish(world, 2);
    world.admins.move(2, Admins.admit(3));
    world.time.runFor(3_000);
    assertEquals(List.of(0, 1, 2, 3), world.members().numbers());
    assertFalse(world.banks.getLast().stale());
    publish(world, 3);
  }

  @Test
  @KnownBug("only its certificate can tell the members a newcomer's own number, and it may not")
  void aNewcomerJoinsUnderNoNumberButItsOwn() {
    Scene scene = new Scene(3, 1);
    Motion outOfTurn = new Motion(3, "bank4", Admins.admit(4).contact());
    IntStream.range(0, 3).forEach(bank -> scene.admins.move(bank, outOfTurn));
    scene.pass(30);
    scene.assertMembers(0, 1, 2);
  }

  @Test
  void aBankThatIsOutStaysUntilAllOthersRemoveIt() {
    Simulation world = calm(false);
    publish(world, 1);
    world.cutSince[0] = world.time.now();
    world.admins.move(1, Admins.remove(0));
    world.time.runFor(600_000);
    assertEquals(List.of(0, 1, 2), world.members().numbers());
    world.admins.move(2, Admins.remove(0));
    world.time.runFor(3_000);
    assertEquals(List.of(1, 2), world.members().numbers());
    publish(world, 2);
  }

  @Test
  void aNewcomerThatHasBeenInNoRoundCanBeTheLastMember() {
    Simulation world = calm(false);
    publish(world, 1);
    IntStream.range(0, 3).forEach(bank -> world.admins.move(bank, Admins.admit(3)));
    world.time.runFor(3_000);
    IntStream.range(0, 3).forEach(bank -> world.admins.move(bank, Admins.remove(bank)));
    world.time.runFor(10_000);
    assertEquals(List.of(3), world.members().numbers());
    publish(world, 2);
  }

  @Test
  void aChangeWaitsForTheRunningRound() {
    Simulation world = calm(false);
    world.hub.request();
    world.time.runFor(300);
    world.admins.move(1, Admins.remove(1));
    world.time.runFor(12_000);
    assertEquals(3, world.hub.state.clusterings().getLast().manifest().cuts().size());
    assertEquals(List.of(0, 2), world.members().numbers());
    assertEquals(world.members(), world.banks.get(1).state.register().members());
  }

  @Test
  void aHubOnEmptyDisksAndARestoredBankLearnTheMembersAgain() {
    Simulation world = calm(false);
    BankState backup = world.banks.get(1).state;
    IntStream.range(0, 3).forEach(bank -> world.admins.move(bank, Admins.admit(3)));
    world.time.runFor(3_000);
    world.admins.move(0, Admins.remove(0));
    world.time.runFor(3_000);
    world.hub.wipe();
    world.banks.get(1).restore(backup);
    world.time.runFor(5_000);
    assertEquals(List.of(1, 2, 3), world.members().numbers());
    publish(world, 1);
  }

  @Test
  void aRoundThatOnlyALeaverServedIsNotCalledRefusedByTheNextHub() {
    Simulation world = calm(true);
    world.hub.request();
    while (world.hub.state.latest().isEmpty()) {
      world.time.runFor(1);
      if (world.banks.stream().limit(3).allMatch(bank -> bank.state.prepared() != null)) {
        world.deafToTheHub.addAll(List.of(1, 2));
      }
    }
    world.cutSince[0] = world.time.now();
    world.cutSince[world.hub.site] = world.time.now();
    world.time.runFor(20_000);
    assertTrue(world.hubs.getLast().promote());
    world.admins.move(1, Admins.remove(0));
    world.admins.move(2, Admins.remove(0));
    world.time.runFor(10_000);
    assertTrue(world.publisher().state.ended().getFirst().forgotten());
    world.deafToTheHub.clear();
    world.cutSince[world.hub.site] = -1;
    world.time.runFor(5_000);
    publish(world, 3);
  }

  @Test
  void statesWithMembersSurviveStorage() {
    Simulation world = calm(false);
    IntStream.range(0, 3).forEach(bank -> world.admins.move(bank, Admins.admit(3)));
    world.admins.move(0, Admins.remove(1));
    world.time.runFor(3_000);
    assertEquals(world.hub.state, Json.readStored(Json.write(world.hub.state), HubState.class));
    BankState bank = world.banks.getFirst().state;
    assertEquals(List.of(Admins.remove(1)), bank.register().motions());
    assertEquals(bank, Json.readStored(Json.write(bank), BankState.class));
  }

  /** Three members, and one bank that would join. */
  private static Simulation calm(boolean standby) {
    Simulation world =
        LongStream.iterate(0, seed -> seed + 1)
            .mapToObj(seed -> new Simulation(seed, standby, NEVER, 0, 1))
            .filter(each -> each.founders == 3)
            .findFirst()
            .orElseThrow();
    world.runCalmly();
    return world;
  }

  private static void publish(Simulation world, long round) {
    world.publisher().request();
    world.time.runFor(10_000);
    world.invariants.afterCalm(round);
  }

  private static Simulation run(long seed) {
    Simulation world = new Simulation(seed, seed % 3 > 0, seed % 2 == 0 ? 5_000 : NEVER, 0, 3);
    world.losesHubs |= seed % 2 == 1;
    return run(seed, world);
  }

  static Simulation run(long seed, Simulation world) {
    try {
      world.run();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "seed " + seed + " failed at " + world.time.now() + " ms: " + e.getMessage(), e);
    }
    return world;
  }
}
