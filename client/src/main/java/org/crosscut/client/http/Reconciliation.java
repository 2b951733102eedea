package org.crosscut.client.http;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosscut.client.Tasks;
import org.crosscut.site.http.Dealings;
import org.crosscut.site.http.Dealings.Peer;
import org.jspecify.annotations.Nullable;

/**
 * The transfers from one bank to another, as each of the two has them. Exact sums never cross a
 * link between sites, so only a client with both banks' tokens can put them side by side.
 *
 * @param owned the payer's side; null without that bank's token
 * @param mirrored the payee's, likewise
 */
public record Reconciliation(
    String payer, String payee, @Nullable Side owned, @Nullable Side mirrored) {

  /** What one bank has. */
  public record Side(long rows, BigDecimal amount, Dealings.Payees payees) {}

  /** Every ordered pair of different banks of which at least one can be asked. */
  public static List<Reconciliation> fetch(ClusterClient cluster) {
    Request request = Request.get("/v1/reconciliation");
    Map<String, Dealings> reports = new HashMap<>();
    Tasks.map(
            cluster.ownBanks(),
            bank -> cluster.site(bank).send(request).orFail().as(Dealings.class))
        .forEach(report -> reports.put(report.bank(), report));
    List<Reconciliation> pairs = new ArrayList<>();
    for (String payer : cluster.banks()) {
      for (String payee : cluster.banks()) {
        Dealings from = reports.get(payer);
        Dealings to = reports.get(payee);
        if (!payer.equals(payee) && (from != null || to != null)) {
          pairs.add(
              new Reconciliation(
                  payer,
                  payee,
                  from == null ? null : owned(from.with(payee)),
                  to == null ? null : mirrored(to.with(payer))));
        }
      }
    }
    return pairs;
  }

  private static Side owned(Peer peer) {
    return new Side(peer.ownedRows(), peer.ownedAmount(), peer.ownedPayees());
  }

  private static Side mirrored(Peer peer) {
    return new Side(peer.mirroredRows(), peer.mirroredAmount(), peer.mirroredPayees());
  }

  public boolean hasBothSides() {
    return owned != null && mirrored != null;
  }

  /** How the sides differ; empty if they do not, or there is only one. */
  public String difference() {
    if (owned == null || mirrored == null) {
      return "";
    }
    long gap = owned.rows - mirrored.rows;
    if (gap > 0) {
      return "%s lacks %,d mirrors".formatted(payee, gap);
    }
    if (gap < 0) {
      return "%s lacks %,d transfers, so the graph does too".formatted(payer, -gap);
    }
    if (owned.amount.compareTo(mirrored.amount) != 0) {
      return "amounts differ";
    }
    return owned.payees.rows() == mirrored.payees.rows() && !owned.payees.equals(mirrored.payees)
        ? "%s and %s have different ids for the payees".formatted(payer, payee)
        : "";
  }
}
