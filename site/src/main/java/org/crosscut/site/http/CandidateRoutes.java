package org.crosscut.site.http;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.javalin.http.Context;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.crosscut.protocol.outcome.Candidate;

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
      double conductance,
      double crossBankShare,
      double links,
      double score,
      int cluster,
      String foundAs,
      String reason) {}

  private record Page(long clustering, boolean stale, int total, List<Row> candidates) {}

  private record One(long clustering, boolean stale, @JsonUnwrapped Row candidate) {}

  private final ServedClusterings servedClusterings;

  public CandidateRoutes(ServedClusterings servedClusterings) {
    this.servedClusterings = servedClusterings;
  }

  public void add(Api api) {
    api.get(ServedClusterings.PATH + "/candidates", Api.ANALYSIS, this::page);
    api.get(PATH, Api.ANALYSIS, this::one);
  }

  /** The rank in the request's path, which is sure to be that of one of the candidates. */
  public static int rank(Context request, List<Candidate> candidates) {
    int rank = Parameters.number(request, "rank");
    Call.of(request).aboutCandidate(rank);
    if (rank < 1 || rank > candidates.size()) {
      throw new ApiError(
          404, "no candidate has rank " + rank + "; this clustering has " + candidates.size());
    }
    return rank;
  }

  private void page(Context request) {
    Paging paging = Paging.of(request);
    ServedClusterings.Picked picked = servedClusterings.pick(request);
    List<Candidate> all = servedClusterings.outcome(picked.clustering()).candidates();
    int[] places = select(request, all);
    List<Row> rows = paging.rows(places.length, i -> row(all, places[i] + 1));
    Api.json(request, new Page(picked.id(), picked.stale(), places.length, rows));
  }

  private int[] select(Context request, List<Candidate> all) {
    Optional<Integer> cluster = Parameters.optionalNumber(request, "cluster");
    Optional<Integer> bank =
        Parameters.choice(request, "bank", servedClusterings.banks())
            .map(servedClusterings.banks()::indexOf);
    int[] places =
        IntStream.range(0, all.size())
            .filter(place -> cluster.isEmpty() || all.get(place).cluster() == cluster.get())
            .filter(place -> bank.isEmpty() || all.get(place).accountsByBank().get(bank.get()) > 0)
            .toArray();
    Sorting sorting = Sorting.of(request, COLUMNS.keySet(), "rank");
    Column column = Objects.requireNonNull(COLUMNS.get(sorting.column()));
    return sorting.apply(places, place -> column.value(place + 1, all.get(place)));
  }

  private void one(Context request) {
    ServedClusterings.Picked picked = servedClusterings.pick(request);
    List<Candidate> all = servedClusterings.outcome(picked.clustering()).candidates();
    Api.json(request, new One(picked.id(), picked.stale(), row(all, rank(request, all))));
  }

  private Row row(List<Candidate> all, int rank) {
    Candidate candidate = all.get(rank - 1);
    return new Row(
        rank,
        candidate.accounts(),
        candidate.banks(),
        candidate.accountsByName(servedClusterings.banks()),
        candidate.volume(),
        candidate.cut(),
        candidate.conductance(),
        candidate.crossBankShare(),
        candidate.links(),
        candidate.score(),
        candidate.cluster(),
        candidate.foundAs().name().toLowerCase(Locale.ROOT),
        candidate.reason());
  }
}
