package org.crosscut.cluster;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.client.http.SiteClient;
import org.crosscut.net.raft.ReplicatedLog;
import org.crosscut.site.http.NodeStatus;
import org.crosscut.upgrade.OldData;
import org.jspecify.annotations.Nullable;

/** Waits for local nodes, and gives up at once if one of them ends. */
record Readiness(ClusterClient client, Processes processes, Reporter reporter) {
  /** Thirty JVMs that share two cores need a good part of this. */
  static final Duration PATIENCE = Duration.ofMinutes(5);

  /** After so long, progress also says what a node waits for. */
  private static final Duration USUAL_WAIT = Duration.ofSeconds(20);

  /** What a node must have reached. */
  enum Goal {
    /** It answers, which is all that it can do while its site has no majority. */
    LISTENING,
    /** It has caught up, or cannot until an operator has dealt with lost or wrong disks. */
    SETTLED,
    /** It has caught up with its site's log. */
    READY,
    /** Its site also hears every other. */
    CONNECTED
  }

  /**
   * Waits for one node after another, which keeps the polling from slowing their start.
   *
   * @throws Failure if a node ends, or does not reach the goal in time
   */
  void await(List<String> nodes, Goal goal, Duration patience) {
    List<ClusterFile.Node> watched =
        ClusterFile.read(client.folder()).nodes().stream()
            .filter(node -> nodes.contains(node.name()))
            .toList();
    long deadline = System.nanoTime() + patience.toNanos();
    for (int done = 0; done < nodes.size(); done++) {
      String node = nodes.get(done);
      String progress = "Starting nodes: %d of %d ready".formatted(done, nodes.size());
      reporter.progress(progress);
      long unusual = System.nanoTime() + USUAL_WAIT.toNanos();
      Supplier<@Nullable String> obstacle =
          () -> {
            watched.forEach(this::requireRunning);
            String found = obstacle(node, goal);
            if (found != null && System.nanoTime() - unusual > 0) {
              reporter.progress("%s. %s: %s".formatted(progress, node, found));
            }
            return found;
          };
      while (!Tasks.await(
          Duration.ofNanos(deadline - System.nanoTime()), () -> obstacle.get() == null)) {
        if (nodes.stream().noneMatch(this::converts)) {
          throw new Failure(
              "%s is running, but after %d s %s. See %s."
                  .formatted(node, patience.toSeconds(), obstacle.get(), processes.log(node)));
        }
        deadline = System.nanoTime() + patience.toNanos();
      }
    }
  }

  /** That takes as long as the ledger is large, and would begin anew if the node were stopped. */
  private boolean converts(String node) {
    SiteClient site = client.site(client.file().siteOf(node));
    return site.nodes().contains(node)
        && site.status(node).filter(status -> status.log().equals(OldData.CONVERTING)).isPresent();
  }

  void requireRunning(ClusterFile.Node node) {
    if (processes.find(node).isEmpty()) {
      throw new Failure(
          "%s ended: %s%nSee %s."
              .formatted(
                  node.name(), processes.lastWords(node.name()), processes.log(node.name())));
    }
  }

  private @Nullable String obstacle(String node, Goal goal) {
    SiteClient site = client.site(client.file().siteOf(node));
    if (!site.nodes().contains(node)) {
      return goal == Goal.LISTENING || isEnlisted(site, node) ? null : "no leader has seen it";
    }
    NodeStatus status = site.status(node).orElse(null);
    if (status == null) {
      return "it does not answer";
    }
    if (goal == Goal.SETTLED && ReplicatedLog.needsAnOperator(status.log())) {
      reporter.note("%s is not ready: %s.".formatted(node, status.log()));
      return null;
    }
    if (goal != Goal.LISTENING && !status.ready()) {
      return "it is not ready (" + status.log() + ")";
    }
    if (goal != Goal.CONNECTED) {
      return null;
    }
    if (!status.unreachable().isEmpty()) {
      return "it cannot reach " + String.join(", ", status.unreachable());
    }
    return isEnlisted(site, node) ? null : "no leader has seen it";
  }

  private static boolean isEnlisted(SiteClient site, String node) {
    return site.findLeader()
        .flatMap(site::status)
        .filter(leader -> leader.vouchesFor(node))
        .isPresent();
  }
}
