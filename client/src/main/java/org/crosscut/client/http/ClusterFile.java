package org.crosscut.client.http;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.client.Folders;
import org.crosscut.site.NodeConfig;
import org.jspecify.annotations.Nullable;

/**
 * {@code cluster.json}: this record as JSON, with mode 0600.
 *
 * @param sites the banks in configured order, then the hub and any standby, then the sites that
 *     joined later
 * @param link the link process, which only a local cluster has
 */
public record ClusterFile(Map<String, Site> sites, @Nullable Node link) {
  public static final String NAME = "cluster.json";

  /**
   * One site.
   *
   * @param ca the certificate that verifies the URLs; if relative, to the cluster's folder
   * @param token allows everything at this site; empty or absent if this folder has no access
   * @param roleTokens a token for each single role, to hand out
   * @param nodes the voters, any of which answers HTTP
   * @param workers the nodes that only compute
   */
  public record Site(
      String ca,
      String token,
      Map<String, String> roleTokens,
      List<Node> nodes,
      List<Node> workers) {
    public Site {
      token = Objects.requireNonNullElse(token, "");
      roleTokens = Objects.requireNonNullElse(roleTokens, Map.of());
      workers = Objects.requireNonNullElse(workers, List.of());
    }

    public Stream<Node> all() {
      return Stream.concat(nodes.stream(), workers.stream());
    }
  }

  /**
   * One process.
   *
   * @param url absent if it serves no HTTP
   * @param pid on a local cluster, that of its latest start
   */
  public record Node(String name, @Nullable String url, @Nullable Long pid, String data) {
    Node withPids(Map<String, Long> pids) {
      return new Node(name, url, pids.getOrDefault(name, pid), data);
    }
  }

  public static ClusterFile read(Path folder) {
    if (!Files.exists(folder.resolve(NAME))) {
      throw new Failure(
          "%s holds no %s. Make a cluster with 'crosscut up' or 'crosscut hosts'."
              .formatted(folder, NAME));
    }
    return Folders.readJson(folder.resolve(NAME), ClusterFile.class);
  }

  public void write(Path folder) {
    Folders.writeJson(folder.resolve(NAME), this);
  }

  public List<String> banks() {
    return sites.keySet().stream().filter(site -> !hubs().contains(site)).toList();
  }

  /** The hub, and the standby if there is one. */
  public List<String> hubs() {
    return hubsAmong(sites.keySet());
  }

  /** Of sites in their order, in which a bank that is named standby comes before the hub. */
  public static List<String> hubsAmong(Collection<String> sites) {
    return sites.stream()
        .dropWhile(site -> !site.equals(NodeConfig.HUB))
        .filter(site -> site.equals(NodeConfig.HUB) || site.equals(NodeConfig.STANDBY))
        .toList();
  }

  public Site site(String name) {
    Site site = sites.get(name);
    if (site == null) {
      throw noSuchSite(name, sites.keySet());
    }
    return site;
  }

  /** Every voter and worker, site by site. */
  public List<Node> nodes() {
    return sites.values().stream().flatMap(Site::all).toList();
  }

  /** The name of the site that a node belongs to. */
  public String siteOf(String node) {
    return sites.keySet().stream()
        .filter(site -> site(site).all().anyMatch(each -> each.name.equals(node)))
        .findFirst()
        .orElseThrow(() -> noSuchNode(node));
  }

  public static Failure noSuchSite(String site, Collection<String> sites) {
    return new Failure(
        "there is no site %s. The sites are %s.".formatted(site, String.join(", ", sites)));
  }

  public static Failure noSuchNode(String node) {
    return new Failure("there is no node " + node + "; 'status' lists them.");
  }

  public ClusterFile withSite(String name, Site site) {
    Map<String, Site> changed = new LinkedHashMap<>(sites);
    changed.put(name, site);
    return new ClusterFile(changed, link);
  }

  /** Without the banks of which that holds. */
  public ClusterFile withoutBanks(Predicate<String> gone) {
    Map<String, Site> changed = new LinkedHashMap<>(sites);
    banks().stream().filter(gone).forEach(changed::remove);
    return new ClusterFile(changed, link);
  }

  /** A copy with new process ids for the processes named. */
  public ClusterFile withPids(Map<String, Long> pids) {
    Map<String, Site> changed = new LinkedHashMap<>(sites);
    changed.replaceAll((_, site) ->
        new Site(
            site.ca,
            site.token,
            site.roleTokens,
            site.nodes.stream().map(node -> node.withPids(pids)).toList(),
            site.workers.stream().map(node -> node.withPids(pids)).toList()));
    return new ClusterFile(changed, link == null ? null : link.withPids(pids));
  }
}
