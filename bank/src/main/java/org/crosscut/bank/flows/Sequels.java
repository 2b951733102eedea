package org.crosscut.bank.flows;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.crosscut.bank.flows.Crowds.Crowd;
import org.crosscut.bank.flows.Crowds.Kind;
import org.crosscut.base.Parallel;

/**
 * The links that best continue one, each of another pair. The account's links are read twice: to
 * count their kinds, which are then judged, and to fetch a few of the best kinds. So no question
 * costs anything for each link.
 */
final class Sequels {
  /** Added to each joint, since near a watched account less is reason enough. */
  private static final int LENT_POINTS = Scoring.points(1);

  private static final int NO_JOINT = Integer.MIN_VALUE;

  /** In place of points, for parts that could share an amount but are too many to tell. */
  private static final int TOO_MANY = NO_JOINT + 1;

  /** The pairs that lead back, one in each direction. They continue nothing. */
  private static final int PAIRS_BACK = 2;

  private record Claim(Kind kind, Crowds.Count count, int points) {
    static final Comparator<Claim> BEST_FIRST =
        Comparator.comparingInt((Claim one) -> -one.points)
            .thenComparingInt(one -> -one.kind.size())
            .thenComparingInt(one -> -one.kind.bulk().first())
            .thenComparingInt(one -> -one.kind.bulk().last())
            .thenComparing(one -> one.kind.isIncoming());
  }

  private record Place(int account, Kind kind) {}

  private final Dealing from;
  private final int most;
  private final Set<Kind> starts = ConcurrentHashMap.newKeySet();

  /** The links of each of the best kinds, which questions share. */
  private final List<NavigableSet<Dealing>> best = new ArrayList<>();

  private final Set<Gap> passedOver = EnumSet.noneOf(Gap.class);

  private Sequels(Dealing from, int most) {
    this.from = from;
    this.most = most;
    starts.add(Kind.of(from));
  }

  /**
   * Those of each link.
   *
   * @param cut as {@link Dealings#visit}
   * @param standForPairs whether each stands for all links of its pair, as a watched account's does
   */
  static List<Sequels> find(
      BiConsumer<Set<Integer>, Dealings.Visitor> cut,
      List<Dealing> links,
      int most,
      boolean standForPairs,
      Predicate<Dealing> canAsk) {
    List<Sequels> all = links.stream().map(link -> new Sequels(link, most)).toList();
    Map<Integer, Crowds> at = new HashMap<>();
    Map<Dealing.Pair, List<Sequels>> ofPair = new HashMap<>();
    for (Sequels one : all) {
      at.computeIfAbsent(one.from.account(), _ -> new Crowds());
      if (standForPairs) ofPair.computeIfAbsent(one.from.pair(), _ -> new ArrayList<>()).add(one);
    }
    cut.accept(
        at.keySet(),
        (link, isLast) -> {
          Objects.requireNonNull(at.get(link.account())).add(link, isLast, canAsk.test(link));
          ofPair.getOrDefault(link.pair(), List.of()).forEach(one -> one.starts.add(Kind.of(link)));
        });
    Map<Place, NavigableSet<Dealing>> wanted = new ConcurrentHashMap<>();
    Parallel.forEach(
        all.size(),
        i -> all.get(i).choose(Objects.requireNonNull(at.get(links.get(i).account())), wanted));
    cut.accept(
        at.keySet(),
        (link, _) -> {
          NavigableSet<Dealing> kept = wanted.get(new Place(link.account(), Kind.of(link)));
          if (kept == null || !canAsk.test(link)) return;
          synchronized (kept) {
            kept.add(link);
            if (kept.size() > most + 1 + PAIRS_BACK) kept.pollLast();
          }
        });
    return all;
  }

  /** The best first. One over the most says that some are left out. */
  List<Dealing> links() {
    Set<Dealing.Pair> seen = new HashSet<>();
    return best.stream()
        .flatMap(Set::stream)
        .filter(link -> link.peer() != from.peer() || link.otherTag() != from.otherTag())
        .filter(link -> seen.add(link.pair()))
        .limit(most + 1L)
        .toList();
  }

  /** Why links that may continue it are not among the {@link #links}. */
  Set<Gap> passedOver() {
    return passedOver;
  }

  private void choose(Crowds crowds, Map<Place, NavigableSet<Dealing>> wanted) {
    List<Claim> claims = new ArrayList<>();
    for (Map.Entry<Kind, Crowds.Count> kind : crowds.kinds()) {
      int points = NO_JOINT;
      for (Kind start : starts) points = Math.max(points, points(start, kind.getKey(), crowds));
      if (points == TOO_MANY) passedOver.add(Gap.PAYDAY);
      if (points <= TOO_MANY) continue;
      claims.add(new Claim(kind.getKey(), kind.getValue(), points));
      if (kind.getValue().unaskable() > 0) passedOver.add(Gap.UNANSWERED);
    }
    claims.sort(Claim.BEST_FIRST);
    int pairs = 0;
    for (Claim claim : claims) {
      if (pairs > most + PAIRS_BACK) break;
      pairs += claim.count.pairs();
      best.add(
          wanted.computeIfAbsent(
              new Place(from.account(), claim.kind), _ -> new TreeSet<>(Dealing.LARGEST_FIRST)));
    }
  }

  /** For their joint. Money that is passed on in a like amount always has some. */
  private int points(Kind start, Kind next, Crowds crowds) {
    int days = next.bulk().daysFrom(start.bulk());
    if (days > Scoring.MOST_DAYS_APART) return NO_JOINT;
    Crowd crowd = crowds.like(next, start.bulk());
    int apart = apart(start, next, 1);
    int turn = 0;
    if (start.isIncoming() != next.isIncoming()) {
      turn = next.isInTurnWith(start.bulk()) ? 1 : -1;
      // The money may have been split among them, or gathered from them.
      apart =
          Math.min(
              apart,
              Math.min(apart(start, next, crowd.equal()), apart(start, next, crowd.alike())));
    }
    if (!Scoring.areRoughlyAlike(apart)) {
      int some = turn == 1 ? mostThatShare(start, next, crowd) : 0;
      if (some == 0) return NO_JOINT;
      // One run of several is a guess, so it ranks below every joint.
      return isOneOfSeveralRuns(start, next, crowd, some, crowds) ? -days : TOO_MANY;
    }
    int points =
        Scoring.MAIN.joint(turn, apart, days)
            + LENT_POINTS
            - Scoring.points(Scoring.MAIN.crowding(crowd.near()));
    if (turn == 1) return Math.max(points, 1);
    return points > 0 ? points : NO_JOINT;
  }

  /** How many of the parts could share the whole, or 0. */
  private int mostThatShare(Kind whole, Kind part, Crowd parts) {
    for (int some = Math.min(parts.equal(), most); some > 1; some--) {
      if (Scoring.areRoughlyAlike(apart(whole, part, some))) return some;
    }
    return 0;
  }

  /**
   * Whether other sums like the whole explain the rest, if so many parts share it. More parts at
   * once than an account can show are a payday.
   */
  private boolean isOneOfSeveralRuns(Kind whole, Kind part, Crowd parts, int some, Crowds crowds) {
    return some * crowds.like(whole, whole.bulk()).inAnyOrder() >= parts.equal()
        && crowds.like(part, part.bulk()).atOnce() <= most;
  }

  private static int apart(Kind whole, Kind part, int parts) {
    return Math.abs(part.size() + Sizes.of(parts) - Sizes.of(1) - whole.size());
  }
}
