package org.crosscut.site.http;

import io.javalin.http.Context;
import java.util.List;
import java.util.Map;
import org.crosscut.protocol.outcome.Listing;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.protocol.outcome.Trail;
import org.jspecify.annotations.Nullable;

/** The rings that a clustering remembers and does not list. They name no account. */
final class UnlistedRoutes {
  private record Row(
      String id,
      long lastClustering,
      int lastRank,
      long accounts,
      int banks,
      Map<String, Long> accountsByBank,
      @Nullable String mergedInto,
      @Nullable Integer left) {}

  private record Page(long clustering, boolean stale, int total, List<Row> rings) {}

  private final ServedClusterings servedClusterings;

  UnlistedRoutes(ServedClusterings servedClusterings) {
    this.servedClusterings = servedClusterings;
  }

  void add(Api api) {
    api.get(ServedClusterings.PATH + "/unlisted", Api.ANALYSIS, this::page);
  }

  private void page(Context request) {
    Paging paging = Paging.of(request);
    ServedClusterings.Picked picked = servedClusterings.pick(request);
    Outcome outcome = servedClusterings.outcome(picked.clustering());
    List<String> banks = picked.banks();
    int bank = Parameters.choice(request, "bank", banks).map(banks::indexOf).orElse(-1);
    String id = request.queryParam("ring");
    List<Listing> chosen =
        outcome.unlisted().stream()
            .filter(ring -> bank < 0 || ring.accountsAt(bank) > 0)
            .filter(ring -> id == null || ring.trail().id().equalsIgnoreCase(id))
            .toList();
    Map<Trail.Id, Listing> heirs = Listing.heirs(outcome.known());
    List<String> banksEver = outcome.withDeparted(banks);
    List<Row> rows = paging.rows(chosen.size(), i -> row(banksEver, chosen.get(i), heirs));
    Api.page(request, rows.size(), new Page(picked.id(), picked.stale(), chosen.size(), rows));
  }

  private Row row(List<String> banks, Listing ring, Map<Trail.Id, Listing> heirs) {
    Listing heir = heirs.get(ring.trail().ownId());
    return new Row(
        ring.trail().id(),
        ring.round(),
        ring.rank(),
        ring.accounts(),
        ring.banks(),
        ring.accountsByName(banks),
        heir == null ? null : heir.trail().id(),
        heir == null ? null : ring.lost());
  }
}
