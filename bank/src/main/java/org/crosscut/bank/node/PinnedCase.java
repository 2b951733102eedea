package org.crosscut.bank.node;

import java.time.Instant;
import java.util.List;
import org.crosscut.protocol.Json;
import org.crosscut.site.http.Dismissals.Note;
import tools.jackson.databind.JsonNode;

/**
 * A lead as this bank saw it in one clustering. It holds the replies that the clustering gave, and
 * so needs nothing else to be shown.
 *
 * @param id the lead's
 * @param requestedAt the clustering's, as are the {@code banks}
 * @param listing its row in the list
 * @param evidence this bank's accounts and payments in it
 */
record PinnedCase(
    String id,
    long clustering,
    Instant requestedAt,
    List<String> banks,
    Note pinned,
    JsonNode listing,
    JsonNode evidence) {

  private record Cover(
      String id,
      long clustering,
      Instant requestedAt,
      List<String> banks,
      Note pinned,
      JsonNode listing) {}

  /** Reads all but the evidence. */
  static PinnedCase coverOf(byte[] json) {
    Cover read = Json.read(json, Cover.class);
    return new PinnedCase(
        read.id,
        read.clustering,
        read.requestedAt,
        read.banks,
        read.pinned,
        read.listing,
        Json.MAPPER.missingNode());
  }

  /** As in {@code F12-7@14}. Evidence changes from night to night, so each may be pinned. */
  String name() {
    return id + "@" + clustering;
  }

  /** The ids that had merged into it. */
  List<String> absorbed() {
    return listing.path("absorbed").valueStream().map(JsonNode::asString).toList();
  }

  /** 0 for a group that was not listed. */
  int rank() {
    return listing.path("rank").asInt(0);
  }
}
