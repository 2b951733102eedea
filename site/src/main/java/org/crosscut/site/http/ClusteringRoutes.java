package org.crosscut.site.http;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Instant;
import java.util.Map;
import java.util.stream.Stream;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.control.Clustering;
import org.crosscut.protocol.control.Grouped;
import org.jspecify.annotations.Nullable;

/** What every site serves about a clustering. None of it names an account. */
public final class ClusteringRoutes {
  private record Summed(long clustering, boolean stale, @JsonUnwrapped Summary summary) {}

  private record Kept(
      long id,
      Instant requestedAt,
      @Nullable String newestDay,
      int k,
      String method,
      String weights,
      long vertices) {
    static Kept of(Manifest m) {
      // Only this site's own cut can have one.
      String newestDay =
          m.cuts().values().stream()
              .flatMap(cut -> Stream.ofNullable(cut.newestDay()))
              .findAny()
              .orElse(null);
      return new Kept(
          m.id(), m.requestedAt(), newestDay, m.k(), m.method(), m.weights(), m.vertices());
    }
  }

  /** The manifest, and what has come since it was published. */
  private record Described(@JsonUnwrapped Manifest manifest, @Nullable Groups groups) {
    record Groups(
        Grouped.State state,
        @JsonUnwrapped Grouped.@Nullable Figures figures,
        @Nullable String reason) {}

    static Described of(ServedClusterings.Picked picked) {
      Grouped own = picked.clustering().files().groups();
      return new Described(
          picked.manifest(),
          own == null ? null : new Groups(own.state(), own.figures(), own.reason()));
    }
  }

  private ClusteringRoutes() {}

  public static void add(Api api, ServedClusterings servedClusterings, Dismissals dismissals) {
    Opened<Clustering, Summary> summaries =
        new Opened<>(kept -> Summary.of(servedClusterings.outcome(kept)));
    api.get(
        "/v1/clusterings",
        Api.ANALYSIS_OR_ADMIN,
        request -> {
          Stream<Manifest> kept =
              servedClusterings.kept(request).reversed().stream().map(Clustering::manifest);
          Api.json(request, Map.of("clusterings", kept.map(Kept::of).toList()));
        });
    api.get(
        ServedClusterings.PATH,
        Api.ANALYSIS_OR_ADMIN,
        r -> Api.json(r, Described.of(servedClusterings.pick(r))));
    api.get(
        ServedClusterings.PATH + "/summary",
        Api.ANALYSIS,
        request -> {
          ServedClusterings.Picked picked = servedClusterings.pick(request);
          Summary summary = summaries.get(picked.clustering());
          Api.json(request, new Summed(picked.id(), picked.stale(), summary));
        });
    new ClusterRoutes(servedClusterings).add(api);
    new CandidateRoutes(servedClusterings, dismissals).add(api);
    new FlowRoutes(servedClusterings, dismissals).add(api);
  }
}
