package org.crosscut.lab.faults.nemesis;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.cluster.LocalCluster;
import org.crosscut.client.http.Request;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.site.NodeConfig;
import tools.jackson.databind.JsonNode;

/**
 * Takes one node from a round, at moments spread evenly over its length. Undisturbed rounds run in
 * between, to compare with.
 */
public record Sweep(LocalCluster cluster, long seed, int count) {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration POLL = Duration.ofMillis(10);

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
    int slices = Math.ceilDiv(count, TARGETS.size());
    for (int blow = 0; blow < count; blow++) {
      Target target = TARGETS.get(blow % TARGETS.size());
      String site = target.atHub ? NodeConfig.HUB : banks.get(random.nextInt(banks.size()));
      int slice = blow / TARGETS.size();
      long quiet = awaitNextRound();
      double seconds = cluster.client().awaitRound(quiet, Reporter.SILENT).seconds().total();
      long round = awaitNextRound();
      Tasks.sleep(
          Duration.ofMillis((long) (1000 * seconds * (slice + random.nextDouble()) / slices)));
      Runnable untilOver =
          () ->
              Tasks.await(
                  PATIENCE,
                  () ->
                      !newest().path("state").asString().equals("running")
                          || newest().path("id").asLong() > round);
      if (!nemesis.strike(
          new Blow(target.kind, site, Duration.ZERO, random.nextLong()), untilOver)) {
        return;
      }
    }
  }

  private long awaitNextRound() {
    long before = newest().path("id").asLong();
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (newest().path("id").asLong() == before) {
      if (System.nanoTime() - deadline > 0) {
        throw new Failure("no round has begun since round " + before + ".");
      }
      Tasks.sleep(POLL);
    }
    return before + 1;
  }

  private JsonNode newest() {
    return cluster
        .client()
        .hub()
        .send(Request.get("/v1/rounds"))
        .orFail()
        .json()
        .path("rounds")
        .path(0);
  }
}
