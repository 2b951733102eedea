package org.crosscut.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.crosscut.client.Failure;
import org.crosscut.client.Folders;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.site.NodeConfig;

/**
 * Takes a worker out of a cluster's folder, and revokes its certificates. It holds no data, and
 * rounds already do without it.
 */
public final class Retirement {
  private Retirement() {}

  /** Stops a local worker first. One on a real host must have been stopped there. */
  public static void retire(LocalCluster cluster, String worker) {
    ClusterFolder folder = cluster.folder();
    ClusterClient client = cluster.client();
    String site = client.file().siteOf(worker);
    if (client.site(site).nodes().contains(worker)) {
      throw new Failure(worker + " is a voter. See 'remove-voter'.");
    }
    SiteKeys.requireAuthority(folder, site);
    if (client.file().link() != null) {
      cluster.stop(worker);
    } else if (client.site(site).nodes().stream()
        .flatMap(voter -> client.site(site).status(voter).stream())
        .anyMatch(status -> status.vouchesFor(worker))) {
      throw new Failure(worker + " is still running. Stop it on its host first.");
    }
    folder.locked(() -> unlist(folder, site, worker));
  }

  /** The workers that are revoked, and so can never join, but are still listed. */
  static List<String> cutShort(ClusterFolder folder) {
    return ClusterFile.read(folder.path()).sites().entrySet().stream()
        .flatMap(site ->
            site.getValue().workers().stream()
                .map(ClusterFile.Node::name)
                .filter(SiteKeys.retired(folder, site.getKey())::contains))
        .toList();
  }

  /** cluster.json goes last, so that a retirement that was cut short can be run again. */
  static void unlist(ClusterFolder folder, String site, String worker) {
    SiteKeys.revoke(folder, site, worker);
    if (LocalSettings.exist(folder.path())) {
      LocalSettings.read(folder.path()).retiring(worker).write(folder.path());
    }
    ClusterFile file = ClusterFile.read(folder.path());
    ClusterFile.Site old = file.site(site);
    var workers = old.workers().stream().filter(node -> !node.name().equals(worker)).toList();
    var rest = new ClusterFile.Site(old.ca(), old.token(), old.roleTokens(), old.nodes(), workers);
    rest.all().forEach(node -> dropMember(folder.config(node.name()), worker));
    file.withSite(site, rest).write(folder.path());
  }

  private static void dropMember(Path file, String worker) {
    if (!Files.exists(file)) {
      return;
    }
    NodeConfig config = OwnSettings.fileAt(file);
    var members = config.members().stream().filter(node -> !node.name().equals(worker)).toList();
    if (!members.equals(config.members())) {
      Folders.writeJson(file, config.withMembers(members, config.voting()));
    }
  }
}
