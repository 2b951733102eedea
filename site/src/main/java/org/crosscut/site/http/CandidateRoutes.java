package org.crosscut.site.http;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.javalin.http.Context;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.crosscut.base.Weighting;
import org.crosscut.protocol.outcome.Candidate;
import org.crosscut.protocol.outcome.Listing;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.protocol.outcome.Trail;
import org.jspecify.annotations.Nullable;

/** The ranked ring candidates, which every site serves. They name no account. */
public final class CandidateRoutes {
  /** The path of one candidate. */
  public static final String PATH = ServedClusterings.PATH + "/candidates/{rank}";

  private static final Map<String, Column> COLUMNS =
      Map.of(
          "rank", (rank, _) -> rank,
          "accounts", (_, candidate) -> candidate.accounts(),
          "banks", (_, candidate) -> candidate.banks(),
          "volume", (_, candidate) -> candidate.volume(),
          "conductance", (_, candidate) -> candidate.conductance(),
          "cross_bank_share", (_, candidate) -> candidate.crossBankShare());

  /** The values of the parameter {@code change}. */
  static final Map<String, Set<Trail.Change>> CHANGES =
      Map.of(
          "new",
          Set.of(Trail.Change.NEW),
          "returned",
          Set.of(Trail.Change.RETURNED),
          "changed",
          Set.of(Trail.Change.CHANGED),
          "steady",
          Set.of(Trail.Change.STEADY),
          "new_or_changed",
          Set.of(Trail.Change.NEW, Trail.Change.RETURNED, Trail.Change.CHANGED));

  private interface Column {
    double value(int rank, Candidate candidate);
  }

  private record Row(
      int rank,
      long accounts,
      int banks,
      Map<String, Long> accountsByBank,
      double volume,
      double cut,
      double nonMembers,
      double conductance,
      double crossBankShare,
      double links,
      double score,
      int cluster,
      String foundAs,
      String reason,
      Dismissals.@Nullable Note dismissed,
      @JsonUnwrapped @Nullable Past past) {}

  private record Past(
      String id,
      long firstClustering,
      @Nullable Instant firstAt,
      String change,
      @Nullable Long earlierClustering,
      @Nullable Integer earlierRank,
      int joined,
      int left,
      @Nullable Boolean uncertain,
      @Nullable List<String> absorbed,
      @Nullable String splitFrom) {
    static Past of(Outcome outcome, Trail trail) {
      return new Past(
          trail.id(),
          trail.first().round(),
          trail.first().at(),
          CandidateRoutes.change(trail),
          trail.change() == Trail.Change.NEW ? null : outcome.earlierRound(trail),
          trail.change() == Trail.Change.NEW ? null : trail.earlierRank(),
          trail.joined(),
          trail.left(),
          trail.isUncertain() ? true : null,
          trail.absorbed().isEmpty()
              ? null
              : trail.absorbed().stream().map(Trail.Id::toString).toList(),
          Objects.toString(trail.splitFrom(), null));
    }
  }

  private record Page(
      long clustering, boolean stale, @Nullable Long since, int total, List<Row> candidates) {}

  private record One(
      long clustering,
      boolean stale,
      @Nullable Long since,
      @JsonUnwrapped Row candidate,
      @Nullable List<Dismissals.Note> otherDismissals,
      @Nullable List<Remark> notes,
      @Nullable List<String> splitInto) {}

  private final ServedClusterings servedClusterings;
  private final Dismissals dismissals;

  public CandidateRoutes(ServedClusterings servedClusterings, Dismissals dismissals) {
    this.dismissals = dismissals;
    this.servedClusterings = servedClusterings;
  }

  public void add(Api api) {
    api.get(ServedClusterings.PATH + "/candidates", Api.ANALYSIS, this::page);
    api.get(PATH, Api.ANALYSIS, this::one);
    new UnlistedRoutes(servedClusterings).add(api);
  }

