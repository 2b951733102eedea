package org.crosscut.lab.faults.nemesis;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.SiteClient;
import org.crosscut.lab.faults.history.Fault;

/**
 * Has the two hubs take turns, each time in a running round and for another cause, and strikes a
 * further blow while the promotion is under way.
 */
public record Promotions(long seed, int count) {
  /** What comes before the promotion. A planned one has no cause but itself. */
  private static final List<Fault.Kind> CAUSES =
      List.of(
          Fault.Kind.LONG_CUT, Fault.Kind.PROMOTION, Fault.Kind.LOST_HUB, Fault.Kind.SPLIT_HUBS);

  private static final List<Fault.Kind> BLOWS =
      List.of(
          Fault.Kind.KILL_LEADER,
          Fault.Kind.PAUSE_LEADER,
          Fault.Kind.SHORT_CUT,
          Fault.Kind.KILL_SITE,
          Fault.Kind.EMPTY_DISK);

  private static final Set<String> LAST_STAGES = Set.of("score", "publishing");
  private static final Duration WAIT_FOR_ROUND = Duration.ofSeconds(20);
  private static final int LATEST_CAUSE_MILLIS = 3000;
  private static final int LATEST_BLOW_MILLIS = 1000;

  /** It ends early if a site fails to recover. */
  public void run(Nemesis nemesis) {
    SplittableRandom random = new SplittableRandom(seed);
    ClusterClient cluster = nemesis.bed().cluster().client();
    for (int turn = 0; turn < count; turn++) {
      SiteClient old = cluster.hub();
      String next =
          cluster.file().hubs().stream()
              .filter(hub -> !hub.equals(old.site()))
              .findFirst()
              .orElseThrow();
      List<String> victims = Stream.concat(Stream.of(next), cluster.banks().stream()).toList();
      String victim = victims.get(random.nextBoolean() ? 0 : random.nextInt(1, victims.size()));
      Blow cause = Blow.draw(CAUSES.get(turn % CAUSES.size()), old.site(), random);
      Blow blow = Blow.draw(BLOWS.get(random.nextInt(BLOWS.size())), victim, random);
      Duration delay = Duration.ofMillis(random.nextInt(LATEST_BLOW_MILLIS));
      AtomicBoolean promoted = new AtomicBoolean();
      Runnable promotion =
          () -> promoted.set(nemesis.strikeDuring(() -> nemesis.promote(next), blow, delay));

      awaitMoment(nemesis.bed(), old, random);
      if (!strike(nemesis, cause, promotion) || !promoted.get()) return;
      // So that each hub publishes in its turn.
      RoundWatch rounds = new RoundWatch(cluster.site(next));
      rounds.awaitEnd(rounds.newest() + 1);
    }
  }

  /** A split must end before the promotion can. The other causes last until it has. */
  private static boolean strike(Nemesis nemesis, Blow cause, Runnable promotion) {
    if (cause.kind() == Fault.Kind.PROMOTION) {
      promotion.run();
      return true;
    }
    if (cause.kind() != Fault.Kind.SPLIT_HUBS) return nemesis.strike(cause, promotion);
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      return nemesis.strike(
          cause,
          () -> {
            thread.execute(promotion);
            Tasks.sleep(cause.length());
          });
    }
  }

  /** Half of the turns aim at the commit. */
  private static void awaitMoment(Testbed bed, SiteClient hub, SplittableRandom random) {
    RoundWatch rounds = new RoundWatch(hub);
    boolean atCommit = random.nextBoolean();
    Duration delay = Duration.ofMillis(random.nextInt(LATEST_CAUSE_MILLIS));
    rounds.awaitAfter(rounds.newest(), WAIT_FOR_ROUND);
    if (atCommit) {
      Tasks.await(
          WAIT_FOR_ROUND,
          () -> LAST_STAGES.contains(bed.stage(hub.site(), hub.nodes().getFirst())));
    } else {
      Tasks.sleep(delay);
    }
  }
}
