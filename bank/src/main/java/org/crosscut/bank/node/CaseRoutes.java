package org.crosscut.bank.node;

import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.javalin.http.Context;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import org.crosscut.base.Room;
import org.crosscut.protocol.Json;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ApiError;
import org.crosscut.site.http.Call;
import org.crosscut.site.http.CatchingUp;
import org.crosscut.site.http.Dismissals.Lead;
import org.crosscut.site.http.Dismissals.Note;
import org.crosscut.site.http.Notes;
import org.crosscut.site.http.Paging;
import org.crosscut.site.http.Parameters;
import org.crosscut.site.http.Remark;
import org.crosscut.site.http.Remark.Deed;
import org.crosscut.site.http.ServedClusterings;
import org.crosscut.site.http.ServedClusterings.Picked;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;

/**
 * The calls that pin a case, and read the {@link Pins}. A voter that has once caught up reads with
 * no quorum, but only a current one says that a case does not exist.
 */
record CaseRoutes(
    Voter<?, ?, ?> voter,
    ServedClusterings servedClusterings,
    Pins pins,
    Desk desk,
    Decisions decisions) {
  private static final String ONE = "/v1/cases/{case}";
  private static final long ROW_BYTES = 3000;

  /**
   * What a request to pin names: two replies of one clustering.
   *
   * @param id the lead's, unless that is a group's of an earlier night
   */
  record Subject(
      Picked picked,
      String id,
      Lead lead,
      @Nullable Likeness likeness,
      Object listing,
      Object evidence) {
    Subject(Picked picked, Lead lead, Object listing, Object evidence) {
      this(picked, lead.id(), lead, null, listing, evidence);
    }

    private PinnedCase asCase(Note note) {
      return new PinnedCase(
          id,
          picked.id(),
          picked.manifest().requestedAt(),
          picked.banks(),
          note,
          Json.MAPPER.valueToTree(listing),
          Json.MAPPER.getNodeFactory().pojoNode(evidence));
    }
  }

  private record Row(
      String name, String id, long clustering, Note pinned, @JsonRawValue String listing) {
    Row(PinnedCase one) {
      this(
          one.name(),
          one.id(),
          one.clustering(),
          one.pinned(),
          Json.MAPPER.writeValueAsString(one.listing()));
    }
  }

  private record Page(int limit, int total, List<Row> cases) {}

  private record Whole(
      String name, @JsonUnwrapped PinnedCase rest, List<String> watched, List<Remark> notes) {}

  void add(Api api) {
    api.get("/v1/cases", Api.ANALYSIS, this::page);
    api.get(ONE, Api.ANALYSIS, Action.READ_CASE, this::one);
    api.post(ONE + "/unpin", Api.ANALYSIS, Action.UNPIN, this::unpin);
    for (CaseTable table : CaseTable.values()) {
      api.get("/v1/" + table.file, Api.ANALYSIS, Action.DOWNLOAD_CASES, r -> csv(r, table));
    }
  }

  /** Lets what is under the path be pinned. */
  void addPin(Api api, String path, Function<Context, Subject> subject) {
    api.post(
        path + "/pin",
        Api.ANALYSIS,
        Action.PIN,
        r -> pin(r, Decisions.note(r, Deed.PIN), subject.apply(r)));
  }

  /** Lets its members and payments be downloaded as those of a case, pinned or not. */
  void addFiles(Api api, String path, Function<Context, Subject> subject) {
    for (CaseTable table : List.of(CaseTable.MEMBERS, CaseTable.PAYMENTS)) {
      api.get(
          path + table.file.replace("case-", "/"),
          Api.ANALYSIS,
          Action.DOWNLOAD_MEMBERS,
          request -> {
            byte[] json =
                Json.write(subject.apply(request).asCase(new Note("", "", Instant.EPOCH)));
            var rows =
                table
                    .rows(voter.node().config().site(), Json.read(json, PinnedCase.class), false)
                    .toList();
            MemberRoutes.csv(request, table.header(), csv -> rows.forEach(csv::writeRecord));
          });
    }
  }

  private void pin(Context request, Note note, Subject subject) {
    PinnedCase asked = subject.asCase(note);
    byte[] json = Json.write(asked);
    if (json.length > Pins.MOST_BYTES_A_CASE) {
      throw new ApiError(
          409,
          "its evidence is over the %d MiB that a case may have; download it instead"
              .formatted(Pins.MOST_BYTES_A_CASE >> 20));
    }
    String name = asked.name();
    Step step = Step.onCase(Deed.PIN, asked.id(), asked.clustering(), note).about(subject.likeness);
    Decisions.Look look =
        () -> {
          PinnedCase old = pins.cover(name).orElse(null);
          if (old == null && !pins.hasRoomFor(json.length)) throw full();
          // A pin may be sent with the tag of the lead, or with that of an earlier reply to one.
          Notes ofCase = notesOn(asked);
          return new Decisions.Scene(
              ofCase.areNamedBy(request) ? ofCase : desk.standing(subject.lead).all(),
              old == null ? null : old.pinned(),
              old == null ? Pins.pinning(name, json) : new byte[0]);
        };
    decisions.make(request, step, look);
    PinnedCase kept = pins.cover(name).orElseThrow(CaseRoutes::full);
    Notes notes = notesOn(kept);
    // An entry of level 3 that comes second does not say so.
    if (notes.remarks().stream().noneMatch(one -> note.repeats(one.note()))) {
      throw Decisions.pinnedAlready(request, step, notes, kept.pinned());
    }
    notes.show(request);
    Api.json(request, new Row(kept));
  }

  /** A case has its lead's notes, also those made since it was pinned. */
  private Notes notesOn(PinnedCase one) {
    return new Notes(one.name(), desk.remarksOn(one.id(), one.absorbed()));
  }

  private static ApiError full() {
    return new ApiError(
        409,
        "a bank keeps at most %d cases, of %d MiB together; export and unpin some first"
            .formatted(Pins.MOST_CASES, Pins.MOST_BYTES >> 20));
  }

  private void unpin(Context request) {
    String name = request.pathParam("case").toUpperCase(Locale.ROOT);
    Note note = Decisions.note(request, Deed.UNPIN);
    voter.log().awaitCurrent();
    PinnedCase first = named(request, name, pins::cover);
    decisions.make(
        request,
        Step.onCase(Deed.UNPIN, first.id(), first.clustering(), note),
        () -> {
          // Taken first, it cannot be that of a later case than the one that is judged.
          String digest = pins.digest(name);
          PinnedCase gone = named(request, name, pins::cover);
          Api.json(request, new Row(gone));
          return new Decisions.Scene(notesOn(gone), gone.pinned(), Pins.unpinning(name, digest));
        });
  }

  private void page(Context request) {
    Paging paging = Paging.of(request);
    catchUp(request);
    String id = request.queryParam("of");
    List<String> names = id == null ? pins.names() : pins.namesOf(id.toUpperCase(Locale.ROOT));
    List<Optional<Row>> asked =
        paging.rows(names.size(), i -> find(names.get(i), pins::cover).map(Row::new));
    List<Row> rows =
        Room.make(
            ROW_BYTES * asked.size(), () -> asked.stream().flatMap(Optional::stream).toList());
    Api.page(request, rows.size(), new Page(Pins.MOST_CASES, names.size(), rows));
  }

  private void one(Context request) {
    catchUp(request);
    PinnedCase found = named(request, request.pathParam("case"), pins::get);
    List<String> watched =
        found.evidence().findValuesAsString("account").stream()
            .filter(desk.watched()::contains)
            .toList();
    Notes notes = notesOn(found);
    notes.show(request);
    Api.json(request, new Whole(found.name(), found, watched, notes.remarks()));
  }

  private void csv(Context request, CaseTable table) {
    catchUp(request);
    boolean departed = Parameters.flag(request, "departed");
    String only = request.queryParam("case");
    List<String> names =
        only == null ? pins.names() : List.of(named(request, only, pins::cover).name());
    String bank = voter.node().config().site();
    MemberRoutes.csv(
        request,
        table.header(),
        csv -> {
          for (String name : names) {
            find(name, table == CaseTable.CASES ? pins::cover : pins::get)
                .ifPresent(one -> table.rows(bank, one, departed).forEach(csv::writeRecord));
          }
        });
  }

  private PinnedCase named(
      Context request, String name, Function<String, Optional<PinnedCase>> reading) {
    PinnedCase found =
        find(name.toUpperCase(Locale.ROOT), reading)
            .orElseThrow(() -> new ApiError(404, "this bank has no pinned case of that name"));
    Call.of(request).aboutRound(found.clustering());
    if (found.rank() > 0) Call.of(request).aboutCandidate(found.rank());
    return found;
  }

  /** A voter may lag, or have gone back to a checkpoint to mend its ledger. */
  private Optional<PinnedCase> find(String name, Function<String, Optional<PinnedCase>> reading) {
    return reading
        .apply(name)
        .or(() -> {
          if (!voter.ready()) throw new CatchingUp();
          voter.log().awaitCurrent();
          return reading.apply(name);
        });
  }

  private void catchUp(Context request) {
    if (voter.served().isEmpty()) throw new CatchingUp();
    servedClusterings.catchUpOnDecisions(request);
  }
}
