package org.crosscut.cli;

import java.util.List;
import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Reconciliation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "reconcile",
    description = {
      "Compares what each payer's bank owns with what the payee's bank has mirrored.",
      "A difference means that a feed is late or broken."
    },
    footer = {
      "  crosscut reconcile demo-cluster",
      "  crosscut reconcile demo-cluster --check || alert"
    })
final class ReconcileCommand extends FolderAction {
  @Option(names = "--check", description = "Fail if any pair of banks differs.")
  private boolean check;

  @Override
  void run(Terminal terminal) {
    List<Reconciliation> pairs;
    try (ClusterClient cluster = client()) {
      pairs = Reconciliation.fetch(cluster);
    }
    Columns table =
        new Columns("PAYER", "PAYEE", "OWNED", "MIRRORED", "OWNED_SUM", "MIRRORED_SUM", "VERDICT");
    for (Reconciliation pair : pairs) {
      table.add(
          pair.payer(),
          pair.payee(),
          pair.ownedRows(),
          pair.mirroredRows(),
          Columns.plain(pair.ownedAmount()),
          Columns.plain(pair.mirroredAmount()),
          verdict(pair));
    }
    table.print(terminal);
    long differing = pairs.stream().filter(pair -> !pair.agrees()).count();
    terminal.print("%d of %d pairs agree.", pairs.size() - differing, pairs.size());
    if (check && differing > 0) {
      throw new Failure("the banks' feeds do not reconcile.");
    }
  }

  private static String verdict(Reconciliation pair) {
    long gap = pair.ownedRows() - pair.mirroredRows();
    if (gap > 0) {
      return "%s lacks %,d mirrors".formatted(pair.payee(), gap);
    }
    if (gap < 0) {
      return "%s lacks %,d transfers, so the graph does too".formatted(pair.payer(), -gap);
    }
    return pair.agrees() ? "agree" : "amounts differ";
  }
}
