package org.crosscut.client.http;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.crosscut.client.Tasks;
import org.crosscut.site.http.Dealings;
import org.crosscut.site.http.Dealings.Peer;

/**
 * The transfers from one bank to another, as each of the two has them. Exact sums never cross a
 * link between sites, so only a client with both banks' tokens can put them side by side.
 */
public record Reconciliation(
    String payer,
    String payee,
    long ownedRows,
    BigDecimal ownedAmount,
    long mirroredRows,
    BigDecimal mirroredAmount) {

  /** Every ordered pair of different banks. */
  public static List<Reconciliation> fetch(ClusterClient cluster) {
    List<String> banks = cluster.banks();
    Request request = Request.get("/v1/reconciliation");
    List<Dealings> reports =
        Tasks.map(banks, bank -> cluster.site(bank).send(request).orFail().as(Dealings.class));
    List<Reconciliation> pairs = new ArrayList<>();
    for (int payer = 0; payer < banks.size(); payer++) {
      for (int payee = 0; payee < banks.size(); payee++) {
        Peer owned = reports.get(payer).with(banks.get(payee));
        Peer mirrored = reports.get(payee).with(banks.get(payer));
        if (payer != payee) {
          pairs.add(
              new Reconciliation(
                  banks.get(payer),
                  banks.get(payee),
                  owned.ownedRows(),
                  owned.ownedAmount(),
                  mirrored.mirroredRows(),
                  mirrored.mirroredAmount()));
        }
      }
    }
    return pairs;
  }

  public boolean agrees() {
    return ownedRows == mirroredRows && ownedAmount.compareTo(mirroredAmount) == 0;
  }
}
