package org.crosscut.lab.faults.nemesis;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.http.NodeStatus;

/**
 * Strikes a follower that computes, in each stage in turn. Other blows hit the one that stands by
 * just as often. This one is usually rank 0, and speaks through its leader's gateway.
 */
public record StageSweep(LocalCluster cluster, long seed, int count) {
  /** A status can miss a short stage, so it gets a few rounds. The history notes what was hit. */
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private static final Duration POLL = Duration.ofMillis(2);

  private record Target(boolean atHub, String stage) {}

  private static final List<Target> TARGETS =
      Stream.concat(
              Stream.of("build", "resistances", "sample", "solve at hub", "refine", "score at hub")
                  .map(stage -> new Target(false, stage)),
              Stream.of("sparsify", "merge", "regions", "eigenvectors", "labels", "refine at banks")
                  .map(stage -> new Target(true, stage)))
          .toList();

  private enum Way {
    KILL,
    PAUSE_UNTIL_THE_END,
    /** It wakes as it is left out or soon after, with the last attempt's messages still to send. */
    PAUSE_INTO_THE_RETRY
  }

  public void run(Nemesis nemesis) {
    SplittableRandom random = new SplittableRandom(seed);
    List<String> banks = cluster.client().banks();
    RoundWatch rounds = new RoundWatch(cluster.client().hub());
    for (int number = 0; number < count; number++) {
      Target target = TARGETS.get(number % TARGETS.size());
      Way way = Way.values()[(number + number / TARGETS.size()) % Way.values().length];
      Blow blow =
          new Blow(
              way == Way.KILL ? Fault.Kind.KILL_FOLLOWER : Fault.Kind.PAUSE_FOLLOWER,
              target.atHub ? NodeConfig.HUB : banks.get(random.nextInt(banks.size())),
              Duration.ofMillis(random.nextInt(2800, 4200)),
              random.nextLong());
      Runnable meanwhile =
          way == Way.PAUSE_INTO_THE_RETRY
              ? () -> Tasks.sleep(blow.length())
              : () -> rounds.awaitEnd(rounds.newest());
      rounds.awaitEnd(rounds.newest());
      if (!nemesis.strike(blow, leader -> computingIn(target.stage, leader), meanwhile)) {
        return;
      }
    }
  }

  /** Waits for the stage, and names the follower with the lowest rank. */
  private List<String> computingIn(String stage, NodeStatus leader) {
    SiteClient site = cluster.client().site(leader.site());
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    Optional<NodeStatus> seen = site.status(leader.node());
    while (seen.filter(status -> status.stage().equals(stage)).isEmpty()
        && System.nanoTime() - deadline < 0) {
      Tasks.sleep(POLL);
      seen = site.status(leader.node());
    }
    return seen.orElse(leader).team().stream()
        .filter(node -> !node.equals(leader.node()))
        .findFirst()
        .map(List::of)
        .orElseThrow(() -> new Failure("no follower computes for " + leader.node()));
  }
}
