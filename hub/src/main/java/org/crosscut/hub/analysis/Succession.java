package org.crosscut.hub.analysis;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosscut.protocol.outcome.Candidate;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.protocol.outcome.Trail;
import org.crosscut.protocol.wire.RingOverlaps;
import org.jspecify.annotations.Nullable;

/**
 * Says which earlier ring candidate each of tonight's continues, from the banks' counts alone. Two
 * may be the same ring if they share half of the smaller one's accounts. The pairs that share most
 * go first, so the larger part of a ring that splits keeps its id. A pair that is passed over is a
 * merge or a split, and is noted as one.
 *
 * <p>Only <em>witnesses</em> count: the banks that have the earlier round's labels. Any other is
 * taken to have kept as many members as it could.
 */
public final class Succession {
  private final List<Candidate> now;
  private final Outcome earlier;
  private final BitSet witnesses = new BitSet();
  private final Map<Match, Integer> shared = new HashMap<>();

  /** A place in each list of candidates. */
  private record Match(int now, int before) {}

  private Succession(List<Candidate> now, Outcome earlier, List<RingOverlaps> byBank) {
    this.now = now;
    this.earlier = earlier;
    Map<Integer, Integer> placeNow = places(now);
    Map<Integer, Integer> placeBefore = places(earlier.candidates());
    for (int bank = 0; bank < byBank.size(); bank++) {
      if (byBank.get(bank).since() != earlier.round()) continue;
      witnesses.set(bank);
      for (RingOverlaps.Cell cell : byBank.get(bank).cells()) {
        Integer place = placeNow.get(cell.group());
        Integer before = placeBefore.get(cell.other());
        if (place != null && before != null) {
          shared.merge(new Match(place, before), cell.accounts(), Integer::sum);
        }
      }
    }
  }

  /** One trail for each candidate. All are new if there is no earlier outcome. */
  public static List<Trail> of(
      Trail.Night tonight,
      List<Candidate> now,
      @Nullable Outcome earlier,
      List<RingOverlaps> byBank) {
    List<Trail> trails = new ArrayList<>();
    IntStream.rangeClosed(1, now.size()).forEach(rank -> trails.add(Trail.begin(tonight, rank)));
    if (earlier != null) {
      new Succession(now, earlier, byBank).carryOver(trails);
    }
    return trails;
  }

  private static Map<Integer, Integer> places(List<Candidate> candidates) {
    Map<Integer, Integer> places = new HashMap<>();
    candidates.forEach(candidate -> places.put(candidate.group(), places.size()));
    return places;
  }

  private void carryOver(List<Trail> trails) {
    Comparator<Map.Entry<Match, Integer>> bestFirst =
        Map.Entry.<Match, Integer>comparingByValue()
            .reversed()
            .thenComparing(
                Map.Entry::getKey,
                Comparator.comparingInt(Match::now).thenComparingInt(Match::before));
    BitSet continued = new BitSet();
    List<Match> passedOver = new ArrayList<>();
    for (Map.Entry<Match, Integer> entry : shared.entrySet().stream().sorted(bestFirst).toList()) {
      Match match = entry.getKey();
      Candidate is = now.get(match.now);
      Candidate was = earlier.candidates().get(match.before);
      if (2 * entry.getValue() < Math.min(witnessed(is), witnessed(was))) continue;
      if (continued.get(match.before) || trails.get(match.now).earlierRank() > 0) {
        passedOver.add(match);
      } else {
        continued.set(match.before);
        int kept = entry.getValue() + unwitnessed(is, was);
        trails.set(
            match.now,
            trailBefore(match)
                .next(match.before + 1, (int) is.accounts() - kept, (int) was.accounts() - kept));
      }
    }
    for (Match match : passedOver) {
      Trail trail = trails.get(match.now);
      if (!continued.get(match.before)) {
        continued.set(match.before);
        trails.set(match.now, trail.absorbing(trailBefore(match)));
      } else if (trail.earlierRank() == 0 && trail.splitFrom() == null) {
        trails.set(match.now, trail.splittingFrom(trailBefore(match)));
      }
    }
  }

  private Trail trailBefore(Match match) {
    int rank = match.before + 1;
    return earlier.trail(rank).orElse(Trail.begin(new Trail.Night(earlier.round(), null), rank));
  }

  private int witnessed(Candidate candidate) {
    return witnesses.stream().map(bank -> at(candidate, bank)).sum();
  }

  private int unwitnessed(Candidate is, Candidate was) {
    return IntStream.range(0, is.accountsByBank().size())
        .filter(bank -> !witnesses.get(bank))
        .map(bank -> Math.min(at(is, bank), at(was, bank)))
        .sum();
  }

  /** A bank may have joined since the earlier round. */
  private static int at(Candidate candidate, int bank) {
    List<Long> byBank = candidate.accountsByBank();
    return bank < byBank.size() ? Math.toIntExact(byBank.get(bank)) : 0;
  }
}
