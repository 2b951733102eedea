package org.crosscut.site.http;

import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.Clustering;
import org.crosscut.protocol.outcome.Trail;
import org.crosscut.site.audit.AuditEntry.Action;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * Tells from a request what it is about, before it has any effect. The hub must keep no account id
 * that is sent to it by mistake, so there only the name of one of its nodes is taken.
 */
record Subjects(String site, ServedClusterings clusterings) {

  /** Notes what the request itself names. */
  void name(Call call, Action action, Context request) {
    call.subject =
        switch (action) {
          case UNPIN, READ_CASE -> request.pathParam("case").toUpperCase(Locale.ROOT);
          case DOWNLOAD_CASES -> request.queryParam("case");
          case ADMIT, LEAVE -> field(request, "bank");
          case ADD_VOTER, REMOVE_VOTER -> ifNode(field(request, "node"));
          case DECLARE_SOURCE -> request.pathParam("source");
          case KEEP_TIMES -> field(request, "days");
          case LIMIT_NAMES -> field(request, "limit");
          case READ_TRACE -> request.pathParamMap().get("id");
          case OTHER_CALL -> call.route.label();
          default -> null;
        };
    if (action == Action.START_TRACE) {
      call.aboutReport(
          field(request, "transaction_id"), field(request, "account"), field(request, "reason"));
    }
    if (action == Action.CANCEL_ROUND && request.pathParam("id").matches("[1-9]\\d{0,5}")) {
      call.aboutRound(Long.parseLong(request.pathParam("id")));
    }
  }

  /** Finds the lead that the path names, if it names one. */
  void findLead(Call call, Context request) {
    if (request.pathParamMap().containsKey("group")) GroupRoutes.named(request, clusterings);
    if (!request.pathParamMap().containsKey("rank")) return;
    ServedClusterings.Picked picked = clusterings.pick(request);
    int rank =
        isFlow(call)
            ? FlowRoutes.rank(request, clusterings, picked)
            : CandidateRoutes.rank(request, clusterings.outcome(picked.clustering()));
    call.subject = idOf(call, picked.clustering(), rank);
  }

  /** The same, once a handler has found it. */
  void noteLead(Call call, Context request) {
    Long round = call.round;
    Integer rank = call.candidate;
    if (round == null || rank == null || !request.pathParamMap().containsKey("rank")) return;
    clusterings.kept(round).ifPresent(kept -> call.subject = idOf(call, kept, rank));
  }

  private static boolean isFlow(Call call) {
    return call.route.path().startsWith(FlowRoutes.PATH);
  }

  private @Nullable String idOf(Call call, Clustering in, int rank) {
    return isFlow(call)
        ? clusterings.flows(in).id(rank)
        : clusterings.outcome(in).trail(rank).map(Trail::id).orElse(null);
  }

  private @Nullable String ifNode(@Nullable String name) {
    return name != null && name.matches(Pattern.quote(site) + "-\\d{1,6}") ? name : null;
  }

  /** A body that cannot be read is for the handler to refuse. */
  private static @Nullable String field(Context request, String name) {
    try {
      return Optional.of(Json.MAPPER.readTree(request.bodyAsBytes()).path(name))
          .filter(value -> value.isValueNode() && !value.isNull())
          .map(JsonNode::asString)
          .orElse(null);
    } catch (JacksonException | HttpResponseException _) {
      return null;
    }
  }
}
