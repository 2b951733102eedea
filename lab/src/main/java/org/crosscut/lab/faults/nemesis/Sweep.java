package org.crosscut.lab.faults.nemesis;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.site.NodeConfig;

/**
 * Takes one node from a round, at moments spread evenly over its length. Undisturbed rounds run in
 * between, to compare with.
 */
public record Sweep(LocalCluster cluster, long seed, int count) {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private record Target(Fault.Kind kind, boolean atHub) {}

  private static final List<Target> TARGETS =
      List.of(
          new Target(Fault.Kind.KILL_FOLLOWER, false), new Target(Fault.Kind.KILL_LEADER, false),
          new Target(Fault.Kind.KILL_LEADER, true), new Target(Fault.Kind.KILL_FOLLOWER, true),
          new Target(Fault.Kind.PAUSE_FOLLOWER, false), new Target(Fault.Kind.PAUSE_LEADER, false));

  /** The node stays away until its round is over, which shows that nobody waited for it. */
  public void run(Nemesis nemesis) {
    SplittableRandom random = new SplittableRandom(seed);
    List<String> banks = cluster.client().banks();
    RoundWatch rounds = new RoundWatch(cluster.client().hub());
    int slices = Math.ceilDiv(count, TARGETS.size());
    for (int blow = 0; blow < count; blow++) {
      Target target = TARGETS.get(blow % TARGETS.size());
      String site = target.atHub ? NodeConfig.HUB : banks.get(random.nextInt(banks.size()));
      int slice = blow / TARGETS.size();
      long quiet = awaitNext(rounds);
      double seconds = cluster.client().awaitRound(quiet, Reporter.SILENT).seconds().total();
      long round = awaitNext(rounds);
      Tasks.sleep(
          Duration.ofMillis((long) (1000 * seconds * (slice + random.nextDouble()) / slices)));
      if (!nemesis.strike(
          new Blow(target.kind, site, Duration.ZERO, random.nextLong()),
          () -> rounds.awaitEnd(round))) {
        return;
      }
    }
  }

  private static long awaitNext(RoundWatch rounds) {
    long before = rounds.newest();
    if (!rounds.awaitAfter(before, PATIENCE)) {
      throw new Failure("no round has begun since round " + before + ".");
    }
    return before + 1;
  }
}
