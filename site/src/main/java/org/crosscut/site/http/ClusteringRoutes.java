package org.crosscut.site.http;

import io.javalin.http.Context;
import java.util.List;
import org.crosscut.protocol.outcome.Cluster;

/** The manifest and the cluster table, which every site serves. */
public final class ClusteringRoutes {
  private static final int DEFAULT_PAGE_ROWS = 1000;
  private static final int MOST_PAGE_ROWS = 100_000;

  private record Row(
      int cluster, long accounts, int banks, double volume, double cut, double conductance) {
    static Row of(Cluster c) {
      return new Row(c.cluster(), c.accounts(), c.banks(), c.volume(), c.cut(), c.conductance());
    }
  }

  private record Page(long clustering, boolean stale, int total, List<Row> clusters) {}

  private ClusteringRoutes() {}

  public static void add(Api api, Shelf shelf) {
    api.get(Shelf.PATH, Api.ANALYSIS_OR_ADMIN, r -> Api.json(r, shelf.pick(r).manifest()));
    api.get(Shelf.PATH + "/clusters", Api.ANALYSIS, r -> Api.json(r, page(shelf, r)));
  }

  private static Page page(Shelf shelf, Context request) {
    int offset = number(request, "offset", 0);
    int limit = Math.min(number(request, "limit", DEFAULT_PAGE_ROWS), MOST_PAGE_ROWS);
    Shelf.Picked picked = shelf.pick(request);
    List<Cluster> all = shelf.outcome(picked.clustering()).clusters();
    int from = Math.min(offset, all.size());
    List<Cluster> rows = all.subList(from, (int) Math.min(all.size(), (long) from + limit));
    return new Page(picked.id(), picked.stale(), all.size(), rows.stream().map(Row::of).toList());
  }

  private static int number(Context request, String name, int otherwise) {
    String text = request.queryParam(name);
    if (text != null && !text.matches("\\d{1,9}")) {
      throw new ApiError(400, name + " must be a whole number from 0 to 999999999, got " + text);
    }
    return text == null ? otherwise : Integer.parseInt(text);
  }
}
