package org.crosscut.cli;

import java.util.ArrayList;
import java.util.List;
import org.crosscut.client.http.ClusterClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "promote",
    description = {
      "Makes the hub that stands by the one that publishes, and waits until it has taken over.",
      "The other stands by from then on. A round that it was running is refused, unless a bank serves it."
    },
    footer = {"  crosscut promote demo-cluster", "  crosscut promote demo-cluster hub"})
final class PromoteCommand extends FolderAction {
  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "SITE",
      description = "hub or standby. Name it in scripts, where a second try must change nothing.")
  private @Nullable String site;

  @Option(
      names = "--without",
      split = ",",
      paramLabel = "BANK",
      description =
          "Vouches to SITE that these banks are stopped for good, so that the rest can remove them with 'leave'.")
  private List<String> without = new ArrayList<>();

  @Override
  void run(Terminal terminal) {
    try (ClusterClient cluster = client()) {
      terminal.print("%s publishes.", cluster.hubs().promote(site, without, terminal));
    }
  }
}
