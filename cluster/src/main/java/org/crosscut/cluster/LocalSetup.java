package org.crosscut.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.crosscut.base.codec.Sha256;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.net.socket.RawSocket;
import org.crosscut.protocol.members.Membership;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.NodeConfig.Member;

/**
 * Readies a local cluster's folder for {@link LocalCluster#up}.
 *
 * @param repeatable see {@link LocalCluster#repeatable}
 */
record LocalSetup(LocalCluster cluster, ClusterFolder folder, boolean repeatable) {
  private static final Duration START_LIMIT = Duration.ofSeconds(30);

  /** Writes the configuration, unless processes are running on it, and claims its ports. */
  void prepare(
      ClusterSpec spec,
      UnaryOperator<OwnSettings> options,
      List<PortBlock> claims,
      Reporter reporter) {
    if (!folder.isMade()) {
      claims.add(LocalSettings.makeCluster(folder, spec));
      if (repeatable) {
        fixSecrets(spec);
      }
      return;
    }
    for (String worker : Retirement.cutShort(folder)) {
      cluster.stop(worker);
      Retirement.unlist(folder, cluster.file().siteOf(worker), worker);
    }
    LocalSettings old = cluster.settings();
    boolean running = cluster.isAnyRunning();
    Changes.check(
        old.presentSpec(),
        spec.banks().equals(old.spec().banks()) ? spec.withBanks(old.presentSpec().banks()) : spec,
        running);
    Map<String, OwnSettings> before = OwnSettings.in(folder, old.shared());
    Map<String, OwnSettings> own = new LinkedHashMap<>(before);
    own.replaceAll((_, each) -> options.apply(each));
    if (running) {
      if (!own.equals(before)) throw Changes.whileRunning();
      return;
    }
    LocalSettings settings = old.reclaim(spec.withBanks(old.spec().banks()), claims);
    if (settings.basePort() != old.basePort()) {
      reporter.note("The cluster's ports were taken, so it has new ones: see cluster.json.");
    }
    if (spec.standby() && !old.spec().standby()) {
      NewStandby.add(folder, settings.topology(), settings.banks(), true);
      OwnSettings hub = own.get(settings.topology().members(NodeConfig.HUB).getFirst().name());
      for (Member node : settings.topology().members(NodeConfig.STANDBY)) {
        if (hub != null) own.put(node.name(), settings.shared().of(node.name()).withChoicesOf(hub));
      }
    }
    folder.reconfigure(settings.topology(), settings.shared(), own);
    settings.write(folder.path());
    List<String> edited =
        own.keySet().stream()
            .filter(node -> !settings.shared().of(node).equals(own.get(node)))
            .toList();
    if (!edited.isEmpty()) {
      reporter.note("Kept the edits in the node.json of " + String.join(", ", edited) + ".");
    }
  }

  /**
   * Starts what is not running, and adds it to {@code started}. A crowd starts a few nodes at a
   * time, and those that are called before their callers. Otherwise failed calls take the cores
   * that starts need.
   */
  void spawnAll(List<String> started, Reporter reporter) {
    if (cluster.spawn(Link.NAME)) started.add(Link.NAME);
    Topology topology = cluster.settings().topology();
    boolean crowd = Membership.isCrowd(topology.banks().size());
    List<String> nodes = crowd ? cluster.nodes().reversed() : cluster.nodes();
    int atOnce = crowd ? Runtime.getRuntime().availableProcessors() : nodes.size();
    for (int place = 0; place < nodes.size(); place++) {
      if (place >= atOnce) {
        reporter.progress("Starting nodes: %d of %d launched".formatted(place, nodes.size()));
        Member earlier = topology.member(nodes.get(place - atOnce));
        Tasks.await(START_LIMIT, () -> listens(earlier) || !cluster.isRunning(earlier.name()));
      }
      if (cluster.spawn(nodes.get(place))) started.add(nodes.get(place));
    }
  }

  private static boolean listens(Member node) {
    try (RawSocket socket = new RawSocket()) {
      socket.dial(
          new InetSocketAddress(node.host(), node.voter() ? node.httpPort() : node.rpcPort()));
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }

  private void fixSecrets(ClusterSpec spec) {
    for (String bank : spec.banks()) {
      byte[] secret = new Sha256().add(bank).hex().getBytes(US_ASCII);
      cluster.settings().topology().members(bank).stream()
          .filter(Member::voter)
          .map(voter -> folder.keys(voter.name()).resolve(NodeConfig.SECRET_FILE))
          .forEach(file -> Folders.writePrivate(file, secret));
    }
  }
}
