package org.crosscut.site.http;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.javalin.http.Context;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.crosscut.base.Room;
import org.crosscut.protocol.control.Clustering;
import org.crosscut.protocol.outcome.Cluster;
import org.crosscut.protocol.outcome.Outcome;
import org.jspecify.annotations.Nullable;

/** The table of clusters and islands, which every site serves. */
final class ClusterRoutes {
  /** Its key, and its id in several lists. */
  private static final long SORTING_BYTES_A_ROW = 24;

  private static final String CLUSTER = "cluster";
  private static final String ISLAND = "island";
  private static final Map<String, ToDoubleFunction<Cluster>> COLUMNS =
      Map.of(
          CLUSTER,
          Cluster::cluster,
          "accounts",
          Cluster::accounts,
          "banks",
          Cluster::banks,
          "volume",
          Cluster::volume,
          "cut",
          Cluster::cut,
          "conductance",
          Cluster::conductance);

  private record Row(
      int cluster,
      long accounts,
      int banks,
      double volume,
      double cut,
      double conductance,
      Map<String, Long> accountsByBank,
      String change,
      List<Integer> from) {}

  /** {@code since} is the clustering that the rows' changes are measured from. */
  private record Page(
      long clustering, boolean stale, @Nullable Long since, int total, List<Row> clusters) {}

  private record One(
      long clustering, boolean stale, @Nullable Long since, @JsonUnwrapped Row row) {}

  private record Query(
      Clustering clustering, @Nullable String kind, @Nullable String change, Sorting sorting) {}

  private final ServedClusterings servedClusterings;

  /** There may be millions of islands, so turning a page must not sort them again. */
  private final Opened<Query, int[]> orders = new Opened<>(this::select);

  ClusterRoutes(ServedClusterings servedClusterings) {
    this.servedClusterings = servedClusterings;
  }

  void add(Api api) {
    api.get(ServedClusterings.PATH + "/clusters", Api.ANALYSIS, this::page);
    api.get(ServedClusterings.PATH + "/clusters/{cluster}", Api.ANALYSIS, this::one);
  }

  private void page(Context request) {
    Paging paging = Paging.of(request);
    ServedClusterings.Picked picked = servedClusterings.pick(request);
    Outcome outcome = servedClusterings.outcome(picked.clustering());
    int[] ids =
        orders.get(
            new Query(
                picked.clustering(),
                Parameters.choice(request, "kind", Set.of(CLUSTER, ISLAND)).orElse(null),
                Parameters.choice(request, "change", Summary.CHANGES).orElse(null),
                Sorting.of(request, COLUMNS.keySet(), CLUSTER)));
    List<Row> rows = paging.rows(ids.length, place -> row(picked, outcome, ids[place]));
    Api.page(
        request,
        rows.size(),
        new Page(picked.id(), picked.stale(), Summary.since(outcome), ids.length, rows));
  }

  private int[] select(Query query) {
    Outcome outcome = servedClusterings.outcome(query.clustering);
    return Room.make(SORTING_BYTES_A_ROW * outcome.clusters().size(), () -> select(query, outcome));
  }

  private static int[] select(Query query, Outcome outcome) {
    int size = outcome.clusters().size();
    int k = Math.min(outcome.k(), size);
    int[] ids =
        IntStream.range(ISLAND.equals(query.kind) ? k : 0, CLUSTER.equals(query.kind) ? k : size)
            .filter(id -> query.change == null || query.change.equals(Summary.change(outcome, id)))
            .toArray();
    ToDoubleFunction<Cluster> column = Objects.requireNonNull(COLUMNS.get(query.sorting.column()));
    return query.sorting.apply(ids, id -> column.applyAsDouble(outcome.clusters().get(id)));
  }

  private void one(Context request) {
    int id = Parameters.number(request, CLUSTER);
    ServedClusterings.Picked picked = servedClusterings.pick(request);
    Outcome outcome = servedClusterings.outcome(picked.clustering());
    servedClusterings.requireCluster(picked, id);
    Api.json(
        request,
        new One(picked.id(), picked.stale(), Summary.since(outcome), row(picked, outcome, id)));
  }

  private Row row(ServedClusterings.Picked picked, Outcome outcome, int id) {
    Cluster cluster = outcome.clusters().get(id);
    return new Row(
        id,
        cluster.accounts(),
        cluster.banks(),
        cluster.volume(),
        cluster.cut(),
        cluster.conductance(),
        cluster.accountsByName(picked.banks()),
        Summary.change(outcome, id),
        outcome.lineage().from(id));
  }
}