  /**
   * The rank of the candidate that the request's path names, by its rank or by an id that it
   * answers to.
   */
  public static int rank(Context request, Outcome outcome) {
    String text = request.pathParam("rank").toUpperCase(Locale.ROOT);
    int count = outcome.candidates().size();
    int rank =
        text.matches("R\\d{1,18}-\\d{1,9}")
            ? rankOfId(text, outcome)
            : Parameters.number(request, "rank");
    Call.of(request).aboutCandidate(rank);
    if (rank < 1 || rank > count) {
      throw new ApiError(404, "no candidate has rank " + rank + "; this clustering has " + count);
    }
    return rank;
  }

  private static int rankOfId(String id, Outcome outcome) {
    return IntStream.rangeClosed(1, outcome.trails().size())
        .filter(rank -> outcome.trails().get(rank - 1).answersTo(id))
        .findFirst()
        .orElseThrow(() ->
            new ApiError(
                404, whyUnlisted(id, outcome.round(), outcome.unlisted(), Trail.Id::toString)));
  }

  static String whyUnlisted(
      String id, long round, List<Listing> unlisted, Function<Trail.Id, String> spelling) {
    String merge =
        Listing.heirs(unlisted).entrySet().stream()
            .filter(entry -> spelling.apply(entry.getKey()).equals(id))
            .findFirst()
            .map(Map.Entry::getValue)
            .map(heir ->
                ". It merged into %s, which was last listed in clustering %d"
                    .formatted(spelling.apply(heir.trail().ownId()), heir.round()))
            .orElse("");
    return "clustering %d does not list %s".formatted(round, id)
        + unlisted.stream()
            .filter(ring -> spelling.apply(ring.trail().ownId()).equals(id))
            .findFirst()
            .map(ring ->
                ", which last had rank %d in clustering %d".formatted(ring.rank(), ring.round()))
            .orElse("")
        + merge;
  }

  static String change(Trail trail) {
    return trail.change().name().toLowerCase(Locale.ROOT);
  }

  private void page(Context request) {
    Paging paging = Paging.of(request);
    servedClusterings.catchUpOnDecisions(request);
    ServedClusterings.Picked picked = servedClusterings.pick(request);
    Outcome outcome = servedClusterings.outcome(picked.clustering());
    int[] places = select(request, picked, outcome);
    List<Row> rows = paging.rows(places.length, i -> row(picked, outcome, places[i] + 1));
    Api.page(
        request,
        rows.size(),
        new Page(picked.id(), picked.stale(), Summary.since(outcome), places.length, rows));
  }

  private int[] select(Context request, ServedClusterings.Picked picked, Outcome outcome) {
    List<Candidate> all = outcome.candidates();
    Optional<Set<Trail.Change>> changes =
        Parameters.choice(request, "change", CHANGES.keySet()).map(CHANGES::get);
    Optional<Integer> cluster = Parameters.optionalNumber(request, "cluster");
    Optional<Integer> bank =
        Parameters.choice(request, "bank", picked.banks()).map(picked.banks()::indexOf);
    var wanted = Dismissals.wanted(request);
    int[] places =
        IntStream.range(0, all.size())
            .filter(place -> wanted.test(noteOn(outcome, place + 1)))
            .filter(place -> cluster.isEmpty() || all.get(place).cluster() == cluster.get())
            .filter(place ->
                bank.isEmpty()
                    || all.get(place).accountsByBank().get(bank.get()) > 0
                    || (changes.isPresent()
                        && mayHaveLeft(outcome, place + 1, bank.get(), picked.banks())))
            .filter(place ->
                changes.isEmpty()
                    || outcome
                        .trail(place + 1)
                        .map(Trail::change)
                        .filter(changes.get()::contains)
                        .isPresent())
            .toArray();
    Sorting sorting = Sorting.of(request, COLUMNS.keySet(), "rank");
    Column column = Objects.requireNonNull(COLUMNS.get(sorting.column()));
    return sorting.apply(places, place -> column.value(place + 1, all.get(place)));
  }

