package org.crosscut.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.client.http.SiteClient;
import org.crosscut.net.raft.ReplicatedLog;
import org.crosscut.site.http.NodeStatus;

/** What an operator does when a node's disk, or most of a site's disks, are lost for good. */
public final class Repairs {
  private static final String LOG_FOLDER = "log";

  private Repairs() {}

  /**
   * Starts a node again on an empty disk, and waits until it has caught up.
   *
   * @return where the old disk was set aside
   * @throws Failure unless a majority of the site's voters are ready without it, before anything is
   *     changed
   */
  public static Path replace(LocalCluster cluster, String node, Reporter reporter) {
    ClusterFile file = cluster.client().file();
    if (file.link() == null) {
      throw new Failure(
          cluster.folder().path()
              + " describes real hosts, and nothing was changed. Start the node there on an empty"
              + " data folder.");
    }
    SiteClient site = cluster.client().site(file.siteOf(node));
    if (site.nodes().contains(node)) {
      requireOthersReady(site, node);
    }
    cluster.kill(node);
    Path data = cluster.data(node);
    Path aside = data.resolveSibling("replaced-" + System.currentTimeMillis());
    try {
      if (Files.exists(data)) {
        Files.move(data, aside);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    cluster.launch(node);
    cluster.awaitReady(node, reporter);
    return aside;
  }

  private static void requireOthersReady(SiteClient site, String node) {
    List<String> others = site.nodes().stream().filter(other -> !other.equals(node)).toList();
    if (others.size() < 2) {
      throw new Failure(
          "%s has too few other voters to rebuild %s's log from.".formatted(site.site(), node));
    }
    List<String> unready =
        others.stream()
            .filter(other -> site.status(other).filter(NodeStatus::ready).isEmpty())
            .toList();
    if (others.size() - unready.size() <= site.nodes().size() / 2) {
      String other = unready.getFirst();
      throw new Failure(
          "%s is not ready, and %s may hold the only copy of some transfers. Start %s first."
              .formatted(other, node, other));
    }
  }

  /** Lets a voter vote with whatever its disk holds. It may be running or stopped. */
  public static void overrule(Path dataFolder) throws IOException {
    ReplicatedLog.overrule(dataFolder.resolve(LOG_FOLDER));
  }
}
