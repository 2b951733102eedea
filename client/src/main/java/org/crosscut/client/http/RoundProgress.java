package org.crosscut.client.http;

import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** A running round in one line. */
final class RoundProgress {
  /** A line that wraps cannot be redrawn. */
  private static final int MOST_NAMED = 2;

  private RoundProgress() {}

  static String describe(JsonNode round) {
    String head = "Round " + round.path("id").asLong() + ": ";
    List<String> silent = new ArrayList<>();
    List<String> working = new ArrayList<>();
    for (JsonNode name : round.path("waiting_for")) {
      JsonNode site = round.path("sites").path(name.asString());
      boolean isSilent = site.has("silent_seconds");
      (isSilent ? silent : working)
          .add(
              "%s (%s, %d s)"
                  .formatted(
                      name.asString(),
                      isSilent ? "silent" : site.path("stage").asString(""),
                      (long) site.path(isSilent ? "silent_seconds" : "seconds").asDouble(0)));
    }
    List<String> all = new ArrayList<>(silent);
    all.addAll(working);
    if (all.isEmpty()) return head + round.path("stage").asString("running");
    int named = Math.min(all.size(), MOST_NAMED);
    return head
        + "waiting for "
        + String.join(", ", all.subList(0, named))
        + (named < all.size() ? " and " + (all.size() - named) + " more" : "");
  }
}
