package org.crosscut.site.http;

import io.javalin.http.Context;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.crosscut.protocol.outcome.Cluster;
import org.crosscut.protocol.outcome.Lineage;
import org.crosscut.protocol.outcome.Outcome;
import org.jspecify.annotations.Nullable;

/** The manifest, the cluster table and the ring candidates, which every site serves. */
public final class ClusteringRoutes {
  private record Row(
      int cluster,
      long accounts,
      int banks,
      double volume,
      double cut,
      double conductance,
      Map<String, Long> accountsByBank,
      String change,
      List<Integer> from) {
    static Row of(Outcome outcome, int id, List<String> banks) {
      Cluster cluster = outcome.clusters().get(id);
      return new Row(
          id,
          cluster.accounts(),
          cluster.banks(),
          cluster.volume(),
          cluster.cut(),
          cluster.conductance(),
          cluster.accountsByName(banks),
          outcome.lineage().change(id).name().toLowerCase(Locale.ROOT),
          outcome.lineage().from(id));
    }
  }

  /** {@code since} is the clustering that the rows' changes are measured from. */
  private record Page(
      long clustering, boolean stale, @Nullable Long since, int total, List<Row> clusters) {}

  private ClusteringRoutes() {}

  public static void add(Api api, Shelf shelf) {
    api.get(Shelf.PATH, Api.ANALYSIS_OR_ADMIN, r -> Api.json(r, shelf.pick(r).manifest()));
    api.get(Shelf.PATH + "/clusters", Api.ANALYSIS, r -> Api.json(r, page(shelf, r)));
    new CandidateRoutes(shelf).add(api);
  }

  private static Page page(Shelf shelf, Context request) {
    Paging paging = Paging.of(request);
    Shelf.Picked picked = shelf.pick(request);
    Outcome outcome = shelf.outcome(picked.clustering());
    long since = outcome.lineage().since();
    int total = outcome.clusters().size();
    return new Page(
        picked.id(),
        picked.stale(),
        since == Lineage.NO_ROUND ? null : since,
        total,
        paging.rows(total, id -> Row.of(outcome, id, shelf.banks())));
  }
}
