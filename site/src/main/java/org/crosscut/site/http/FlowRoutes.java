package org.crosscut.site.http;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.javalin.http.Context;
import java.time.Instant;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosscut.base.Indices;
import org.crosscut.protocol.flows.FlowList;
import org.crosscut.protocol.outcome.Flow;
import org.crosscut.protocol.outcome.FlowTable;
import org.crosscut.protocol.outcome.Trail;
import org.jspecify.annotations.Nullable;

/**
 * The ranked flows, which every site serves, and a bank's own watched ones. They name no account.
 */
public final class FlowRoutes {
  /** The path of one flow. */
  public static final String PATH = ServedClusterings.PATH + "/flows/{rank}";

  private record Row(
      int rank,
      String id,
      String list,
      String shape,
      long accounts,
      int banks,
      Map<String, Long> accountsByBank,
      int pairs,
      int crossBankPairs,
      double score,
      String reason,
      long firstClustering,
      @Nullable Instant firstAt,
      String change,
      @Nullable Integer earlierRank,
      int joined,
      int left,
      @Nullable Boolean uncertain,
      Dismissals.@Nullable Note dismissed) {}

  private record Page(
      long clustering, boolean stale, List<String> searched, int total, List<Row> flows) {}

  private record One(
      long clustering,
      boolean stale,
      @JsonUnwrapped Row flow,
      @Nullable List<Dismissals.Note> otherDismissals,
      @Nullable List<Remark> notes) {}

  private final ServedClusterings servedClusterings;
  private final Dismissals dismissals;

  FlowRoutes(ServedClusterings servedClusterings, Dismissals dismissals) {
    this.dismissals = dismissals;
    this.servedClusterings = servedClusterings;
  }

  void add(Api api) {
    api.get(ServedClusterings.PATH + "/flows", Api.ANALYSIS, this::page);
    api.get(PATH, Api.ANALYSIS, this::one);
  }

  /** Of the flow that the request's path names, by its rank, its id, or one that merged into it. */
  public static int rank(
      Context request, ServedClusterings served, ServedClusterings.Picked picked) {
    FlowTable table = served.flows(picked.clustering());
    String text = request.pathParam("rank").toUpperCase(Locale.ROOT);
    int count = table.flows().size();
    int rank =
        text.matches("F\\d{1,18}-\\d{1,9}")
            ? rankOfId(text, picked.id(), table)
            : Parameters.number(request, "rank");
    Call.of(request).aboutCandidate(rank);
    if (rank < 1 || rank > count) {
      throw new ApiError(404, "no flow has rank " + rank + "; this clustering has " + count);
    }
    if (!served.shows(picked, table.flows().get(rank - 1))) {
      throw new ApiError(404, "this site lists no such flow");
    }
    return rank;
  }

  private static int rankOfId(String id, long round, FlowTable table) {
    for (int rank = 1; rank <= table.flows().size(); rank++) {
      Stream<String> absorbed = table.trails().get(rank - 1).absorbed().stream().map(Flow::id);
      if (table.id(rank).equals(id) || absorbed.anyMatch(id::equals)) return rank;
    }
    throw new ApiError(404, CandidateRoutes.whyUnlisted(id, round, table.unlisted(), Flow::id));
  }

  private void page(Context request) {
    Paging paging = Paging.of(request);
    servedClusterings.catchUpOnDecisions(request);
    ServedClusterings.Picked picked = servedClusterings.pick(request);
    FlowTable table = servedClusterings.flows(picked.clustering());
    List<String> banks = picked.banks();
    int[] places = select(request, table, picked);
    List<Row> rows = paging.rows(places.length, i -> row(table, banks, places[i] + 1));
    List<String> searched = table.searched().stream().map(banks::get).toList();
    Api.page(
        request, rows.size(), new Page(picked.id(), picked.stale(), searched, places.length, rows));
  }

  private int[] select(Context request, FlowTable table, ServedClusterings.Picked picked) {
    List<String> banks = picked.banks();
    Predicate<Object> list = chosen(request, "list", FlowList.values());
    Predicate<Object> shape = chosen(request, "shape", Flow.Shape.values());
    int bank = Parameters.choice(request, "bank", banks).map(banks::indexOf).orElse(-1);
    Set<Trail.Change> changes =
        Parameters.choice(request, "change", CandidateRoutes.CHANGES.keySet())
            .map(CandidateRoutes.CHANGES::get)
            .orElse(EnumSet.allOf(Trail.Change.class));
    var wanted = Dismissals.wanted(request);
    return Indices.where(
        table.flows().size(),
        place -> {
          Flow flow = table.flows().get(place);
          return list.test(flow.list())
              && servedClusterings.shows(picked, flow)
              && shape.test(flow.shape())
              && wanted.test(noteOn(table, place + 1))
              && (bank < 0 || flow.accountsByBank().get(bank) > 0)
              && changes.contains(table.trails().get(place).change());
        });
  }

  private static Predicate<Object> chosen(Context request, String name, Object[] values) {
    Optional<String> choice =
        Parameters.choice(request, name, Arrays.stream(values).map(Object::toString).toList());
    return value -> choice.isEmpty() || choice.get().equals(value.toString());
  }

  private void one(Context request) {
    servedClusterings.catchUpOnDecisions(request);
    ServedClusterings.Picked picked = servedClusterings.pick(request);
    FlowTable table = servedClusterings.flows(picked.clustering());
    int rank = rank(request, servedClusterings, picked);
    Dismissals.Standing standing =
        dismissals.standing(Dismissals.Lead.flow(table.trails().get(rank - 1)));
    standing.all().show(request);
    Row row = row(table, picked.banks(), rank, standing.dismissed());
    Api.json(
        request,
        new One(picked.id(), picked.stale(), row, standing.others(), standing.all().ifAny()));
  }

  private Dismissals.@Nullable Note noteOn(FlowTable table, int rank) {
    return dismissals.noteOn(table.id(rank), table.trails().get(rank - 1));
  }

  /** A flow's row, with no dismissal. */
  public static Object listing(ServedClusterings.Picked picked, FlowTable table, int rank) {
    return row(table, picked.banks(), rank, null);
  }

  private Row row(FlowTable table, List<String> banks, int rank) {
    return row(table, banks, rank, noteOn(table, rank));
  }

  private static Row row(
      FlowTable table, List<String> banks, int rank, Dismissals.@Nullable Note dismissed) {
    Flow flow = table.flows().get(rank - 1);
    Trail trail = table.trails().get(rank - 1);
    return new Row(
        rank,
        table.id(rank),
        flow.list().toString(),
        flow.shape().toString(),
        flow.accounts(),
        flow.banks(),
        flow.accountsByName(banks),
        flow.links(),
        flow.crossing(),
        flow.score(),
        flow.reason(),
        trail.first().round(),
        trail.first().at(),
        CandidateRoutes.change(trail),
        trail.change() == Trail.Change.NEW ? null : trail.earlierRank(),
        trail.joined(),
        trail.left(),
        trail.isUncertain() ? true : null,
        dismissed);
  }
}
