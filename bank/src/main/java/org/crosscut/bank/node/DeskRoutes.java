package org.crosscut.bank.node;

import io.javalin.http.Context;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ApiError;
import org.crosscut.site.http.CandidateRoutes;
import org.crosscut.site.http.CatchingUp;
import org.crosscut.site.http.Dismissals;
import org.crosscut.site.http.Dismissals.Lead;
import org.crosscut.site.http.Dismissals.Note;
import org.crosscut.site.http.FlowRoutes;
import org.crosscut.site.http.Remark;
import org.crosscut.site.http.Remark.Deed;
import org.crosscut.site.http.ServedClusterings;
import org.crosscut.site.http.ServedClusterings.Picked;
import org.jspecify.annotations.Nullable;

/** The calls that dismiss and restore a lead of any kind, and read its notes. */
record DeskRoutes(ServedClusterings servedClusterings, Desk desk, Decisions decisions) {
  private record Decided(
      String id,
      @Nullable Note dismissed,
      @Nullable List<Note> otherDismissals,
      @Nullable List<Remark> notes) {}

  /** What a request names. Only a group has a likeness. */
  record Matter(Lead lead, @Nullable Likeness likeness) {}

  void add(Api api) {
    api.get("/v1/leads/{lead}/notes", Api.ANALYSIS, this::notes);
    addKind(api, CandidateRoutes.PATH, (r, picked) -> new Matter(ring(r, picked), null));
    addKind(api, FlowRoutes.PATH, (r, picked) -> new Matter(flow(r, picked), null));
  }

  /** Lets what is under the path be dismissed and restored. */
  void addKind(Api api, String path, BiFunction<Context, Picked, Matter> lead) {
    api.post(path + "/dismiss", Api.ANALYSIS, Action.DISMISS, r -> decide(r, Deed.DISMISS, lead));
    api.post(path + "/restore", Api.ANALYSIS, Action.RESTORE, r -> decide(r, Deed.RESTORE, lead));
  }

  private Lead ring(Context request, Picked picked) {
    Outcome outcome = servedClusterings.outcome(picked.clustering());
    return Lead.ring(
        outcome.trail(CandidateRoutes.rank(request, outcome)).orElseThrow(DeskRoutes::noIds));
  }

  private Lead flow(Context request, Picked picked) {
    int rank = FlowRoutes.rank(request, servedClusterings, picked);
    return Lead.flow(servedClusterings.flows(picked.clustering()).trails().get(rank - 1));
  }

  private void decide(Context request, Deed deed, BiFunction<Context, Picked, Matter> named) {
    Note note = Decisions.note(request, deed);
    Picked picked = servedClusterings.pick(request);
    Matter matter = named.apply(request, picked);
    Lead lead = matter.lead;
    decisions.make(
        request,
        new Step(deed, lead.id(), lead.revision(), picked.id(), note).about(matter.likeness),
        () -> {
          Dismissals.Standing standing = desk.standing(lead);
          return new Decisions.Scene(standing.all(), standing.dismissed());
        });
    Dismissals.Standing after = desk.standing(lead);
    after.all().show(request);
    Api.json(
        request, new Decided(lead.id(), after.dismissed(), after.others(), after.all().ifAny()));
  }

  /** They outlast the lead's listings, so this needs no clustering. */
  private void notes(Context request) {
    if (decisions.voter().served().isEmpty()) throw new CatchingUp();
    servedClusterings.catchUpOnDecisions(request);
    String id = request.pathParam("lead").toUpperCase(Locale.ROOT);
    Api.json(request, Map.of("notes", desk.remarksOn(id)));
  }

  static ApiError noIds() {
    return new ApiError(404, "a release before 0.3 stored this clustering, with no ids");
  }
}
