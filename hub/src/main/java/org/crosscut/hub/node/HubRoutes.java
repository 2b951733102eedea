package org.crosscut.hub.node;

import io.javalin.http.Context;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.crosscut.hub.round.AuditGraph;
import org.crosscut.hub.timeline.Timelines;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.timeline.Timeline;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ApiError;
import org.crosscut.site.http.Call;
import org.crosscut.site.http.Paging;
import org.crosscut.site.http.ServedClusterings;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/** The calls that only the hub answers. */
final class HubRoutes {
  /** A misspelt field or a k of 2.5 must not quietly run some other round. */
  private static final ObjectReader STRICT =
      Json.MAPPER
          .readerFor(RoundRequest.class)
          .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .without(DeserializationFeature.ACCEPT_FLOAT_AS_INT);

  private record Page(int total, List<RoundDesk.Standing> rounds) {}

  private HubRoutes() {}

  static void add(
      Api api, ServedClusterings servedClusterings, RoundDesk desk, Timelines timelines) {
    api.post("/v1/rounds", Api.ADMIN, Action.REQUEST_ROUND, request -> open(desk, request));
    api.get("/v1/rounds", Api.ANALYSIS_OR_ADMIN, request -> list(desk, timelines, request));
    api.get(
        "/v1/rounds/{id}",
        Api.ANALYSIS_OR_ADMIN,
        request -> Api.json(request, inDetail(standing(desk, request), timelines)));
    api.get(
        "/v1/rounds/{id}/timeline",
        Api.ANALYSIS_OR_ADMIN,
        request -> Api.json(request, timeline(standing(desk, request), timelines)));
    api.post(
        "/v1/rounds/{id}/cancel", Api.ADMIN, Action.CANCEL_ROUND, request -> cancel(desk, request));
    api.get(
        ServedClusterings.PATH + "/audit/sparsifier",
        Api.ADMIN,
        Action.DOWNLOAD_SPARSIFIER,
        request -> sparsifier(servedClusterings, request));
  }

  private static void open(RoundDesk desk, Context request) {
    RoundRequest asked;
    try {
      asked = STRICT.readValue(request.bodyAsBytes());
    } catch (JacksonException e) {
      String field = e.getPath().isEmpty() ? "the body" : e.getPath().getLast().getPropertyName();
      throw new ApiError(
          400,
          "cannot read %s: send a JSON object with k, and optionally epsilon, seed, method"
                  .formatted(field)
              + " and weights");
    }
    if (asked == null) {
      throw new ApiError(400, "k, the number of clusters, is required");
    }
    long id = desk.open(asked, Call.of(request).caller().name(), request.header("Idempotency-Key"));
    Call.of(request).aboutRound(id);
    Api.json(request.status(202), Map.of("id", id));
  }

  private static void list(RoundDesk desk, Timelines timelines, Context request) {
    Paging paging = Paging.of(request);
    ServedClusterings.sayIfBehind(request, desk.mayBeBehind());
    List<RoundDesk.Standing> all = desk.rounds();
    Api.json(
        request,
        new Page(all.size(), paging.rows(all.size(), row -> inDetail(all.get(row), timelines))));
  }

  private static RoundDesk.Standing standing(RoundDesk desk, Context request) {
    return desk.round(request.pathParam("id"));
  }

  private static RoundDesk.Standing inDetail(RoundDesk.Standing round, Timelines timelines) {
    return round.stage() == null
        ? round
        : timelines.view(round.id()).map(round::with).orElse(round);
  }

  private static Timeline timeline(RoundDesk.Standing round, Timelines timelines) {
    if (round.stage() != null) throw new ApiError(409, "round " + round.id() + " is still running");
    Instant began = round.requestedAt();
    Instant ended = round.endedAt();
    Optional<Timeline> found =
        began == null || ended == null
            ? Optional.empty()
            : timelines.of(round.id(), began, ended, round.reason());
    return found.orElseThrow(() ->
        new ApiError(
            404, "no voter of this hub that is in reach has a timeline of round " + round.id()));
  }

  private static void cancel(RoundDesk desk, Context request) {
    long id = standing(desk, request).id();
    Call.of(request).aboutRound(id);
    desk.cancel(id, Call.of(request).caller().name());
    Api.json(request, Map.of("id", id));
  }

  private static void sparsifier(ServedClusterings servedClusterings, Context request) {
    servedClusterings.audit(
        request, kept -> Api.csv(request, out -> AuditGraph.writeCsv(kept, out)));
  }
}
