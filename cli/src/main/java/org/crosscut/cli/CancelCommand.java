package org.crosscut.cli;

import java.time.Duration;
import java.util.Map;
import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

@Command(
    name = "cancel",
    description = {
      "Refuses the running round.",
      "The last clustering is still served, marked stale until the next is published."
    },
    footer = {"  crosscut cancel demo-cluster"})
final class CancelCommand extends FolderAction {

  @Override
  void run(Terminal terminal) {
    try (ClusterClient cluster = client()) {
      SiteClient hub = cluster.hub();
      Reply rounds = hub.send(Request.get("/v1/rounds?limit=1")).orFail();
      JsonNode newest = rounds.json().at("/rounds/0");
      if (!newest.path("state").asString("").equals("running")) {
        throw new Failure(
            rounds.mayBeBehind()
                ? "no voter of the hub that answers has a leader, so none can tell whether a round is running."
                : "no round is running.");
      }
      long id = newest.path("id").asLong();
      Reply reply = hub.send(Request.postJson("/v1/rounds/" + id + "/cancel", Map.of()));
      // A first try whose reply was lost may be what has ended it.
      if (!reply.succeeded() && !isCancelled(hub, id)) {
        reply.orFail();
      }
      terminal.print("Round " + id + " is cancelled.");
    }
  }

  private static boolean isCancelled(SiteClient hub, long id) {
    Reply round = hub.send(Request.get("/v1/rounds/" + id), Duration.ZERO);
    return round.succeeded() && round.json().path("reason").asString("").startsWith("cancelled by");
  }
}
