package org.crosscut.cli;

import java.time.Duration;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.cluster.ClusterFolder;
import org.crosscut.cluster.SiteTokens;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "rotate-token",
    description = {"Replaces one of a site's tokens, and prints the new one. No node restarts."},
    footer = {
      "  crosscut rotate-token demo-cluster north --role ingest",
      "  crosscut rotate-token demo-cluster hub --grace 0"
    })
final class RotateTokenCommand extends FolderAction {

  @Parameters(index = "1", paramLabel = "SITE", description = "A bank, or hub.")
  private String site;

  @Option(
      names = "--role",
      paramLabel = "ROLE",
      description = "ingest, analysis, admin, or operator (the default), which has all three.")
  private String role = SiteTokens.OPERATOR;

  @Option(
      names = "--grace",
      paramLabel = "TIME",
      description = "How long the old token still works, such as 0, 30m or 7d. Default: 1h.")
  private Duration grace = Duration.ofHours(1);

  @Override
  void run(Terminal terminal) {
    terminal.print("%s", SiteTokens.rotate(new ClusterFolder(folder), site, role, grace));
    if (ClusterFile.read(folder).link() == null) {
      terminal.note(
          "It works once each of %s's voters has its new nodes/NODE/keys/tokens.json."
              .formatted(site));
    }
  }
}
