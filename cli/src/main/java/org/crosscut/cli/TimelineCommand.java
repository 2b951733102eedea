package org.crosscut.cli;

import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.timeline.Timeline;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "timeline",
    description = {"Shows where a round's time went, by stage and site."},
    footer = {"  crosscut timeline demo-cluster", "  crosscut timeline demo-cluster --id 7 --json"})
final class TimelineCommand extends FolderAction {

  @Option(
      names = "--id",
      paramLabel = "N",
      description = "The round. Default: the last that ended.")
  private @Nullable Long id;

  @Option(names = "--json", description = "Print all figures as JSON, also each site's stages.")
  private boolean json;

  @Override
  void run(Terminal terminal) {
    try (ClusterClient cluster = client()) {
      SiteClient hub = cluster.hub();
      long round = id != null ? id : lastEnded(hub);
      Reply reply = hub.send(Request.get("/v1/rounds/" + round + "/timeline")).orFail();
      if (json) terminal.print("%s", Json.pretty(reply.json()).stripTrailing());
      else new TimelineTables(reply.as(Timeline.class), terminal).print();
    }
  }

  private static long lastEnded(SiteClient hub) {
    return hub.send(Request.get("/v1/rounds?limit=2"))
        .orFail()
        .json()
        .path("rounds")
        .valueStream()
        .filter(round -> !round.path("state").asString().equals("running"))
        .findFirst()
        .orElseThrow(() -> new Failure("no round has ended yet. Run 'crosscut round' first."))
        .path("id")
        .asLong();
  }
}
