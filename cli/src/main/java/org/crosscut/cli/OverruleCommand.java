package org.crosscut.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.LocalCluster.Lifetime;
import org.crosscut.cluster.Repairs;
import org.crosscut.site.NodeConfig;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "overrule",
    description = {
      "Lets a site go on after most of its disks are lost for good.",
      "Acknowledged transfers may be lost. If one disk is lost, use 'replace' instead."
    },
    footer = {
      "  crosscut overrule demo-cluster north --accept-loss",
      "  crosscut overrule --config /etc/crosscut/node.json --accept-loss"
    })
final class OverruleCommand extends Action {

  @Parameters(index = "0", arity = "0..1", paramLabel = "DIR", description = "A local cluster.")
  private @Nullable Path folder;

  @Parameters(index = "1", arity = "0..1", paramLabel = "SITE", description = "A bank, or hub.")
  private @Nullable String site;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Instead: one voter on a real host. Run it on each of the site's.")
  private @Nullable Path config;

  @Option(
      names = "--accept-loss",
      required = true,
      description = "Confirms that transfers may be lost.")
  private boolean accepted;

  @Override
  void run(Terminal terminal) throws IOException {
    if (!accepted) {
      throw new Failure("nothing was overruled.");
    }
    for (Path data : dataFolders()) {
      Repairs.overrule(data);
    }
    terminal.print("Overruled. Send recent loads again: their keys keep them from doubling.");
  }

  private List<Path> dataFolders() {
    if (config != null && folder == null) {
      NodeConfig node = NodeConfig.read(config);
      if (!node.self().voter()) {
        throw new Failure(node.name() + " is a worker. Run this on each of the site's voters.");
      }
      return List.of(Path.of(node.data()));
    }
    if (config != null || folder == null || site == null) {
      throw new Failure("give either DIR and SITE, or --config FILE.");
    }
    ClusterFile file = ClusterFile.read(folder);
    if (file.link() == null) {
      throw new Failure(
          folder + " describes real hosts. Use --config on each of the site's voters.");
    }
    try (LocalCluster cluster = LocalCluster.at(folder, Lifetime.DETACHED)) {
      return file.site(site).nodes().stream().map(node -> cluster.data(node.name())).toList();
    }
  }
}
