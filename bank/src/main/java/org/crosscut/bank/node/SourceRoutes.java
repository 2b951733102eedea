package org.crosscut.bank.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.crosscut.ledger.Intake;
import org.crosscut.ledger.Ledger;
import org.crosscut.protocol.Json;
import org.crosscut.site.Tokens.Role;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ApiError;
import org.crosscut.site.node.Voter;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** What a bank keeps so as to count each transfer once: its sources' profiles, loads and names. */
record SourceRoutes(Voter<?, ?, ?> voter, Ledger ledger, Intake intake, LostProfiles profiles) {
  private static final Set<Role> INGEST_OR_ADMIN = Set.of(Role.INGEST, Role.ADMIN);

  private void loads(Context request) {
    var holdings = current().holdings();
    if (profiles.mayLackBatches()) request.header("Crosscut-Restored", "true");
    Api.json(request, holdings);
  }

  void add(Api api) {
    api.get("/v1/loads", Api.INGEST, this::loads);
    api.get("/v1/sources", INGEST_OR_ADMIN, this::list);
    api.get("/v1/sources/{source}", INGEST_OR_ADMIN, this::show);
    api.put(
        "/v1/sources/{source}",
        Api.INGEST,
        Action.DECLARE_SOURCE,
        TransferRoutes.refusing(this::declare));
    api.get("/v1/names", INGEST_OR_ADMIN, request -> Api.json(request, current().names()));
    api.put("/v1/names", Api.ADMIN, Action.LIMIT_NAMES, TransferRoutes.refusing(this::limit));
    api.get("/v1/times", INGEST_OR_ADMIN, this::times);
    api.put("/v1/times", Api.ADMIN, Action.KEEP_TIMES, TransferRoutes.refusing(this::keepTimes));
    api.metrics()
        .gauge(
            "ledger_names",
            "The names of rows that the ledger knows.",
            () -> Optional.of(ledger.nameCount()));
    api.metrics()
        .gauge(
            "ledger_accounts",
            "The accounts that the ledger knows, at this bank and others.",
            () -> Optional.of(ledger.accounts()));
  }

  private Ledger current() {
    voter.log().awaitCurrent();
    return ledger;
  }

  private void list(Context request) {
    Map<String, JsonNode> sources = new TreeMap<>();
    current().profiles().forEach((name, json) -> sources.put(name, Json.MAPPER.readTree(json)));
    Api.json(request, Map.of("sources", sources));
  }

  private void show(Context request) {
    String json = current().profiles().get(request.pathParam("source"));
    if (json == null) {
      throw new ApiError(404, "this bank keeps no profile for that source");
    }
    Api.json(request, Json.MAPPER.readTree(json));
  }

  private void declare(Context request) throws IOException {
    String json = new String(TransferRoutes.body(request), UTF_8);
    Api.json(request, Json.MAPPER.readTree(profiles.declare(request.pathParam("source"), json)));
  }

  private void limit(Context request) {
    intake.limitNames(number(request, "limit", "names"));
    Api.json(request, current().names());
  }

  private void times(Context request) {
    Api.json(request, Map.of("days", current().recent().days()));
  }

  private void keepTimes(Context request) {
    intake.keepTimes(Math.clamp(number(request, "days", "days"), -1, Integer.MAX_VALUE));
    times(request);
  }

  private static long number(Context request, String field, String unit) {
    JsonNode number;
    try {
      number = Json.MAPPER.readTree(request.bodyAsBytes()).path(field);
    } catch (JacksonException _) {
      throw new ApiError(400, "the body is not JSON");
    }
    if (!number.isIntegralNumber() || !number.canConvertToLong()) {
      throw new ApiError(400, "give " + field + ", a whole number of " + unit);
    }
    return number.asLong();
  }
}
