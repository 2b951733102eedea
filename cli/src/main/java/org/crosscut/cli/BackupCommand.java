package org.crosscut.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterFolder;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.backup.Backup;
import org.crosscut.site.http.NodeStatus;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = {
      "Copies all that a running site has acknowledged into a new folder, with checksums.",
      "A bank's has every account id in the clear."
    },
    footer = {
      "  crosscut backup demo-cluster north --out backups/north-monday",
      "  crosscut backup --config /etc/crosscut/node.json --out /mnt/backups/monday"
    })
final class BackupCommand extends Action {
  @Parameters(index = "0", arity = "0..1", paramLabel = "DIR", description = "A local cluster.")
  private @Nullable Path folder;

  @Parameters(index = "1", arity = "0..1", paramLabel = "SITE", description = "A bank, or a hub.")
  private @Nullable String site;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Instead: any one voter, on its own host.")
  private @Nullable Path config;

  @Option(names = "--out", required = true, paramLabel = "OUT", description = "A new folder.")
  private Path out;

  @Override
  void run(Terminal terminal) throws IOException {
    Backup backup = Backup.take(NodeConfig.read(voter()), out);
    terminal.print("%s holds %s.", out, describe(backup));
  }

  static String describe(Backup backup) {
    return "%s as of %s, in %,d files of %,d bytes"
        .formatted(
            backup.site(),
            backup.takenAt().truncatedTo(ChronoUnit.SECONDS),
            backup.files(),
            backup.bytes());
  }

  private Path voter() {
    if (config != null && folder == null) return config;
    if (config != null || folder == null || site == null) {
      throw new Failure("give either DIR and SITE, or --config FILE.");
    }
    try (ClusterClient cluster = ClusterClient.open(folder)) {
      if (cluster.file().link() == null) {
        throw new Failure(
            folder + " describes real hosts. Use --config on one of the site's voters.");
      }
      SiteClient client = cluster.site(site);
      NodeStatus voter =
          client.nodes().stream()
              .flatMap(node -> client.status(node).filter(NodeStatus::ready).stream())
              .min(Comparator.comparing(NodeStatus::leads))
              .orElseThrow(() -> new Failure("no voter of " + site + " is ready. See 'status'."));
      return new ClusterFolder(folder).config(voter.node());
    }
  }
}
