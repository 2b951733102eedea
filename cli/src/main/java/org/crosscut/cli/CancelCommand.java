package org.crosscut.cli;

import java.util.Map;
import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterClient;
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
      JsonNode newest = hub.send(Request.get("/v1/rounds?limit=1")).orFail().json().at("/rounds/0");
      if (!newest.path("state").asString("").equals("running")) {
        throw new Failure("no round is running.");
      }
      long id = newest.path("id").asLong();
      hub.send(Request.postJson("/v1/rounds/" + id + "/cancel", Map.of())).orFail();
      terminal.print("Round " + id + " is cancelled.");
    }
  }
}
