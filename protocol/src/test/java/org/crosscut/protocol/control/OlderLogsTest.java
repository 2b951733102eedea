package org.crosscut.protocol.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Instant;
import java.util.List;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.Manifest;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** What was logged while all sites shared one attempt number still means the same. */
class OlderLogsTest {
  private static final AttemptId SECOND = new AttemptId(1, 2);

  @Test
  void aRetryThatNamesNoSitesIsEveryonesAndTheHubsLeaderClaimsIt() {
    HubState state =
        HubState.EMPTY
            .apply(
                new HubEvent.Requested(
                    SimulatedHub.spec(1, List.of("a")), Instant.EPOCH, "test", 7))
            .apply(
                read(
                    """
                    {"is": "Retried", "attempt": {"round": 1, "number": 2}, "tenure": 8,
                     "traffic": {"flows": []}}\
                    """,
                    HubEvent.class));
    assertEquals(List.of(SECOND, SECOND), List.of(state.attemptAt(0), state.attemptAt(1)));
    assertEquals(8, state.open().orElseThrow().tenure());
  }

  @Test
  void aCheckpointWithoutAttemptsTakesThemFromItsManifest() {
    HubState state = finishedRound().hub.state;
    ObjectNode json = Json.MAPPER.valueToTree(state);
    json.remove(List.of("attempts", "published_by"));
    assertEquals(state, read(json.toString(), HubState.class));
  }

  @Test
  void aBankServesAManifestThatComesWithoutItsOwnAttempt() {
    Manifest manifest = finishedRound().hub.state.clusterings().getLast().manifest();
    AttemptId attempt = new AttemptId(1, 1);
    var result = new Participant.Result(manifest.cutOf("bank0"), new Stored(null, "labels", null));
    BankState state =
        BankState.EMPTY
            .apply(new BankEvent.Joined(attempt, 7), "bank0")
            .apply(new BankEvent.Prepared(attempt, result), "bank0")
            .apply(new BankEvent.Served(manifest, 3, "outcome", null, null, 0), "bank0");
    assertEquals(attempt, state.latestAttempt());
  }

  private static Simulation finishedRound() {
    Simulation world = new Simulation(1);
    world.runCalmly();
    world.hub.request();
    world.time.runFor(10_000);
    return world;
  }

  private static <T> T read(String json, Class<T> type) {
    return Json.readStored(json.getBytes(UTF_8), type);
  }
}
