package org.crosscut.cli;

import java.util.List;
import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Reconciliation;
import org.crosscut.client.http.Reconciliation.Side;
import org.jspecify.annotations.Nullable;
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
    try (ClusterClient cluster = client().amongMembers()) {
      if (cluster.ownBanks().isEmpty()) {
        throw new Failure("only banks have transfers, and cluster.json has no bank's token.");
      }
      pairs = Reconciliation.fetch(cluster);
    }
    Columns table =
        new Columns("PAYER", "PAYEE", "OWNED", "MIRRORED", "OWNED_SUM", "MIRRORED_SUM", "VERDICT");
    for (Reconciliation pair : pairs) {
      table.add(
          pair.payer(),
          pair.payee(),
          rows(pair.owned()),
          rows(pair.mirrored()),
          sum(pair.owned()),
          sum(pair.mirrored()),
          verdict(pair));
    }
    table.print(terminal);
    long compared = pairs.stream().filter(Reconciliation::hasBothSides).count();
    List<String> differing =
        pairs.stream()
            .filter(pair -> !pair.difference().isEmpty())
            .map(pair -> pair.payer() + " to " + pair.payee())
            .toList();
    if (compared < pairs.size()) {
      terminal.note("Where there is a token for only one bank, compare its side with the other's.");
    }
    if (compared > 0) {
      terminal.print("%d of %d pairs agree.", compared - differing.size(), compared);
    }
    if (check && !differing.isEmpty()) {
      throw new Failure("the banks' feeds do not reconcile: " + String.join(", ", differing) + ".");
    }
    if (check && compared == 0 && !pairs.isEmpty()) {
      throw new Failure("nothing was compared: --check needs the tokens of at least two banks.");
    }
  }

  private static Object rows(@Nullable Side side) {
    return side == null ? "-" : side.rows();
  }

  private static Object sum(@Nullable Side side) {
    return side == null ? "-" : Columns.plain(side.amount());
  }

  private static String verdict(Reconciliation pair) {
    if (!pair.hasBothSides()) {
      return "one side";
    }
    return pair.difference().isEmpty() ? "agree" : pair.difference();
  }
}
