package org.crosscut.bank.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.javalin.http.Context;
import java.util.List;
import java.util.Objects;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.rows.Ids;
import org.crosscut.protocol.control.Clustering;
import org.crosscut.protocol.control.SiteState;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ApiError;
import org.crosscut.site.http.Call;
import org.crosscut.site.http.Dismissals.Note;
import org.crosscut.site.http.Notes;
import org.crosscut.site.http.Parameters;
import org.crosscut.site.http.Remark;
import org.crosscut.site.http.Remark.Deed;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;

/** The calls that read and change the watchlist. */
record WatchRoutes(
    Voter<?, ?, ?> voter, Ledger ledger, Desk desk, Decisions decisions, FlowEvidenceRoutes flows) {
  private record Watched(
      String account,
      @JsonUnwrapped Note note,
      String etag,
      List<Remark> notes,
      @Nullable List<String> flows,
      @Nullable String omitted,
      @Nullable Boolean unseen) {}

  private record Watching(int limit, @Nullable Long clustering, List<Watched> accounts) {}

  void add(Api api) {
    api.get("/v1/watchlist", Api.ANALYSIS, Action.READ_WATCHLIST, this::watchlist);
    api.post("/v1/watchlist/add", Api.ANALYSIS, Action.WATCH, this::watch);
    api.post("/v1/watchlist/remove", Api.ANALYSIS, Action.UNWATCH, this::unwatch);
  }

  private void watchlist(Context request) {
    Call.of(request)
        .idle(() -> {
          voter.log().awaitCurrent();
          return true;
        });
    Clustering latest = voter.served().flatMap(SiteState::latest).orElse(null);
    List<Step> watches = desk.watchlist();
    notesOf(watches).show(request);
    List<Watched> all = watches.stream().map(watch -> row(watch, latest)).toList();
    Api.json(
        request,
        new Watching(Desk.MOST_WATCHED, latest == null ? null : latest.manifest().id(), all));
  }

  private Watched row(Step watch, @Nullable Clustering latest) {
    Notes notes = desk.notesOnAccount(watch.name());
    return new Watched(
        watch.name(),
        watch.note(),
        notes.tag(),
        notes.remarks(),
        latest == null ? null : flows.idsWith(watch.name(), latest),
        latest == null ? null : flows.omittedAround(watch.name(), latest),
        ledger.knows(watch.name().getBytes(UTF_8)) ? null : true);
  }

  private static Notes notesOf(List<Step> watches) {
    return new Notes("", watches.stream().map(watch -> watch.shown(true)).toList());
  }

  private void watch(Context request) {
    Step step = step(request, Deed.WATCH);
    if (!voter.policies().searchesFlows()) {
      throw new ApiError(409, "this bank does not search for flows; set flows in its policy");
    }
    boolean mayBeUnseen = Parameters.flag(request, "unseen");
    decisions.make(
        request,
        step,
        () -> {
          if (!desk.hasRoomFor(step.name())) throw full();
          Decisions.Scene scene = scene(request, step.name());
          if (scene.standing() == null && !mayBeUnseen) requireOwn(step.name());
          return scene;
        });
    // An entry of level 3 that finds no room does not say so.
    if (!desk.hasRoomFor(step.name())) throw full();
    watchlist(request);
  }

  /**
   * A watch on a mistyped id, or on another bank's, would find nothing. Before the first load there
   * is nothing to tell those by, and only the watchlist can say so later.
   */
  private void requireOwn(String account) {
    if (ledger.accounts() == 0 || ledger.knows(account.getBytes(UTF_8))) return;
    throw new ApiError(
        404,
        "no payment here names such an account of this bank. Only its own can be watched; for one that has had no payment yet, add unseen=true");
  }

  private static ApiError full() {
    return new ApiError(
        409, "the watchlist has its %d accounts; remove one first".formatted(Desk.MOST_WATCHED));
  }

  private void unwatch(Context request) {
    Step step = step(request, Deed.UNWATCH);
    decisions.make(request, step, () -> scene(request, step.name()));
    watchlist(request);
  }

  /** The caller may have seen the account's own notes, or the whole list. */
  private Decisions.Scene scene(Context request, String account) {
    Note standing = desk.watchOn(account);
    Notes whole = notesOf(desk.watchlist());
    Notes own = desk.notesOnAccount(account);
    return new Decisions.Scene(whole.areNamedBy(request) ? whole : own, standing);
  }

  private static Step step(Context request, Deed deed) {
    String account = Ids.canonical(Objects.requireNonNullElse(Parameters.account(request), ""));
    if (account.isEmpty() || account.getBytes(UTF_8).length > Ids.MAX_BYTES) {
      throw new ApiError(400, "name one of this bank's accounts, as in ?account=ID");
    }
    return Step.onAccount(deed, account, Decisions.note(request, deed));
  }
}
