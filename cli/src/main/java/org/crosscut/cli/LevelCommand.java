package org.crosscut.cli;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.crosscut.client.Failure;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.site.http.NodeStatus;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "level",
    description = {
      "Shows each site's level, which says what it stores and sends.",
      "It rises by itself once all of a site's nodes take more. While it is held, they can go back."
    },
    footer = {
      "  crosscut level demo-cluster north --hold",
      "  crosscut level demo-cluster --release"
    })
final class LevelCommand extends FolderAction {
  /** A leader asks its nodes each second. */
  private static final Duration RISING = Duration.ofSeconds(3);

  static final class Word {
    @Option(names = "--hold", description = "Keep it from rising. Do this before the upgrade.")
    private boolean hold;

    @Option(names = "--release", description = "Let it rise. It never falls again.")
    private boolean release;
  }

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "SITE",
      description = "Default: all that DIR has a token for.")
  private @Nullable String site;

  @ArgGroup private Word word = new Word();

  @Override
  void run(Terminal terminal) {
    try (ClusterClient cluster = client()) {
      List<String> sites =
          site != null
              ? List.of(site)
              : cluster.file().sites().keySet().stream().filter(cluster::hasToken).toList();
      if (sites.isEmpty()) throw new Failure(folder + " has no site's token.");
      for (String name : sites) {
        SiteClient client = cluster.site(name);
        if (word.hold || word.release) {
          String path = word.hold ? "/v1/level/hold" : "/v1/level/release";
          client.send(Request.postJson(path, Map.of())).orFail();
        }
        var _ = client.findLeader();
        if (word.release) Tasks.await(RISING, () -> hasRisen(levelAt(client)));
        terminal.print("%s", describe(name, levelAt(client)));
      }
    }
  }

  private static boolean hasRisen(NodeStatus.Level level) {
    return level.site() == level.offered().newest();
  }

  private static NodeStatus.Level levelAt(SiteClient site) {
    NodeStatus status = site.send(Request.get("/v1/status")).orFail().as(NodeStatus.class);
    NodeStatus.Level level = status.level();
    if (level != null) return level;
    throw new Failure(status.node() + " runs " + status.version() + ", which has no levels.");
  }

  /** From a leader's status. */
  static String describe(String site, NodeStatus.Level level) {
    String awaited = String.join(", ", level.awaited());
    return "%s is %sat level %d.%s"
        .formatted(
            site,
            level.held() ? "held " : "",
            level.site(),
            awaited.isEmpty() ? "" : " Behind its leader, or silent: " + awaited + ".");
  }
}
