package org.crosscut.lab.faults.nemesis;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import org.crosscut.client.Failure;
import org.crosscut.client.Tasks;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.site.NodeConfig;

/**
 * Bursts of blows that follow from a seed. A burst falls on one round, which then gets time to end:
 * under a steady hail little is published, and so little is checked. Blows at different sites
 * overlap. A site takes its own one at a time, because a restarting voter must hear from all the
 * others before it counts again.
 */
public record Schedule(List<List<Step>> bursts) {
  /** How often each comes. An outage of a whole site holds up all rounds, so those are few. */
  private static final Map<Fault.Kind, Integer> SHARES =
      new EnumMap<>(
          Map.ofEntries(
              Map.entry(Fault.Kind.KILL_LEADER, 11),
              Map.entry(Fault.Kind.KILL_FOLLOWER, 7),
              Map.entry(Fault.Kind.PAUSE_LEADER, 6),
              Map.entry(Fault.Kind.PAUSE_FOLLOWER, 5),
              Map.entry(Fault.Kind.EMPTY_DISK, 5),
              Map.entry(Fault.Kind.OLD_DISK, 5),
              Map.entry(Fault.Kind.DAMAGED_DISK, 4),
              Map.entry(Fault.Kind.KILL_MAJORITY, 1),
              Map.entry(Fault.Kind.KILL_SITE, 2),
              Map.entry(Fault.Kind.SHORT_CUT, 3),
              Map.entry(Fault.Kind.LONG_CUT, 1),
              Map.entry(Fault.Kind.HUNG_DISK, 3),
              Map.entry(Fault.Kind.FAILING_DISK, 2),
              Map.entry(Fault.Kind.FAILING_DISKS, 1),
              Map.entry(Fault.Kind.FULL_DISK, 1),
              Map.entry(Fault.Kind.CLOCK_JUMP, 3),
              Map.entry(Fault.Kind.STALL_IN, 1),
              Map.entry(Fault.Kind.STALL_OUT, 1),
              Map.entry(Fault.Kind.LOST_HUB, 1),
              Map.entry(Fault.Kind.KILL_WORKER, 5),
              Map.entry(Fault.Kind.PAUSE_WORKER, 2),
              Map.entry(Fault.Kind.BRIEF_PAUSE, 3),
              Map.entry(Fault.Kind.PART_WORKERS, 3),
              Map.entry(Fault.Kind.SLOW_WORKER, 2),
              Map.entry(Fault.Kind.KILL_PORTER, 4),
              Map.entry(Fault.Kind.PAUSE_PORTER, 2),
              Map.entry(Fault.Kind.KILL_BUSY_WORKER, 5),
              Map.entry(Fault.Kind.BROKEN_ROUTE, 3),
              Map.entry(Fault.Kind.STALL_FOLLOWERS, 3),
              Map.entry(Fault.Kind.SLOW_DISKS, 2),
              Map.entry(Fault.Kind.CANCEL, 2),
              Map.entry(Fault.Kind.KILL_ENGINE, 5)));

  private static final int MOST_BLOWS_A_BURST = 6;
  private static final int LONGEST_GAP_MILLIS = 2000;

  /** No round begins during an outage, and blows should fall then too. */
  private static final Duration WAIT_FOR_ROUND = Duration.ofSeconds(2);

  /** A blow, and the pause before it. It falls later if its site has yet to recover. */
  public record Step(Duration gap, Blow blow) {}

  /**
   * The first blows are one of each kind, and the rest come by their shares. Sites take turns, as
   * far as the kinds fit them. Kinds that are left out change nothing, so a seed that is older than
   * a kind has its schedule again without it.
   *
   * @param staffed the sites that have workers
   */
  public static Schedule draw(
      long seed, int count, Set<Fault.Kind> kinds, List<String> sites, List<String> staffed) {
    Map<Fault.Kind, Integer> shares = new EnumMap<>(SHARES);
    shares.keySet().retainAll(kinds);
    shares.keySet().removeIf(kind -> sites.stream().noneMatch(site -> fits(kind, site, staffed)));
    if (shares.isEmpty()) {
      throw new Failure("those faults need a site with workers, or porters.");
    }
    SplittableRandom random = new SplittableRandom(seed);
    List<Fault.Kind> deck = new ArrayList<>(shares.keySet());
    Collections.shuffle(deck, random);
    while (deck.size() < count) {
      List<Fault.Kind> more = new ArrayList<>();
      shares.forEach((kind, share) -> more.addAll(Collections.nCopies(share, kind)));
      Collections.shuffle(more, random);
      deck.addAll(more);
    }
    List<Step> steps = new ArrayList<>();
    List<String> turns = new ArrayList<>();
    for (Fault.Kind kind : deck.subList(0, count)) {
      Predicate<String> fits = site -> fits(kind, site, staffed);
      if (turns.stream().noneMatch(fits)) {
        List<String> more = new ArrayList<>(sites);
        Collections.shuffle(more, random);
        turns.addAll(more);
      }
      String site = turns.stream().filter(fits).findFirst().orElseThrow();
      turns.remove(site);
      Duration gap = Duration.ofMillis(random.nextInt(LONGEST_GAP_MILLIS));
      steps.add(new Step(gap, Blow.draw(kind, site, random)));
    }
    List<List<Step>> bursts = new ArrayList<>();
    for (int first = 0; first < count; first += bursts.getLast().size()) {
      bursts.add(
          steps.subList(first, Math.min(count, first + 1 + random.nextInt(MOST_BLOWS_A_BURST))));
    }
    return new Schedule(bursts);
  }

  private static boolean fits(Fault.Kind kind, String site, List<String> staffed) {
    return switch (kind) {
      case LOST_HUB, CANCEL -> site.equals(NodeConfig.HUB);
      case KILL_PORTER, PAUSE_PORTER -> site.equals(NodeConfig.HUB) && staffed.contains(site);
      case STALL_IN, STALL_OUT -> !site.equals(NodeConfig.HUB);
      default -> !kind.hitsWorkers() || staffed.contains(site);
    };
  }

  /** The same blows, one every two seconds on average, whatever the rounds do. */
  public Schedule steady() {
    return new Schedule(
        List.of(
            bursts.stream()
                .flatMap(List::stream)
                .map(step -> new Step(step.gap.multipliedBy(2), step.blow))
                .toList()));
  }

  /** A site that fails to recover is spared the rest of its blows. */
  public void run(Nemesis nemesis) {
    RoundWatch rounds = new RoundWatch(nemesis.bed().cluster().client().hub());
    Map<String, CompletableFuture<Boolean>> recovered = new HashMap<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (List<Step> burst : bursts) {
        rounds.awaitAfter(rounds.newest(), WAIT_FOR_ROUND);
        for (Step step : burst) {
          Tasks.sleep(step.gap);
          recovered.compute(
              step.blow.site(),
              (_, last) ->
                  Objects.requireNonNullElse(last, CompletableFuture.completedFuture(true))
                      .thenApplyAsync(whole -> whole && nemesis.strike(step.blow), threads));
        }
        rounds.awaitEnd(rounds.newest());
      }
      recovered.values().forEach(Tasks::result);
    }
  }
}
