package org.crosscut.bank.flows;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** One account's links, counted by kind. A merchant has far fewer kinds than links. */
final class Crowds {
  private static final int COARSE_STEP = Sizes.STEPS_A_DOUBLING / 4;

  /** All that a link is judged by. */
  record Kind(boolean isIncoming, Dealing.Bulk bulk, int size) {
    static Kind of(Dealing link) {
      return new Kind(link.isIncoming(), link.bulk(), link.size());
    }

    /** Whether it could pass on, or have brought, the money of those days. */
    boolean isInTurnWith(Dealing.Bulk days) {
      return isIncoming ? bulk.first() <= days.last() : bulk.last() >= days.first();
    }

    private Kind coarse(Dealing.Bulk days) {
      return new Kind(isIncoming, days, size - size % COARSE_STEP);
    }
  }

  /**
   * The links in one direction near some days.
   *
   * @param alike those of roughly one size that are {@linkplain Kind#isInTurnWith in turn}
   * @param equal those of them whose sizes are close
   * @param inAnyOrder those of roughly that size, in turn or not
   * @param atOnce those of roughly that size on the very days
   */
  record Crowd(int near, int alike, int equal, int inAnyOrder, int atOnce) {}

  /**
   * Of one kind.
   *
   * @param pairs those that can be followed, each counted under the kind of its last link
   * @param unaskable the links whose other bank cannot be asked
   */
  record Count(int pairs, int unaskable) {
    private Count plus(Count other) {
      return new Count(pairs + other.pairs, unaskable + other.unaskable);
    }
  }

  private final Map<Kind, Count> counts = new HashMap<>();
  private final Map<Kind, Integer> coarseCounts = new HashMap<>();
  private final Map<Kind, Crowd> crowds = new HashMap<>();

  /** Several threads may add, until the first read. */
  synchronized void add(Dealing link, boolean isLast, boolean canAsk) {
    Kind kind = Kind.of(link);
    counts.merge(kind, new Count(canAsk && isLast ? 1 : 0, canAsk ? 0 : 1), Count::plus);
    coarseCounts.merge(kind.coarse(kind.bulk), 1, Integer::sum);
  }

  Set<Map.Entry<Kind, Count>> kinds() {
    return counts.entrySet();
  }

  synchronized Crowd like(Kind kind, Dealing.Bulk near) {
    return crowds.computeIfAbsent(kind.coarse(near), this::crowd);
  }

  private Crowd crowd(Kind around) {
    int near = 0;
    int alike = 0;
    int equal = 0;
    int inAnyOrder = 0;
    int atOnce = 0;
    for (Map.Entry<Kind, Integer> count : coarseCounts.entrySet()) {
      Kind kind = count.getKey();
      if (kind.isIncoming != around.isIncoming
          || kind.bulk.daysFrom(around.bulk) > Scoring.MOST_DAYS_APART) continue;
      near += count.getValue();
      int apart = Math.abs(kind.size - around.size);
      if (!Scoring.areRoughlyAlike(apart)) continue;
      inAnyOrder += count.getValue();
      if (kind.bulk.daysFrom(around.bulk) == 0) atOnce += count.getValue();
      if (!kind.isInTurnWith(around.bulk)) continue;
      alike += count.getValue();
      if (apart <= COARSE_STEP) equal += count.getValue();
    }
    return new Crowd(near, Math.max(1, alike), Math.max(1, equal), inAnyOrder, atOnce);
  }
}
