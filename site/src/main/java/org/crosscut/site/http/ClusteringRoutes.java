package org.crosscut.site.http;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import org.crosscut.protocol.control.Clustering;

/** What every site serves about a clustering. None of it names an account. */
public final class ClusteringRoutes {
  private record Summed(long clustering, boolean stale, @JsonUnwrapped Summary summary) {}

  private ClusteringRoutes() {}

  public static void add(Api api, Shelf shelf) {
    Opened<Clustering, Summary> summaries = new Opened<>(kept -> Summary.of(shelf.outcome(kept)));
    api.get(Shelf.PATH, Api.ANALYSIS_OR_ADMIN, r -> Api.json(r, shelf.pick(r).manifest()));
    api.get(
        Shelf.PATH + "/summary",
        Api.ANALYSIS,
        request -> {
          Shelf.Picked picked = shelf.pick(request);
          Summary summary = summaries.get(picked.clustering());
          Api.json(request, new Summed(picked.id(), picked.stale(), summary));
        });
    new ClusterRoutes(shelf).add(api);
    new CandidateRoutes(shelf).add(api);
  }
}
