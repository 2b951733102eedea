package org.crosscut.client.export;

import java.time.Duration;
import java.util.List;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.protocol.control.Grouped;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/** Waits for a clustering's groups, which come after it is published. */
final class AwaitedGroups {
  private static final Duration PATIENCE = Grouped.PATIENCE.plusMinutes(2);

  /** Without the hub they cannot come, and the other files should not wait for it. */
  private static final Duration HUB_PATIENCE = Duration.ofSeconds(15);

  private static final Duration POLL = Duration.ofMillis(200);

  private AwaitedGroups() {}

  /**
   * The manifest's {@code groups} for these banks together, which is missing below level 4. If one
   * has none, it is that bank's, and the reporter is told why.
   */
  static JsonNode at(List<SiteClient> banks, long id, Reporter reporter) {
    JsonNode groups = MissingNode.getInstance();
    long bytes = 0;
    double seconds = 0;
    for (SiteClient bank : banks) {
      groups = await(bank, id, reporter);
      if (!areReady(groups)) return groups;
      bytes += groups.path("bytes").asLong(0);
      seconds = Math.max(seconds, groups.path("seconds").asDouble(0));
    }
    return ((ObjectNode) groups).put("bytes", bytes).put("seconds", seconds);
  }

  static boolean areReady(JsonNode groups) {
    return groups.path("state").asString("").equals("ready");
  }

  private static JsonNode await(SiteClient site, long id, Reporter reporter) {
    long began = System.nanoTime();
    long hubSeen = began;
    JsonNode groups = stateAt(site, id);
    for (; groups.path("state").asString("").equals("pending"); groups = stateAt(site, id)) {
      long now = System.nanoTime();
      if (reachesHub(site)) hubSeen = now;
      if (now - hubSeen > HUB_PATIENCE.toNanos()) {
        leaveOut(site, "it cannot reach the hub. Export again once it can", reporter);
        break;
      }
      if (now - began > PATIENCE.toNanos()) {
        leaveOut(site, Grouped.TOO_LATE, reporter);
        break;
      }
      reporter.progress("Waiting for the groups at " + site.site());
      Tasks.sleep(POLL);
    }
    if (groups.has("reason")) leaveOut(site, groups.path("reason").asString(), reporter);
    return groups;
  }

  private static void leaveOut(SiteClient site, String why, Reporter reporter) {
    reporter.note(
        "groups.csv and group_members.csv are left out, since %s has no groups: %s."
            .formatted(site.site(), why));
  }

  private static JsonNode stateAt(SiteClient site, long id) {
    return site.send(Request.get("/v1/clusterings/" + id)).orFail().json().path("groups");
  }

  private static boolean reachesHub(SiteClient site) {
    JsonNode status = site.send(Request.get("/v1/status")).orFail().json();
    String hub = status.path("hub").asString("hub");
    return status.path("unreachable").valueStream().map(JsonNode::asString).noneMatch(hub::equals);
  }
}
