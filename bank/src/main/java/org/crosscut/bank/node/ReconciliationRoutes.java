package org.crosscut.bank.node;

import java.util.List;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.Payees;
import org.crosscut.ledger.PeerTotals;
import org.crosscut.protocol.members.Membership;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.Dealings;
import org.crosscut.site.http.Dealings.Peer;
import org.crosscut.site.node.Voter;

/** What this bank has saved, as of now: its side of its dealings with each bank. */
final class ReconciliationRoutes {
  private ReconciliationRoutes() {}

  static void add(Api api, Voter<?, ?, ?> voter, Ledger ledger) {
    NodeConfig config = voter.node().config();
    api.get(
        "/v1/reconciliation",
        Api.ADMIN,
        request -> {
          voter.log().awaitCurrent();
          Membership members = voter.members();
          List<Peer> peers =
              ledger.totals().stream()
                  .filter(totals -> members.has(totals.bank()))
                  .map(totals -> peer(members, totals, ledger.payees(totals.bank())))
                  .toList();
          Api.json(request, new Dealings(config.site(), peers));
        });
  }

  private static Peer peer(Membership members, PeerTotals totals, Payees payees) {
    return new Peer(
        members.nameOf(totals.bank()),
        totals.ownedRows(),
        totals.ownedAmount(),
        totals.mirroredRows(),
        totals.mirroredAmount(),
        Dealings.Payees.of(payees.ownedRows(), payees.owned()),
        Dealings.Payees.of(payees.mirroredRows(), payees.mirrored()));
  }
}
