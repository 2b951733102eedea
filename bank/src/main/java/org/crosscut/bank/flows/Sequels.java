package org.crosscut.bank.flows;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The links that best continue one, each of another pair. It sees all links of the account twice,
 * first to count them, so that none is dropped before it has been judged.
 */
final class Sequels {
  /** Added to each joint, since near a watched account less is reason enough. */
  private static final int LENT_POINTS = Scoring.points(1);

  private static final int COARSE_STEP = Sizes.STEPS_A_DOUBLING / 4;

  private record Claim(Dealing link, int points) {}

  private record Kind(boolean isIncoming, int date, int size) {}

  /**
   * The links in one direction near a day.
   *
   * @param alike those of roughly one size that could pass on, or have brought, that day's money
   * @param equal those of them whose sizes are close
   */
  private record Crowd(int near, int alike, int equal) {}

  private final Dealing from;
  private final int most;
  private final boolean standsForItsPair;
  private final List<Dealing> starts = new ArrayList<>();
  private final Map<Kind, Integer> counts = new HashMap<>();
  private final Map<Kind, Crowd> crowds = new HashMap<>();
  private final NavigableSet<Claim> best =
      new TreeSet<>(
          Comparator.comparingInt((Claim claim) -> -claim.points)
              .thenComparing(Claim::link, Dealing.LARGEST_FIRST));

  /** A watched account's link stands for all of its pair's. */
  Sequels(Dealing from, int most, boolean standsForItsPair) {
    this.from = from;
    this.most = most;
    this.standsForItsPair = standsForItsPair;
    starts.add(from);
  }

  /** Each one's links, the best first. */
  static List<List<Dealing>> find(Dealings dealings, List<Sequels> all, Predicate<Dealing> canAsk) {
    Map<Integer, List<Sequels>> at =
        all.stream()
            .filter(one -> one.most > 0)
            .collect(Collectors.groupingBy(one -> one.from.account()));
    dealings.visit(
        at.keySet(),
        (link, _) -> at.getOrDefault(link.account(), List.of()).forEach(one -> one.count(link)));
    dealings.visit(
        at.keySet(),
        (link, _) -> {
          if (canAsk.test(link))
            at.getOrDefault(link.account(), List.of()).forEach(one -> one.judge(link));
        });
    return all.stream().map(Sequels::links).toList();
  }

  private synchronized List<Dealing> links() {
    return best.stream().map(Claim::link).toList();
  }

  private synchronized void count(Dealing link) {
    counts.merge(new Kind(link.isIncoming(), link.date(), coarse(link.size())), 1, Integer::sum);
    if (standsForItsPair && link.pair().equals(from.pair()) && link.date() != from.date()) {
      starts.add(link);
    }
  }

  private static int coarse(int size) {
    return size - size % COARSE_STEP;
  }

  private synchronized void judge(Dealing link) {
    if (link.peer() == from.peer() && link.otherTag() == from.otherTag()) return;
    int points = starts.stream().mapToInt(start -> points(start, link)).max().orElseThrow();
    if (points <= 0) return;
    best.add(new Claim(link, points));
    best.stream()
        .filter(claim -> claim.link.pair().equals(link.pair()))
        .skip(1)
        .toList()
        .forEach(best::remove);
    if (best.size() > most) best.pollLast();
  }

  /** For their joint. Money that is passed on in a like amount always has some. */
  private int points(Dealing start, Dealing next) {
    int days = next.date() - start.date();
    if (Math.abs(days) > Scoring.MOST_DAYS_APART) return 0;
    Crowd crowd =
        crowds.computeIfAbsent(
            new Kind(next.isIncoming(), start.date(), coarse(next.size())), this::crowd);
    int apart = apart(start, next, 1);
    int turn = 0;
    if (start.isIncoming() != next.isIncoming()) {
      turn = (start.isIncoming() ? days : -days) < 0 ? -1 : 1;
      // The money may have been split among them, or gathered from them.
      apart =
          Math.min(
              apart, Math.min(apart(start, next, crowd.equal), apart(start, next, crowd.alike)));
    }
    if (!Scoring.areRoughlyAlike(apart)) return 0;
    int points =
        Scoring.MAIN.joint(turn, apart, Math.abs(days))
            + LENT_POINTS
            - Scoring.points(Scoring.MAIN.crowding(crowd.near));
    return turn == 1 ? Math.max(points, 1) : points;
  }

  private static int apart(Dealing whole, Dealing part, int parts) {
    return Math.abs(part.size() + Sizes.of(parts) - Sizes.of(1) - whole.size());
  }

  private Crowd crowd(Kind around) {
    int near = 0;
    int alike = 0;
    int equal = 0;
    for (Map.Entry<Kind, Integer> count : counts.entrySet()) {
      Kind kind = count.getKey();
      if (kind.isIncoming != around.isIncoming
          || Math.abs(kind.date - around.date) > Scoring.MOST_DAYS_APART) continue;
      near += count.getValue();
      if (kind.isIncoming ? kind.date > around.date : kind.date < around.date) continue;
      int apart = Math.abs(kind.size - around.size);
      if (Scoring.areRoughlyAlike(apart)) alike += count.getValue();
      if (apart <= COARSE_STEP) equal += count.getValue();
    }
    return new Crowd(near, Math.max(1, alike), Math.max(1, equal));
  }
}
