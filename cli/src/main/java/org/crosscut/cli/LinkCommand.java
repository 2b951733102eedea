package org.crosscut.cli;

import java.time.Duration;
import java.util.Optional;
import org.crosscut.client.Failure;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.cluster.Link;
import org.crosscut.cluster.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "link",
    description = {
      "Cuts a site of a local cluster off from the others, or heals it.",
      "Its clients can still reach it."
    },
    footer = {
      "  crosscut link demo-cluster north --cut",
      "  crosscut link demo-cluster north --heal"
    })
final class LinkCommand extends FolderAction {

  private static final Duration HEAL_PATIENCE = Duration.ofSeconds(15);

  @Parameters(index = "1", paramLabel = "SITE", description = "A bank, or hub.")
  private String site;

  @Option(names = "--cut", description = "Stop its traffic with other sites.")
  private boolean cut;

  @Option(names = "--heal", description = "Let it pass again.")
  private boolean heal;

  @Override
  void run(Terminal terminal) {
    if (cut == heal) {
      throw new Failure("give either --cut or --heal.");
    }
    try (LocalCluster cluster = localCluster()) {
      Link link = cluster.link();
      if (cut) {
        link.cut(site);
        terminal.print("%s is cut off.", site);
        return;
      }
      link.heal(site);
      // So that a round can be asked for as soon as this returns.
      if (link.cutSites().isEmpty()
          && !Tasks.await(HEAL_PATIENCE, () -> allHear(cluster.client()))) {
        terminal.note("Not all sites hear each other yet; see 'status'.");
      }
      terminal.print("%s is healed.", site);
    }
  }

  private static boolean allHear(ClusterClient cluster) {
    return cluster.statuses().values().stream()
        .flatMap(Optional::stream)
        .allMatch(status -> status.unreachable().isEmpty());
  }
}
