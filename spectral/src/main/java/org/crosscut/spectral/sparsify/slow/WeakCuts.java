package org.crosscut.spectral.sparsify.slow;

import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * The resistance that the sets of a {@link Hierarchy} add, where they hang on by little.
 *
 * <p>Two vertices that a cut of weight W separates have a resistance of at least 1/W. Nothing is
 * stored for a pair: most need no look at the hierarchy, and the others climb it from both ends
 * until they meet.
 */
final class WeakCuts {
  /**
   * The least factor from the variance that the filter leaves to a resistance. It covers weak sets
   * that the hierarchy missed, down to a conductance of about its inverse.
   */
  static final float LEAST_SLOWNESS = 180;

  /** Above this conductance, a set adds nothing to its members' local resistances. */
  private static final double WEAK_CONDUCTANCE = 0.5;

  /** At this conductance a set counts half. Above it, measurement finds the set's faults well. */
  private static final double HIDDEN_CONDUCTANCE = 0.07;

  /**
   * Smooth modes add up. A chain of L hops, however thick, has a cut of conductance 1/L, and a
   * resistance of about L times this times the variance that the filter leaves.
   */
  private static final double SLOWNESS_A_HOP = 12;

  /** How much heavier than a vertex's own pairs those of its set may typically be. */
  private static final double TYPICAL_WEIGHT_SLACK = 4;

  /** Higher levels have so few sets that they stay in the cache. */
  private static final int LARGE_LEVELS = 3;

  /**
   * One level's sets. A climb reads all of a set's figures, so they stand side by side:
   *
   * <ul>
   *   <li>its number in the next level;
   *   <li>the resistance that its cut adds between a member and any other vertex;
   *   <li>its slowness, which is one over the eigenvalue that a slow mode in it is feared to have;
   *   <li>that, at most, for each unit of a member's mean weight. One vast payment inside a set
   *       makes its volume vast, but its other members no farther.
   * </ul>
   */
  private record Level(int[] figures) {
    private static final int FIGURES = 4;

    Level(int sets) {
      this(new int[Math.multiplyExact(sets, FIGURES)]);
    }

    void set(int set, int parent, float resistance, float slowness, float slownessAWeight) {
      figures[FIGURES * set] = parent;
      figures[FIGURES * set + 1] = Float.floatToRawIntBits(resistance);
      figures[FIGURES * set + 2] = Float.floatToRawIntBits(slowness);
      figures[FIGURES * set + 3] = Float.floatToRawIntBits(slownessAWeight);
    }

    int parent(int set) {
      return figures[FIGURES * set];
    }

    float resistance(int set) {
      return Float.intBitsToFloat(figures[FIGURES * set + 1]);
    }

    float mostSlowness(int set) {
      return Float.intBitsToFloat(figures[FIGURES * set + 2]);
    }

    float slowness(int set, float meanWeight) {
      return Math.min(
          mostSlowness(set), Float.intBitsToFloat(figures[FIGURES * set + 3]) * meanWeight);
    }

    /** Gives each set the larger of each of its figures and its parent's. None is negative. */
    void raiseInPlace(Level above) {
      for (int at = 0; at < figures.length; at += FIGURES) {
        for (int i = 1; i < FIGURES; i++) {
          figures[at + i] = Math.max(figures[at + i], above.figures[FIGURES * figures[at] + i]);
        }
      }
    }
  }

  private final RowSums rows;
  private final int[] firstSet;
  private final Level[] levels;
  private final Forest weakSets = new Forest();

  /** By set of the first level, the smallest weak set that holds it. */
  private final int[] weakSetOf;

  /**
   * By set of the first level, the most that it or any set above it has. Its resistance is that
   * towards the bulk, which is zero for the set with most of the share's entries.
   */
  private final Level worst;

  /** The hierarchy's last level has no set. */
  WeakCuts(Hierarchy hierarchy, RowSums rows) {
    this.rows = rows;
    this.firstSet = hierarchy.into(0);
    List<Sets> sets = Sets.of(hierarchy, rows);
    this.levels = sets.stream().map(WeakCuts::level).toArray(Level[]::new);
    this.weakSetOf = WeakSets.choose(sets, weakSets);
    Level above = new Level(1);
    for (int level = levels.length - 1; level >= 0; level--) {
      Level most = towardsBulk(sets.get(level), levels[level]);
      most.raiseInPlace(above);
      above = most;
    }
    this.worst = above;
    worst.set(Hierarchy.NONE, Hierarchy.NONE, Float.POSITIVE_INFINITY, 0, 0);
  }

