package org.crosscut.cli;

import java.util.List;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.ingest.Sources;
import org.crosscut.ledger.rows.Profile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "declare",
    description = {
      "Stores what a source's rows mean, for 'ingest --source' and for batches that name it.",
      "--profile replaces what is stored, other options add to it, and none shows it."
    },
    footer = {
      "  crosscut declare demo-cluster core --bank north --profile core.json",
      "  crosscut declare demo-cluster core --bank north --statuses HELD=none"
    })
final class DeclareCommand extends FolderAction {
  @Parameters(index = "1", paramLabel = "SOURCE", description = "A name of your choice.")
  private String source;

  @Option(
      names = "--bank",
      paramLabel = "BANK",
      description = "Where to store it. Default: every bank that DIR has a token for.")
  private @Nullable String bank;

  @Mixin private ProfileFlags declared;

  @Override
  void run(Terminal terminal) {
    Profile given = declared.profile();
    try (ClusterClient cluster = client()) {
      Sources sources = new Sources(cluster, source);
      for (String name : bank == null ? cluster.ownBanks() : List.of(bank)) {
        Profile profile = sources.at(name).orElse(null);
        if (declared.replaces() || !given.equals(Profile.NONE)) {
          profile = sources.store(name, declared.replaces() ? null : profile, given);
        }
        terminal.print(
            "%s at %s: %s",
            source, name, profile == null ? "nothing is declared." : profile.toJson());
      }
    }
  }
}
