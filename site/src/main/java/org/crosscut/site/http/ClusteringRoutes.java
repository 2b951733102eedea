package org.crosscut.site.http;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import org.crosscut.protocol.control.Clustering;

/** What every site serves about a clustering. None of it names an account. */
public final class ClusteringRoutes {
  private record Summed(long clustering, boolean stale, @JsonUnwrapped Summary summary) {}

  private ClusteringRoutes() {}

  public static void add(Api api, ServedClusterings servedClusterings) {
    Opened<Clustering, Summary> summaries =
        new Opened<>(kept -> Summary.of(servedClusterings.outcome(kept)));
    api.get(
        ServedClusterings.PATH,
        Api.ANALYSIS_OR_ADMIN,
        r -> Api.json(r, servedClusterings.pick(r).manifest()));
    api.get(
        ServedClusterings.PATH + "/summary",
        Api.ANALYSIS,
        request -> {
          ServedClusterings.Picked picked = servedClusterings.pick(request);
          Summary summary = summaries.get(picked.clustering());
          Api.json(request, new Summed(picked.id(), picked.stale(), summary));
        });
    new ClusterRoutes(servedClusterings).add(api);
    new CandidateRoutes(servedClusterings).add(api);
  }
}
