package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.crosscut.base.Levels;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LevelsTest {
  private static final int OLD = Levels.OFFERED.oldest();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void roundsWaitForEveryBankAndForAStandbyThatNobodyHears(boolean keepsProposals) {
    Simulation world = StandbyTest.calm(Long.MAX_VALUE);
    SimulatedHub standby = world.hubs.getLast();
    world.hub.level = OLD + 1;
    world.banks.forEach(bank -> bank.level = bank.site == 0 ? OLD : OLD + 1);
    standby.level = OLD;
    assertEquals(new CommonLevel(OLD, List.of(0, HubSite.STANDBY.site())), settled(world));

    world.banks.forEach(bank -> {
      bank.level = OLD + 1;
      world.broken.add(Set.of(bank.site, standby.site));
    });
    world.time.runFor(1000);
    world.banks.forEach(bank -> bank.restart(keepsProposals));
    standby.level = OLD + 1;
    assertEquals(new CommonLevel(OLD, List.of(HubSite.STANDBY.site())), settled(world));

    world.broken.clear();
    assertEquals(new CommonLevel(OLD + 1, List.of()), settled(world));

    world.banks.getFirst().level = OLD;
    assertEquals(new CommonLevel(OLD, List.of(0)), settled(world));
  }

  private static CommonLevel settled(Simulation world) {
    world.time.runFor(20_000);
    return Objects.requireNonNull(world.hub.leader()).decider().commonLevel(world.hub.state);
  }
}
