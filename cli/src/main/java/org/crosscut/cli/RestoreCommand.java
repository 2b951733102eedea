package org.crosscut.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosscut.bank.node.BankNode;
import org.crosscut.base.Levels;
import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.cluster.ClusterFolder;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.backup.Backup;
import org.crosscut.site.node.Home;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = {
      "Checks a backup, and puts it into a stopped voter's empty data folder.",
      "It is for a site that has lost all its disks."
    },
    footer = {
      "  crosscut restore backups/north-monday demo-cluster",
      "  crosscut restore /mnt/backups/monday --config /etc/crosscut/node.json",
      "  crosscut restore /mnt/backups/monday --check"
    })
final class RestoreCommand extends Action {
  @Parameters(index = "0", paramLabel = "BACKUP", description = "The folder that 'backup' made.")
  private Path from;

  @Parameters(index = "1", arity = "0..1", paramLabel = "DIR", description = "A local cluster.")
  private @Nullable Path folder;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Instead: any one voter of that site, on its own host.")
  private @Nullable Path config;

  @Option(names = "--check", description = "Instead: only read it all, and check it.")
  private boolean check;

  @Option(
      names = "--new-keys",
      description =
          "Take it for this cluster's, although the keys that would show that were replaced.")
  private boolean newKeys;

  @Override
  void run(Terminal terminal) throws IOException {
    if (Stream.of(folder != null, config != null, check).filter(given -> given).count() != 1) {
      throw new Failure("give one of DIR, --config FILE and --check.");
    }
    if (check) {
      terminal.print(
          "%s is sound, and holds %s.", from, BackupCommand.describe(Backup.check(from)));
      return;
    }
    NodeConfig voter =
        config != null ? NodeConfig.read(config) : firstVoter(requireNonNull(folder));
    Optional<Boolean> isOwn = newKeys ? Optional.of(true) : isOwn(voter);
    Backup backup = Backup.restore(from, voter, isOwn.orElse(true));
    if (isOwn.isEmpty()) {
      terminal.print(
          "A hub's backup from Crosscut %s does not name its cluster. Make sure that it is this one's.",
          backup.release());
    }
    terminal.print("%s now holds %s.", voter.name(), BackupCommand.describe(backup));
    terminal.print("Next run 'overrule' for each voter of %s, and start them.", backup.site());
    if (backup.predatesLevel()) {
      terminal.print(
          "The site will be held at level %d, until 'crosscut level DIR %s --release'.",
          Math.max(backup.level(), Levels.OFFERED.oldest()), backup.site());
    }
  }

  /** A backup of release 0.5 names no cluster, but a bank's shows which secrets it has had. */
  private Optional<Boolean> isOwn(NodeConfig voter) throws IOException {
    Optional<Home> home = Home.notedIn(from);
    if (home.isPresent()) return Optional.of(home.get().matches(Home.of(voter)));
    return voter.hub().isPresent()
        ? Optional.empty()
        : Optional.of(BankNode.ranWithSecretOf(voter, from));
  }

  private NodeConfig firstVoter(Path cluster) throws IOException {
    ClusterFile file = ClusterFile.read(cluster);
    if (file.link() == null) {
      throw new Failure(
          cluster + " describes real hosts. Use --config on one of the site's voters.");
    }
    List<NodeConfig> voters =
        file.site(Backup.described(from).site()).nodes().stream()
            .map(node -> NodeConfig.read(new ClusterFolder(cluster).config(node.name())))
            .toList();
    for (NodeConfig voter : voters) Backup.requireEmpty(voter);
    return voters.getFirst();
  }
}
