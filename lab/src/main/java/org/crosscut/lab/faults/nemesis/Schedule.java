package org.crosscut.lab.faults.nemesis;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.crosscut.client.Tasks;
import org.crosscut.lab.faults.history.Fault;

/**
 * Blows that follow from a seed. Those at different sites overlap. A site takes its own one at a
 * time, because a restarting voter must hear from all the others before it counts again.
 */
public record Schedule(List<Step> steps) {
  /** In every 50 blows. Each outage of a whole site holds up all rounds, so those are few. */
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
              Map.entry(Fault.Kind.LONG_CUT, 1)));

  private static final int MEAN_GAP_MILLIS = 2000;

  /** A blow, and how long after the start it falls if its site has recovered from the last. */
  public record Step(Duration at, Blow blow) {}

  /** The first blows are one of each kind, and the rest come by their shares. */
  public static Schedule draw(long seed, int count, List<String> sites) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Fault.Kind> deck = new ArrayList<>(SHARES.keySet());
    Collections.shuffle(deck, random);
    while (deck.size() < count) {
      List<Fault.Kind> more = new ArrayList<>();
      SHARES.forEach((kind, share) -> more.addAll(Collections.nCopies(share, kind)));
      Collections.shuffle(more, random);
      deck.addAll(more);
    }
    List<Step> steps = new ArrayList<>();
    List<String> turns = new ArrayList<>();
    Duration at = Duration.ZERO;
    for (Fault.Kind kind : deck.subList(0, count)) {
      if (turns.isEmpty()) {
        turns.addAll(sites);
        Collections.shuffle(turns, random);
      }
      at = at.plusMillis(random.nextInt(2 * MEAN_GAP_MILLIS));
      steps.add(new Step(at, Blow.draw(kind, turns.removeLast(), random)));
    }
    return new Schedule(steps);
  }

  /** A site that fails to recover is spared the rest of its blows. */
  public void run(Nemesis nemesis) {
    long began = System.nanoTime();
    Map<String, List<Step>> bySite =
        steps.stream().collect(Collectors.groupingBy(step -> step.blow.site()));
    Tasks.map(
        List.copyOf(bySite.values()),
        own -> {
          for (Step step : own) {
            Tasks.sleep(step.at.minusNanos(System.nanoTime() - began));
            if (!nemesis.strike(step.blow)) {
              return false;
            }
          }
          return true;
        });
  }
}
