package org.crosscut.bank.node;

import java.util.List;
import java.util.Objects;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.Payees;
import org.crosscut.ledger.PeerTotals;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.Dealings;
import org.crosscut.site.http.Dealings.Peer;
import org.crosscut.site.node.Voter;

/** What this bank has saved, as of now: its side of its dealings with each bank, and its loads. */
final class ReconciliationRoutes {
  private ReconciliationRoutes() {}

  static void add(Api api, Voter<?, ?, ?> voter, Ledger ledger) {
    NodeConfig config = voter.node().config();
    api.get(
        "/v1/reconciliation",
        Api.ADMIN,
        request -> {
          voter.log().awaitCurrent();
          List<Peer> peers =
              ledger.totals().stream()
                  .map(totals -> peer(config, totals, ledger.provenance().payees(totals.bank())))
                  .toList();
          Api.json(request, new Dealings(config.site(), peers));
        });
    api.get(
        "/v1/loads",
        Api.INGEST,
        request -> {
          voter.log().awaitCurrent();
          String keys = Objects.requireNonNullElse(request.queryParam("old_keys"), "");
          Api.json(request, ledger.holdings(List.of(keys.split(","))));
        });
  }

  private static Peer peer(NodeConfig config, PeerTotals totals, Payees payees) {
    return new Peer(
        config.siteName(totals.bank()),
        totals.ownedRows(),
        totals.ownedAmount(),
        totals.mirroredRows(),
        totals.mirroredAmount(),
        Dealings.Payees.of(payees.ownedRows(), payees.owned()),
        Dealings.Payees.of(payees.mirroredRows(), payees.mirrored()));
  }
}