  private static Level level(Sets sets) {
    Level level = new Level(sets.count());
    for (int set = Hierarchy.NONE + 1; set < sets.count(); set++) {
      double cut = sets.cut()[set];
      boolean isSlow = cut > 0 && !sets.isBulk(set);
      level.set(
          set,
          sets.parent()[set],
          resistance(cut, sets.volume()[set]),
          isSlow ? slownessOf(sets.volume()[set] / cut) : 0,
          isSlow ? slownessOf(TYPICAL_WEIGHT_SLACK * sets.entries()[set] / cut) : 0);
    }
    return level;
  }

  /**
   * What lies outside the bulk inherits its cut. It may never become one set, as its pieces can
   * join the bulk in the round in which they meet.
   */
  private static Level towardsBulk(Sets sets, Level level) {
    int bulk = sets.count() - 1;
    while (bulk > Hierarchy.NONE && !sets.isBulk(bulk)) {
      bulk--;
    }
    int[] figures = level.figures.clone();
    for (int set = Hierarchy.NONE + 1; set < sets.count(); set++) {
      float resistance =
          set == bulk ? 0 : Magnitudes.max(level.resistance(set), level.resistance(bulk));
      figures[Level.FIGURES * set + 1] = Float.floatToRawIntBits(resistance);
    }
    return new Level(figures);
  }

  private static float slownessOf(double hops) {
    return (float) Math.min(Float.MAX_VALUE, SLOWNESS_A_HOP * hops);
  }

  /** One over the cut, discounted for a set that is only a little weak. */
  static float resistance(double cut, double volume) {
    if (cut == 0) {
      return Float.POSITIVE_INFINITY;
    }
    double conductance = cut / volume;
    double part =
        Math.max(0, 1 - conductance / WEAK_CONDUCTANCE) / (1 + conductance / HIDDEN_CONDUCTANCE);
    return (float) (part / cut);
  }

  /** With no members. */
  Forest weakSets() {
    return weakSets;
  }

  int weakSetOf(int v) {
    return weakSetOf[firstSet[v]];
  }

  /** {@linkplain Touch Touches} the lowest sets of some accounts. The last array is scratch. */
  void touch(int size, int[] accounts, int[] sets) {
    Columns.lookUp(size, firstSet, accounts, sets);
    for (int height = 0; height < Math.min(levels.length, LARGE_LEVELS); height++) {
      int[] figures = levels[height].figures;
      Hoist.arrays(sets, figures);
      for (int i = 0; i < size; i++) {
        sets[i] = figures[Level.FIGURES * sets[i]];
      }
    }
  }

  /** The same for the sets that {@link #slowness} reads first. */
  void touchWorst(int from, int to) {
    Touch.rows(to - from, Arrays.copyOfRange(firstSet, from, to), Level.FIGURES, worst.figures);
  }

  /** The slow resistance between two accounts, given their variance in the slow modes. */
  float between(int v, int u, float variance) {
    float weakest = 0;
    float slowness = LEAST_SLOWNESS;
    for (int height = 0, a = firstSet[v], b = firstSet[u]; a != b; height++) {
      Level level = levels[height];
      weakest = Magnitudes.max(weakest, Magnitudes.max(level.resistance(a), level.resistance(b)));
      slowness = raised(raised(slowness, level, a, v), level, b, u);
      a = level.parent(a);
      b = level.parent(b);
    }
    return Math.max(weakest, slowness * variance);
  }

  /** Few sets are slow, and only those need their member's mean weight. */
  private float raised(float slowness, Level level, int set, int member) {
    return level.mostSlowness(set) <= slowness
        ? slowness
        : Math.max(slowness, level.slowness(set, rows.meanWeight(member)));
  }

  /**
   * What the cuts add between an account and the bulk. It is infinite outside the component, if
   * there is one, that holds most of the entries.
   */
  float toBulk(int v) {
    return worst.resistance(firstSet[v]);
  }

  /** The factor from an account's variance about the mean to a resistance. */
  float slowness(int v) {
    float slowness = LEAST_SLOWNESS;
    int set = firstSet[v];
    if (raised(slowness, worst, set, v) > slowness) {
      for (Level level : levels) {
        slowness = raised(slowness, level, set, v);
        set = level.parent(set);
      }
    }
    return slowness;
  }
}
