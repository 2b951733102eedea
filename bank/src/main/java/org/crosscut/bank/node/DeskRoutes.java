package org.crosscut.bank.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.javalin.http.Context;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosscut.ledger.rows.Ids;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.Clustering;
import org.crosscut.protocol.control.SiteState;
import org.crosscut.protocol.outcome.FlowTable;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.protocol.outcome.Trail;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ApiError;
import org.crosscut.site.http.Call;
import org.crosscut.site.http.CandidateRoutes;
import org.crosscut.site.http.Dismissals;
import org.crosscut.site.http.Dismissals.Note;
import org.crosscut.site.http.FlowRoutes;
import org.crosscut.site.http.Notes;
import org.crosscut.site.http.Parameters;
import org.crosscut.site.http.ServedClusterings;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** The calls by which analysts change the {@link Desk}. */
record DeskRoutes(
    Voter<?, ?, ?> voter,
    ServedClusterings servedClusterings,
    Desk desk,
    Decisions decisions,
    FlowEvidenceRoutes flows) {
  private static final int MOST_NOTE_CHARS = 500;

  private record Watched(
      String account,
      @JsonUnwrapped @Nullable Note note,
      String etag,
      @Nullable List<String> flows,
      @Nullable String omitted) {}

  private record Watching(int limit, @Nullable Long clustering, List<Watched> accounts) {}

  private record Decided(
      String id, @Nullable Note dismissed, @Nullable List<Note> otherDismissals) {}

  void add(Api api) {
    api.get("/v1/watchlist", Api.ANALYSIS, Action.READ_WATCHLIST, this::watchlist);
    api.post("/v1/watchlist/add", Api.ANALYSIS, Action.WATCH, this::watch);
    api.post("/v1/watchlist/remove", Api.ANALYSIS, Action.UNWATCH, this::unwatch);
    for (String path : List.of(CandidateRoutes.PATH, FlowRoutes.PATH)) {
      api.post(path + "/dismiss", Api.ANALYSIS, Action.DISMISS, r -> decide(r, path, note(r)));
      api.post(path + "/restore", Api.ANALYSIS, Action.RESTORE, r -> decide(r, path, null));
    }
  }

  private void watchlist(Context request) {
    Call.of(request)
        .idle(() -> {
          voter.log().awaitCurrent();
          return true;
        });
    Clustering latest = voter.served().flatMap(SiteState::latest).orElse(null);
    List<Desk.Change> watches = desk.watchlist();
    notesOf(watches).show(request);
    List<Watched> all =
        watches.stream()
            .map(one ->
                new Watched(
                    one.name(),
                    one.note(),
                    notesOn(one.name(), one.note()).tag(),
                    latest == null ? null : flows.idsWith(one.name(), latest),
                    latest == null ? null : flows.omittedAround(one.name(), latest)))
            .toList();
    Api.json(
        request,
        new Watching(Desk.MOST_WATCHED, latest == null ? null : latest.manifest().id(), all));
  }

  static Notes notesOn(String account, @Nullable Note watch) {
    return new Notes(account, watch == null ? List.of() : List.of(watch));
  }

  private static Notes notesOf(List<Desk.Change> watches) {
    return new Notes("", watches.stream().flatMap(one -> Stream.ofNullable(one.note())).toList());
  }

  private void watch(Context request) {
    Desk.Change change = new Desk.Change(account(request), null, note(request));
    if (!voter.policies().searchesFlows()) {
      throw new ApiError(409, "this bank does not search for flows; set flows in its policy");
    }
    setWatch(request, change);
    if (!desk.watched().contains(change.name())) {
      throw new ApiError(
          409, "the watchlist has its %d accounts; remove one first".formatted(Desk.MOST_WATCHED));
    }
    watchlist(request);
  }

  private void unwatch(Context request) {
    setWatch(request, new Desk.Change(account(request), null, null));
    watchlist(request);
  }

  /** The caller may have seen the account's own note, or the whole list. */
  private void setWatch(Context request, Desk.Change change) {
    decisions.make(() -> {
      List<Desk.Change> watches = desk.watchlist();
      Note old =
          watches.stream()
              .filter(one -> one.name().equals(change.name()))
              .findAny()
              .map(Desk.Change::note)
              .orElse(null);
      if (isDone(change.note(), old)) return Optional.empty();
      if (!notesOf(watches).areSeenBy(request)) {
        admit(request, notesOn(change.name(), old), change.note(), old);
      }
      return Optional.of(change.entryReplacing(old));
    });
  }

  /** A call that is sent again succeeds, and changes nothing. */
  private static boolean isDone(@Nullable Note wanted, @Nullable Note old) {
    return wanted == null ? old == null : wanted.repeats(old);
  }

  private static void admit(
      Context request, Notes standing, @Nullable Note wanted, @Nullable Note erased) {
    if (erased == null) {
      standing.requireUnchanged(request);
    } else if (wanted == null) {
      standing.requireSeen(request);
    } else {
      standing.requireSeenToReplace(request, erased);
    }
  }

  private void decide(Context request, String path, @Nullable Note note) {
    ServedClusterings.Picked picked = servedClusterings.pick(request);
    if (path.equals(FlowRoutes.PATH)) {
      FlowTable table = servedClusterings.flows(picked.clustering());
      int rank = FlowRoutes.rank(request, servedClusterings, picked);
      decide(request, table.id(rank), table.trails().get(rank - 1), note);
    } else {
      Outcome outcome = servedClusterings.outcome(picked.clustering());
      Trail trail =
          outcome.trail(CandidateRoutes.rank(request, outcome)).orElseThrow(DeskRoutes::noIds);
      decide(request, trail.id(), trail, note);
    }
  }

  private void decide(Context request, String id, Trail trail, @Nullable Note note) {
    Desk.Change change = new Desk.Change(id, trail.revision(), note);
    decisions.make(() -> {
      Dismissals.Standing standing = desk.standing(id, trail);
      if (isDone(note, standing.dismissed())) return Optional.empty();
      admit(request, standing.all(), note, standing.dismissed());
      return Optional.of(change.entryReplacing(standing.dismissed()));
    });
    Dismissals.Standing after = desk.standing(id, trail);
    after.all().show(request);
    Api.json(request, new Decided(id, after.dismissed(), after.others()));
  }

  static ApiError noIds() {
    return new ApiError(404, "a release before 0.3 stored this clustering, with no ids");
  }

  private static String account(Context request) {
    String account = Ids.canonical(Objects.requireNonNullElse(Parameters.account(request), ""));
    if (account.isEmpty() || account.getBytes(UTF_8).length > Ids.MAX_BYTES) {
      throw new ApiError(400, "name one of this bank's accounts, as in ?account=ID");
    }
    return account;
  }

  static Note note(Context request) {
    JsonNode note;
    try {
      note = Json.MAPPER.readTree(request.bodyAsBytes()).path("note");
    } catch (JacksonException _) {
      throw new ApiError(400, "the body is not JSON");
    }
    if (!note.isString()
        || note.asString().isBlank()
        || note.asString().codePoints().count() > MOST_NOTE_CHARS) {
      throw new ApiError(
          400, "give note, the reason in up to %d characters".formatted(MOST_NOTE_CHARS));
    }
    return new Note(note.asString(), Call.of(request).caller().name(), Instant.now());
  }
}
