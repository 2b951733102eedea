package org.crosscut.cli;

import java.io.IOException;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.lab.feed.Scorer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "score",
    description = {
      "Holds a clustering against the graph that 'feed' sent: its cuts, clusters and rings.",
      "If banks were fed from separate machines, run it with --only on each, then copy the files"
          + " that it names into one DIR/feed and run it there."
    },
    footer = {"  crosscut score cluster", "  crosscut score consortium --only bank3"})
final class ScoreCommand extends FolderAction {
  @Option(names = "--id", description = "The clustering. Default: the latest.")
  private @Nullable Long id;

  @Option(names = "--only", paramLabel = "BANK", description = "Work out only this bank's part.")
  private @Nullable String only;

  @Override
  void run(Terminal terminal) throws IOException {
    try (ClusterClient cluster = client()) {
      long clustering = id == null ? cluster.latestId() : id;
      Scorer scorer = new Scorer(cluster, clustering);
      if (only != null) {
        terminal.print("Wrote %s.", scorer.scoreBank(only));
        return;
      }
      Scorer.Score score = scorer.score();
      terminal.print(
          "Clustering %d labels %,d accounts. Its cuts hold exactly the %,d transfers that were fed.",
          clustering, score.accounts(), score.transfers());
      terminal.print("Adjusted Rand index: %.4f", score.ari());
      terminal.print("Rings found: %d of %d", score.ringsFound(), score.rings());
    }
  }
}
