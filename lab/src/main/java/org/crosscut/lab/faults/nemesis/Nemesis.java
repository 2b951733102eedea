package org.crosscut.lab.faults.nemesis;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.crosscut.client.Failure;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.lab.faults.history.HistoryWriter;
import org.crosscut.site.http.NodeStatus;

/** Causes faults in a local cluster, and logs them. Different sites may be struck at once. */
public record Nemesis(LocalCluster cluster, HistoryWriter history, Reporter reporter) {
  private static final Duration RECOVERY_PATIENCE = Duration.ofMinutes(2);

  /** How long a node runs on after its disk was copied. */
  private static final Duration AGEING = Duration.ofSeconds(3);

  /** Returns whether the site recovered with no more help than having its nodes started. */
  public boolean strike(Blow blow) {
    return strike(blow, () -> Tasks.sleep(blow.length()));
  }

  /** Keeps the fault in force while {@code meanwhile} runs. */
  boolean strike(Blow blow, Runnable meanwhile) {
    SplittableRandom random = new SplittableRandom(blow.seed());
    return strike(blow, leader -> victims(blow, leader.node(), random), random, meanwhile);
  }

  /** Strikes the nodes that {@code aim} names, given their leader. It may wait for its moment. */
  boolean strike(Blow blow, Function<NodeStatus, List<String>> aim, Runnable meanwhile) {
    return strike(blow, aim, new SplittableRandom(blow.seed()), meanwhile);
  }

  private boolean strike(
      Blow blow,
      Function<NodeStatus, List<String>> aim,
      SplittableRandom random,
      Runnable meanwhile) {
    long began = history.nowMillis();
    long undone = began;
    List<String> nodes = List.of();
    String stage = null;
    String problem = null;
    try {
      NodeStatus leader = awaitWhole(blow.site());
      nodes = aim.apply(leader);
      if (blow.kind() == Fault.Kind.OLD_DISK) {
        backUp(blow.site(), nodes.getFirst());
      }
      stage = stage(leader);
      began = history.nowMillis();
      cause(blow, nodes, random);
      meanwhile.run();
      undone = history.nowMillis();
      undo(blow, nodes);
      awaitWhole(blow.site());
    } catch (Failure | IOException e) {
      problem = e.getMessage();
    }
    Fault fault =
        new Fault(
            blow.kind(), blow.site(), nodes, began, undone, history.nowMillis(), stage, problem);
    history.add(fault);
    reporter.note(problem == null ? fault.toString() : fault + ": " + problem);
    return problem == null;
  }

  private List<String> victims(Blow blow, String leader, SplittableRandom random) {
    List<String> all = new ArrayList<>(cluster.client().site(blow.site()).nodes());
    Collections.shuffle(all, random);
    return switch (blow.kind()) {
      case KILL_LEADER, PAUSE_LEADER -> List.of(leader);
      case KILL_FOLLOWER, PAUSE_FOLLOWER ->
          all.stream().filter(node -> !node.equals(leader)).limit(1).toList();
      case EMPTY_DISK, OLD_DISK, DAMAGED_DISK -> all.subList(0, 1);
      case KILL_MAJORITY -> all.subList(0, all.size() / 2 + 1);
      case KILL_SITE -> all;
      case SHORT_CUT, LONG_CUT -> List.of();
    };
  }

  private void cause(Blow blow, List<String> nodes, SplittableRandom random) throws IOException {
    switch (blow.kind()) {
      case SHORT_CUT, LONG_CUT -> cluster.link().cut(blow.site());
      case PAUSE_LEADER, PAUSE_FOLLOWER -> nodes.forEach(cluster::pause);
      default -> cluster.kill(nodes.toArray(String[]::new));
    }
    for (String node : nodes) {
      switch (blow.kind()) {
        case EMPTY_DISK -> Folders.delete(cluster.data(node));
        case OLD_DISK -> Disks.restore(cluster.data(node), backup(node));
        case DAMAGED_DISK -> reporter.note("Damaged " + Disks.damage(cluster.data(node), random));
        default -> {}
      }
    }
  }

  private void undo(Blow blow, List<String> nodes) {
    switch (blow.kind()) {
      case SHORT_CUT, LONG_CUT -> cluster.link().heal(blow.site());
      case PAUSE_LEADER, PAUSE_FOLLOWER -> nodes.forEach(cluster::resume);
      default -> nodes.forEach(cluster::launch);
    }
  }

  /** Taking the copy is a fault of its own, and is logged as one. */
  private void backUp(String site, String node) throws IOException {
    Fault.Kind kind =
        awaitWhole(site).node().equals(node) ? Fault.Kind.KILL_LEADER : Fault.Kind.KILL_FOLLOWER;
    long began = history.nowMillis();
    cluster.kill(node);
    Disks.copy(cluster.data(node), backup(node));
    long undone = history.nowMillis();
    cluster.launch(node);
    awaitWhole(site);
    history.add(
        new Fault(kind, site, List.of(node), began, undone, history.nowMillis(), null, null));
    Tasks.sleep(AGEING);
  }

  private Path backup(String node) {
    return cluster.data(node).resolveSibling("backup");
  }

  private String stage(NodeStatus leader) {
    try {
      Reply status =
          cluster.client().site(leader.site()).ask(leader.node(), Request.get("/v1/status"));
      return status.json().path("stage").asString("");
    } catch (IOException e) {
      return "";
    }
  }

  /** Waits until every voter of the site is ready, and returns its leader's status. */
  private NodeStatus awaitWhole(String name) {
    SiteClient site = cluster.client().site(name);
    long deadline = System.nanoTime() + RECOVERY_PATIENCE.toNanos();
    while (true) {
      List<NodeStatus> ready =
          site.nodes().stream()
              .flatMap(node -> site.status(node).stream())
              .filter(NodeStatus::ready)
              .toList();
      Optional<NodeStatus> leader =
          ready.stream().filter(status -> status.leads() && status.down().isEmpty()).findFirst();
      if (ready.size() == site.nodes().size() && leader.isPresent()) {
        return leader.get();
      }
      for (String node : site.nodes()) {
        if (!cluster.isRunning(node)) {
          throw new Failure(node + " ended by itself; see " + cluster.log(node));
        }
      }
      if (System.nanoTime() - deadline > 0) {
        throw new Failure(
            "only %s are ready".formatted(ready.stream().map(NodeStatus::node).toList()));
      }
      Tasks.sleep(Duration.ofMillis(200));
    }
  }
}
