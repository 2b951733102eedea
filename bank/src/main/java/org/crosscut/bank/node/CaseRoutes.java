package org.crosscut.bank.node;

import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.javalin.http.Context;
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
import org.crosscut.site.http.Dismissals.Note;
import org.crosscut.site.http.Paging;
import org.crosscut.site.http.ServedClusterings;
import org.crosscut.site.http.ServedClusterings.Picked;
import org.crosscut.site.node.Voter;
import tools.jackson.databind.JsonNode;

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

  /** What a request to pin names: two replies of one clustering. */
  record Subject(Picked picked, Object listing, Object evidence) {}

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

  private record Whole(String name, @JsonUnwrapped PinnedCase rest, List<String> watched) {}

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
        path + "/pin", Api.ANALYSIS, Action.PIN, r -> pin(r, DeskRoutes.note(r), subject.apply(r)));
  }

  private void pin(Context request, Note note, Subject subject) {
    Picked picked = subject.picked;
    JsonNode listing = Json.MAPPER.valueToTree(subject.listing);
    if (!listing.has("id")) throw DeskRoutes.noIds();
    PinnedCase asked =
        new PinnedCase(
            listing.path("id").asString(),
            picked.id(),
            picked.manifest().requestedAt(),
            picked.banks(),
            note,
            listing,
            Json.MAPPER.getNodeFactory().pojoNode(subject.evidence));
    byte[] json = Json.write(asked);
    if (json.length > Pins.MOST_BYTES_A_CASE) {
      throw new ApiError(
          409,
          "its evidence is over the %d MiB that a case may have; download it instead"
              .formatted(Pins.MOST_BYTES_A_CASE >> 20));
    }
    decisions.make(() -> Optional.of(Pins.pinning(asked.name(), json)));
    PinnedCase kept = pins.cover(asked.name()).orElseThrow(CaseRoutes::full);
    Note first = kept.pinned();
    if (!note.repeats(first)) {
      throw kept.notes()
          .refusal(
              request,
              409,
              "%s has already pinned %s, with another note".formatted(first.by(), kept.name()));
    }
    kept.notes().show(request);
    Api.json(request, new Row(kept));
  }

  private static ApiError full() {
    return new ApiError(
        409,
        "a bank keeps at most %d cases, of %d MiB together; export and unpin some first"
            .formatted(Pins.MOST_CASES, Pins.MOST_BYTES >> 20));
  }

  private void unpin(Context request) {
    String name = request.pathParam("case").toUpperCase(Locale.ROOT);
    decisions.make(() -> {
      // Taken first, it cannot be that of a later case than the one that is judged.
      String digest = pins.digest(name);
      PinnedCase gone = named(request, name, pins::cover);
      gone.notes().requireSeen(request);
      Api.json(request, new Row(gone));
      return Optional.of(Pins.unpinning(name, digest));
    });
  }

  private void page(Context request) {
    Paging paging = Paging.of(request);
    catchUp(request);
    String id = request.queryParam("of");
    String start = id == null ? "" : id.toUpperCase(Locale.ROOT) + "@";
    List<String> names = pins.names().stream().filter(name -> name.startsWith(start)).toList();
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
    found.notes().show(request);
    Api.json(request, new Whole(found.name(), found, watched));
  }

  private void csv(Context request, CaseTable table) {
    catchUp(request);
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
                .ifPresent(one -> table.rows(bank, one).forEach(csv::writeRecord));
          }
        });
  }

  private PinnedCase named(
      Context request, String name, Function<String, Optional<PinnedCase>> reading) {
    PinnedCase found =
        find(name.toUpperCase(Locale.ROOT), reading)
            .orElseThrow(() -> new ApiError(404, "this bank has no pinned case of that name"));
    Call.of(request).aboutRound(found.clustering());
    Call.of(request).aboutCandidate(found.rank());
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
