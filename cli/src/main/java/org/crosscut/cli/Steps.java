package org.crosscut.cli;

import java.util.Optional;
import java.util.function.UnaryOperator;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.ingest.Doubts;
import org.crosscut.client.ingest.Ingest;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.OwnSettings;
import org.crosscut.protocol.Manifest;

/** The steps that {@code run} and {@code demo} share with single commands, and what each says. */
final class Steps {
  private Steps() {}

  static void up(LocalCluster cluster, ClusterSpec spec, Terminal terminal) {
    up(cluster, spec, UnaryOperator.identity(), terminal);
  }

  static void up(
      LocalCluster cluster,
      ClusterSpec spec,
      UnaryOperator<OwnSettings> options,
      Terminal terminal) {
    long start = System.nanoTime();
    cluster.up(spec, options, terminal);
    terminal.print(
        "%s and %s are up: %d nodes, in %.1f s.",
        spec.banks().size() == 1 ? "1 bank" : spec.banks().size() + " banks",
        spec.standby() ? "both hubs" : "the hub",
        spec.nodes(),
        secondsSince(start));
  }

  /** Sends the input, and closes it. */
  static void ingest(ClusterClient cluster, Ingest checked, Terminal terminal) {
    ingest(cluster, checked, Doubts.REFUSE, Ingest.DEFAULT_SOURCE, terminal);
  }

  static void ingest(
      ClusterClient cluster, Ingest checked, Doubts doubts, String source, Terminal terminal) {
    long start = System.nanoTime();
    Ingest.Totals totals;
    try (checked) {
      totals = checked.send(cluster, doubts, source);
    }
    terminal.note(totals.fates());
    long rows = totals.owned() + totals.mirrored() + totals.outside();
    if (rows > 0 && totals.savedBefore() == rows && totals.corrected() == 0) {
      terminal.print(
          "All %,d transfers are already saved.%s",
          totals.owned(),
          totals.named() ? "" : " To add them once more, give a new --load-id and --as-new.");
      return;
    }
    terminal.print(
        "Saved %s%,d transfers and %,d mirrors in %.1f s.%s",
        totals.added() < rows ? "%,d new rows of ".formatted(totals.added()) : "",
        totals.owned(),
        totals.mirrored(),
        secondsSince(start),
        ifAny(" Another %,d rows are payments with non-members.", totals.outside())
            + ifAny(" Of these rows, %,d were already saved.", totals.savedBefore())
            + ifAny(" %,d saved rows were corrected or taken back.", totals.corrected())
            + ifAny(
                " %,d rows were left out: no payments, older versions, mirrors that disagree or days too early.",
                totals.skipped()));
  }

  private static String ifAny(String sentence, long rows) {
    return rows == 0 ? "" : sentence.formatted(rows);
  }

  static Manifest round(ClusterClient cluster, RoundRequest request, Terminal terminal) {
    Manifest manifest = cluster.round(request, terminal);
    terminal.print(
        "Published clustering %d: %,d accounts, k = %,d, in %.1f s.",
        manifest.id(), manifest.vertices(), manifest.k(), manifest.seconds().total());
    Manifest.Bytes bytes = manifest.bytes();
    terminal.print(
        "Sites sent each other %,d bytes: %.1f an account, and %.0f%% of the bound.",
        bytes.total(),
        (double) bytes.total() / manifest.vertices(),
        100.0 * bytes.total() / bytes.bound());
    Optional.ofNullable(manifest.solver()).map(Manifest.Solver::warning).ifPresent(terminal::note);
    return manifest;
  }

  private static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }
}
