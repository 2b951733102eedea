package org.crosscut.bank.node;

import java.util.List;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.PeerTotals;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.Dealings;
import org.crosscut.site.http.Dealings.Peer;
import org.crosscut.site.node.Voter;

/** {@code GET /v1/reconciliation}: this bank's side of its dealings with each bank, as of now. */
final class ReconciliationRoutes {
  private ReconciliationRoutes() {}

  static void add(Api api, Voter<?, ?, ?> voter, Ledger ledger) {
    NodeConfig config = voter.node().config();
    api.get(
        "/v1/reconciliation",
        Api.ADMIN,
        request -> {
          voter.log().awaitCurrent();
          List<Peer> peers = ledger.totals().stream().map(t -> peer(config, t)).toList();
          Api.json(request, new Dealings(config.site(), peers));
        });
  }

  private static Peer peer(NodeConfig config, PeerTotals totals) {
    return new Peer(
        config.siteName(totals.bank()),
        totals.ownedRows(),
        totals.ownedAmount(),
        totals.mirroredRows(),
        totals.mirroredAmount());
  }
}