  /** That a bank's last member has left a ring is news at that bank. In doubt it is shown. */
  private boolean mayHaveLeft(Outcome outcome, int rank, int bank, List<String> banks) {
    Trail trail = outcome.trail(rank).orElse(null);
    if (trail == null) return false;
    if (outcome.mergedInto(trail).stream()
        .anyMatch(ring -> ring.round() == outcome.lineage().since() && ring.accountsAt(bank) > 0)) {
      return true;
    }
    return trail.left() > 0
        && outcome
            .hadAccountsAt(rank, bank)
            .or(() -> banksBefore(outcome, trail).map(then -> then.contains(banks.get(bank))))
            .orElse(true);
  }

  private Optional<Set<String>> banksBefore(Outcome outcome, Trail trail) {
    return servedClusterings
        .kept(outcome.earlierRound(trail))
        .map(earlier ->
            servedClusterings
                .outcome(earlier)
                .candidates()
                .get(trail.earlierRank() - 1)
                .accountsByName(earlier.manifest().banks())
                .keySet());
  }

  private Dismissals.@Nullable Note noteOn(Outcome outcome, int rank) {
    Trail trail = outcome.trail(rank).orElse(null);
    return trail == null ? null : dismissals.noteOn(trail.id(), trail);
  }

  private void one(Context request) {
    servedClusterings.catchUpOnDecisions(request);
    ServedClusterings.Picked picked = servedClusterings.pick(request);
    Outcome outcome = servedClusterings.outcome(picked.clustering());
    int rank = rank(request, outcome);
    Optional<Dismissals.Standing> standing =
        outcome.trail(rank).map(Dismissals.Lead::ring).map(dismissals::standing);
    standing.ifPresent(notes -> notes.all().show(request));
    Row row = row(picked, outcome, rank, standing.map(Dismissals.Standing::dismissed).orElse(null));
    Api.json(
        request,
        new One(
            picked.id(),
            picked.stale(),
            Summary.since(outcome),
            row,
            standing.map(Dismissals.Standing::others).orElse(null),
            standing.map(notes -> notes.all().ifAny()).orElse(null),
            splitInto(outcome, rank)));
  }

  /** The ids of the candidates that have split off from it in this round, or null. */
  private static @Nullable List<String> splitInto(Outcome outcome, int rank) {
    Trail.Id own = outcome.trail(rank).map(Trail::ownId).orElse(null);
    List<String> parts =
        outcome.trails().stream()
            .filter(part -> Objects.equals(part.splitFrom(), own))
            .map(Trail::id)
            .toList();
    return parts.isEmpty() ? null : parts;
  }

  /** A candidate's row, as every site lists it. */
  public static Object listing(ServedClusterings.Picked picked, Outcome outcome, int rank) {
    return row(picked, outcome, rank, null);
  }

  private Row row(ServedClusterings.Picked picked, Outcome outcome, int rank) {
    return row(picked, outcome, rank, noteOn(outcome, rank));
  }

  private static Row row(
      ServedClusterings.Picked picked,
      Outcome outcome,
      int rank,
      Dismissals.@Nullable Note dismissed) {
    Candidate candidate = outcome.candidates().get(rank - 1);
    return new Row(
        rank,
        candidate.accounts(),
        candidate.banks(),
        candidate.accountsByName(picked.banks()),
        candidate.volume(),
        candidate.cut(),
        candidate.nonMembers(),
        candidate.conductance(),
        candidate.crossBankShare(),
        candidate.links(),
        candidate.score(),
        candidate.cluster(),
        candidate.foundAs().name().toLowerCase(Locale.ROOT),
        candidate.reason(Weighting.parse(picked.clustering().manifest().weights())),
        dismissed,
        outcome.trail(rank).map(trail -> Past.of(outcome, trail)).orElse(null));
  }
}
