package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.crosscut.protocol.Json;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** To replay one schedule, add {@code -Dsimulation.first=SEED -Dsimulation.count=1}. */
class RoundSimulationTest {
  private static final long FIRST = Long.getLong("simulation.first", 0);
  private static final long COUNT = Long.getLong("simulation.count", 4000);

  @Test
  void everyPromiseHoldsUnderEverySchedule() {
    LongStream.range(FIRST, FIRST + COUNT).parallel().forEach(RoundSimulationTest::run);
  }

  @Test
  void theSchedulesReachRetriesMissedOutcomesAndEachKindOfRefusal() {
    List<SimulatedHub> hubs = LongStream.range(0, 300).mapToObj(s -> run(s).hub).toList();
    assertTrue(hubs.stream().anyMatch(hub -> hub.piecesSupplied > 2));
    Set<String> retries =
        hubs.stream()
            .flatMap(hub -> hub.retries.stream())
            .map(e -> (e.alone() == null ? "all: " : "alone: ") + e.cause())
            .collect(Collectors.toSet());
    assertTrue(retries.contains("alone: bank0: a worker died"));
    assertTrue(retries.contains("alone: hub: bank0 changed a message that it had used"));
    assertTrue(retries.contains("all: bank0: hub changed a message that it had used"));
    assertTrue(retries.contains("all: hub: " + SimulatedHub.MIXED));
    List<HubState> ends = hubs.stream().map(hub -> hub.state).toList();
    List<String> refusals =
        ends.stream()
            .flatMap(state -> state.ended().stream())
            .map(Ended::refusal)
            .filter(Objects::nonNull)
            .toList();
    assertTrue(refusals.stream().anyMatch(reason -> reason.startsWith("cannot reach")));
    assertTrue(refusals.stream().anyMatch(reason -> reason.contains("the bound is")));
    assertTrue(
        ends.stream()
            .flatMap(state -> state.clusterings().stream())
            .anyMatch(clustering -> clustering.manifest().attempts() > 2));
  }

  @Test
  void aRoundThatNeverCountsItsVerticesKeepsItsBound() {
    Simulation world = Simulation.calm(each -> each.vertices == 100);
    world.forgottenTopic = SimulatedSite.ROW_COUNT;
    world.hub.request();
    for (int fault = 0; fault < 20; fault++) {
      world.time.runFor(4_000);
      world.hub.loseLeader(0, 500);
    }
    world.time.runFor(60_000);
    assertNull(world.hub.state.current());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theVerticesThatAllowedTheBytesOutliveEverySite(boolean keepsProposals) {
    Simulation world = Simulation.calm(each -> each.vertices > 100 && each.banks.size() == 2);
    world.forgottenTopic = SimulatedSite.ROW_COUNT;
    world.hub.request();
    for (int fault = 0; fault < 20; fault++) {
      world.time.runFor(4_000);
      world.hub.loseLeader(0, 500);
    }
    world.banks.forEach(bank -> bank.restart(keepsProposals));
    world.hub.restart(keepsProposals);
    world.forgottenTopic = "";
    world.time.runFor(60_000);
    assertNull(world.hub.state.ended().getLast().refusal());
  }

  @Test
  @KnownBug("on a small graph, a long wait or many changes of leader use up the bound")
  void aSmallRoundOutlastsManyChangesOfLeader() {
    Simulation world = Simulation.calm(each -> each.vertices == 100);
    world.hub.request();
    for (int fault = 0; fault < 30; fault++) {
      world.time.runFor(1_500);
      world.hub.loseLeader(0, 500);
    }
    world.time.runFor(60_000);
    assertNull(world.hub.state.ended().getLast().refusal());
  }

  @Test
  void aSeedReplaysItsScheduleAndStatesSurviveStorage() {
    Simulation simulation = run(7);
    HubState hub = simulation.hub.state;
    BankState bank = simulation.banks.getFirst().state;
    assertEquals(hub, run(7).hub.state);
    assertEquals(hub, Json.readStored(Json.write(hub), HubState.class));
    assertEquals(bank, Json.readStored(Json.write(bank), BankState.class));
  }

  private static Simulation run(long seed) {
    Simulation simulation = new Simulation(seed);
    try {
      simulation.run();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "seed " + seed + " failed at " + simulation.time.now() + " ms: " + e.getMessage(), e);
    }
    return simulation;
  }
}
