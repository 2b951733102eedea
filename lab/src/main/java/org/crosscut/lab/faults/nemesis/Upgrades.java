package org.crosscut.lab.faults.nemesis;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.crosscut.client.Failure;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.lab.faults.host.MadeUpRelease;
import org.crosscut.site.http.NodeStatus;

/**
 * Takes all sites to the next {@link MadeUpRelease}, {@code count} times over and each at its own
 * pace. A site holds its level and restarts its voters in turn, with a blow while they differ. One
 * then goes back and forth again, and a second blow falls as the level rises.
 */
public record Upgrades(long seed, int count) {
  private static final List<Fault.Kind> BLOWS =
      List.of(
          Fault.Kind.KILL_LEADER,
          Fault.Kind.PAUSE_LEADER,
          Fault.Kind.KILL_ENGINE,
          Fault.Kind.KILL_SITE,
          Fault.Kind.EMPTY_DISK);

  private static final int LATEST_START_MILLIS = 8000;
  private static final int LATEST_BLOW_MILLIS = 1000;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** It ends early if a site fails to recover. */
  public void run(Nemesis nemesis) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int turn = 1; turn <= count; turn++) {
      MadeUpRelease next = new MadeUpRelease(turn);
      List<Site> sites =
          nemesis.bed().sites().stream()
              .map(name -> new Site(nemesis, name, next, random.split()))
              .toList();
      if (Tasks.map(sites, Site::upgrade).contains(false)) return;
      // The next release could not take part in a round of the old level.
      RoundWatch rounds = new RoundWatch(nemesis.bed().cluster().client().hub());
      rounds.awaitEnd(rounds.newest() + 1);
    }
  }

  private record Site(Nemesis nemesis, String name, MadeUpRelease next, SplittableRandom random) {
    boolean upgrade() {
      Tasks.sleep(Duration.ofMillis(random.nextInt(LATEST_START_MILLIS)));
      say("hold");
      AtomicBoolean restarted = new AtomicBoolean();
      Duration delay = Duration.ofMillis(random.nextInt(LATEST_BLOW_MILLIS));
      return nemesis.order(Fault.Kind.HOLD, name, () -> restarted.set(restartAll()))
          && restarted.get()
          && nemesis.strikeDuring(
              () -> nemesis.order(Fault.Kind.RISE, name, this::rise), blow(), delay);
    }

    private boolean restartAll() {
      List<String> voters = nemesis.bed().voters(name);
      String waverer = voters.get(random.nextInt(voters.size()));
      return restart(voters.getFirst(), next)
          && nemesis.strike(blow())
          && voters.stream().skip(1).allMatch(voter -> restart(voter, next))
          && restart(waverer, new MadeUpRelease(next.steps() - 1))
          && restart(waverer, next);
    }

    private boolean restart(String voter, MadeUpRelease release) {
      return nemesis.strike(
          Blow.draw(Fault.Kind.RESTART, name, random),
          _ -> List.of(voter),
          () -> release.install(nemesis.bed().cluster(), voter));
    }

    private void rise() {
      say("release");
      if (!Tasks.await(PATIENCE, () -> client().nodes().stream().allMatch(this::hasRisen))) {
        throw new Failure("its level has not risen");
      }
    }

    private boolean hasRisen(String voter) {
      return client()
          .status(voter)
          .map(NodeStatus::level)
          .filter(at -> at.site() == next.level())
          .isPresent();
    }

    private void say(String word) {
      Request request = Request.postJson("/v1/level/" + word, Map.of());
      client().send(request.withTimeout(Call.TIMEOUT), PATIENCE).orFail();
    }

    private Blow blow() {
      return Blow.draw(BLOWS.get(random.nextInt(BLOWS.size())), name, random);
    }

    private SiteClient client() {
      return nemesis.bed().cluster().client().site(name);
    }
  }
}
