package org.crosscut.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.crosscut.client.Failure;
import org.crosscut.client.Folders;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.NodeConfig.Address;
import org.jspecify.annotations.Nullable;

/**
 * Gives a cluster that has one hub a standby. It is listed in cluster.json last, so a command that
 * was cut short can be given again.
 */
public final class NewStandby {
  private static final String SITE = NodeConfig.STANDBY;

  private NewStandby() {}

  /**
   * On real hosts. Its keys are made here if the folder has every other site's authority. Otherwise
   * its own operator makes them, and its certificate comes by {@link SiteKeys#trust}.
   *
   * @param topology from the cluster's list of hosts, with the standby's lines
   * @param site the one that the operator takes the folder to be of, if any
   * @param check may refuse a node's settings, before anything changes
   * @return whether its keys are here
   */
  public static boolean onHosts(
      ClusterFolder folder, Topology topology, @Nullable String site, Consumer<NodeConfig> check) {
    ClusterFile file = ClusterFile.read(folder.path());
    if (file.link() != null) {
      throw new Failure(
          folder.path() + " is a local cluster, which gains a standby by 'up --standby'.");
    }
    if (!topology.banks().containsAll(file.banks())
        || (file.sites().keySet().stream().allMatch(each -> folder.listedBanks(each).isEmpty())
            && !file.banks().equals(topology.banks()))) {
      throw new Failure(
          "the list has the banks %s, but this cluster's are %s."
              .formatted(topology.banks(), file.banks()));
    }
    boolean own =
        file.sites().keySet().stream().allMatch(each -> Files.isDirectory(folder.authority(each)));
    if (site != null && !Files.isDirectory(folder.authority(site)) && !(own && site.equals(SITE))) {
      throw new Failure(
          "%s is not the folder of %s, which needs a new or empty one."
              .formatted(folder.path(), site));
    }
    NewWorkers.configs(folder, file.nodes()).forEach(check);
    folder.locked(() -> add(folder, topology, topology.banks(), own));
    return own;
  }

  /** The lock must be held. {@code banks} are all that have ever joined. */
  static void add(ClusterFolder folder, Topology topology, List<String> banks, boolean withKeys) {
    ClusterFile file = ClusterFile.read(folder.path());
    List<NodeConfig> configs = NewWorkers.configs(folder, file.nodes()).toList();
    if (configs.isEmpty()) {
      throw new Failure(
          "the standby is added to the node.json files in "
              + folder.path()
              + ", and there are none. Copy them back.");
    }
    try {
      if (!file.hubs().contains(SITE)) {
        List<Address> addresses = Objects.requireNonNull(topology.gateways().get(SITE));
        configs.forEach(
            old -> Folders.writeJson(folder.config(old.name()), reaching(old, SITE, addresses)));
        SiteTokens tokens = withKeys ? NewSite.makeKeys(folder, SITE, topology, banks) : null;
        NodeConfig like =
            configs.stream()
                .filter(config -> config.hub().isPresent())
                .findFirst()
                .orElse(configs.getFirst());
        file.withSite(SITE, folder.writeSite(SITE, topology, NewSite.settingsOf(like), tokens))
            .write(folder.path());
      }
      SiteKeys.trust(folder, List.of());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static NodeConfig reaching(NodeConfig old, String site, List<Address> addresses) {
    Map<String, List<Address>> gateways = new LinkedHashMap<>(old.gateways());
    gateways.put(site, addresses);
    return new NodeConfig(
        old.version(),
        old.site(),
        old.name(),
        old.data(),
        old.keys(),
        old.bind(),
        old.banks(),
        old.members(),
        gateways,
        old.link(),
        old.audit(),
        old.capture(),
        old.policy(),
        old.voting(),
        old.temporary());
  }
}
