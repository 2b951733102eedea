package org.crosscut.lab.faults.nemesis;

import java.time.Duration;
import java.util.Map;
import org.crosscut.client.Failure;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.protocol.Json;
import tools.jackson.databind.JsonNode;

/** Lets blows be timed by the rounds that someone else asks for. */
record RoundWatch(SiteClient hub) {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration WAIT_TO_CANCEL = Duration.ofSeconds(10);

  /** The id of the newest round, or 0 if the hub cannot say. */
  long newest() {
    return standing().path("id").asLong(0);
  }

  /** Waits for a later round to begin, and returns whether one did. */
  boolean awaitAfter(long round, Duration patience) {
    return Tasks.await(patience, () -> newest() > round);
  }

  /** Waits, though not for ever, until this round or a later one is over. */
  void awaitEnd(long round) {
    Tasks.await(
        PATIENCE,
        () -> {
          JsonNode newest = standing();
          boolean running = newest.path("state").asString("running").equals("running");
          long over = newest.path("id").asLong(0) - (running ? 1 : 0);
          return over >= Math.max(1, round);
        });
  }

  /** Cancels the round that is running, or else the next, if one begins soon. */
  void cancel() {
    Tasks.await(
        WAIT_TO_CANCEL,
        () -> {
          try {
            String path = "/v1/rounds/" + newest() + "/cancel";
            return hub.send(Request.postJson(path, Map.of())).succeeded();
          } catch (Failure silent) {
            return false;
          }
        });
  }

  private JsonNode standing() {
    try {
      return hub.send(Request.get("/v1/rounds").withTimeout(Duration.ofSeconds(1)))
          .json()
          .path("rounds")
          .path(0);
    } catch (Failure silent) {
      return Json.MAPPER.missingNode();
    }
  }
}
