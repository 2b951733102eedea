package org.crosscut.lab.faults.nemesis;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.crosscut.base.Weighting;
import org.crosscut.client.Reporter;
import org.crosscut.client.http.Request;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.LocalCluster.Lifetime;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.host.HostFaults;
import org.crosscut.lab.faults.host.MadeUpRelease;
import org.crosscut.site.NodeConfig;

/** A local cluster whose disks, clocks and connections can be made to fail. */
public record Testbed(LocalCluster cluster, HostFaults hosts) implements AutoCloseable {
  /** Three ranks and a spare. */
  public static final int WORKERS = 4;

  private static final int VOTERS = 3;

  /** With a window, a wrong clock has something to destroy. */
  private static final String WINDOW = "P30D";

  public static Testbed at(Path folder, String... jvmOptions) {
    HostFaults hosts = new HostFaults(folder.resolve("hosts"));
    String[] options =
        Stream.concat(Stream.of(jvmOptions), Stream.of(hosts.jvmOption(), MadeUpRelease.JVM_OPTION))
            .toArray(String[]::new);
    return new Testbed(LocalCluster.at(folder.resolve("cluster"), Lifetime.OWNED, options), hosts);
  }

  /**
   * Sites of three voters, to which {@link #staff} may add workers.
   *
   * @param large whether every round counts as a large one, which has porters
   */
  public static ClusterSpec spec(List<String> banks, long seed, boolean large) {
    ClusterSpec.Size size = new ClusterSpec.Size(VOTERS, 0);
    NodeConfig.Policy policy =
        new NodeConfig.Policy(
            7, Weighting.AMOUNT, WINDOW, null, large ? 1L : null, null, true, true, null);
    return new ClusterSpec(banks, size, size, 0, true, false, policy, true, Set.of())
        .withHalfApart(seed);
  }

  /** Gives these sites workers, so that their voters no longer compute. */
  public void staff(List<String> sites, Reporter reporter) {
    sites.forEach(site -> cluster.addWorkers(site, WORKERS, reporter));
  }

  public List<String> sites() {
    return List.copyOf(cluster.client().file().sites().keySet());
  }

  /** The sites that have workers. */
  public List<String> staffed() {
    return sites().stream().filter(site -> !workers(site).isEmpty()).toList();
  }

  /** Parts the first bank from the hub and the second from the standby, or joins them again. */
  public void splitHubs(boolean split) {
    List<String> hubs = cluster.client().file().hubs();
    for (int bank = 0; bank < hubs.size(); bank++) {
      int hub = sites().indexOf(hubs.get(bank));
      hosts.setStalled(bank, hub, split);
      hosts.setStalled(hub, bank, split);
    }
  }

  List<String> voters(String site) {
    return cluster.client().site(site).nodes();
  }

  List<String> workers(String site) {
    return cluster.client().file().site(site).workers().stream().map(node -> node.name()).toList();
  }

  /** The site's voters and workers. */
  List<String> nodes(String site) {
    return Stream.concat(voters(site).stream(), workers(site).stream()).toList();
  }

  Optional<ProcessHandle> engineOf(String node) {
    return cluster.process(node).flatMap(own -> own.children().findAny());
  }

  /** What a voter says that its site is doing, or "". */
  String stage(String site, String voter) {
    try {
      Request status = Request.get("/v1/status").withTimeout(Call.TIMEOUT);
      return cluster.client().site(site).ask(voter, status).json().path("stage").asString("");
    } catch (IOException e) {
      return "";
    }
  }

  @Override
  public void close() {
    cluster.close();
  }
}
