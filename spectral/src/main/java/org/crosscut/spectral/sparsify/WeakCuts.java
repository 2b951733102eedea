package org.crosscut.spectral.sparsify;

import java.util.ArrayList;
import java.util.List;

/**
 * A hierarchy of sets of vertices, and the resistance that those which hang on by little add.
 *
 * <p>Two vertices that a cut of weight W separates have a resistance of at least 1/W. The sets come
 * from {@link Boruvka}. Nothing is stored for an edge: most need no look at the hierarchy, and the
 * others climb it from both ends until they meet.
 */
final class WeakCuts {
  /**
   * The least factor from the variance that the filter leaves to a resistance. It covers weak sets
   * that the forest missed, down to a conductance of about its inverse.
   */
  static final float LEAST_SLOWNESS = 300;

  /** Above this conductance, a set adds nothing to its members' local resistances. */
  private static final double WEAK_CONDUCTANCE = 0.5;

  /** At this conductance a set counts half. Above it, measurement finds the set's faults well. */
  private static final double HIDDEN_CONDUCTANCE = 0.07;

  /**
   * Smooth modes add up. A chain of L hops, however thick, has a cut of conductance 1/L, and a
   * resistance of about L times the filter's steps times the variance that the filter leaves.
   */
  private static final double SLOWNESS_A_HOP = SlowModes.STEPS;

  /** How much heavier than a vertex's own edges those of its set may typically be. */
  private static final double TYPICAL_WEIGHT_SLACK = 4;

  /**
   * One round's sets.
   *
   * @param parent the number of each in the next round
   * @param resistance what its cut adds between a member and any other vertex
   * @param toBulk the same towards the bulk; zero for the set with most of the share's entries
   * @param slowness one over the eigenvalue that a slow mode in it is feared to have
   * @param slownessAWeight that, at most, for each unit of a member's mean weight. One vast payment
   *     inside a set makes its volume vast, but its other members no farther.
   */
  private record Level(
      int[] parent, float[] resistance, float[] toBulk, float[] slowness, float[] slownessAWeight) {
    float slowness(int set, float meanWeight) {
      return Math.min(slowness[set], slownessAWeight[set] * meanWeight);
    }
  }

  private final float[] meanWeight;
  private final int[] firstSet;
  private final double allEntries;
  private final List<Level> levels = new ArrayList<>();

  /** Both arrays are by slot. */
  WeakCuts(float[] meanWeight, int[] firstSet, double allEntries) {
    this.meanWeight = meanWeight;
    this.firstSet = firstSet;
    this.allEntries = allEntries;
  }

  /**
   * That of the set with most of the entries, or zero if this rank sees none. What lies outside it
   * may never become one set, as its pieces can join the bulk in the round in which they meet.
   */
  float resistanceOfBulk(Sets sets) {
    for (int set = 0; set < sets.count(); set++) {
      if (isBulk(sets, set)) {
        return resistance(sets.cut(set), sets.volume(set));
      }
    }
    return 0;
  }

  /** {@code beyondBulk} is the largest {@link #resistanceOfBulk} on any rank. */
  void addLevel(Sets sets, int[] parent, float beyondBulk) {
    int count = sets.count();
    Level level =
        new Level(parent, new float[count], new float[count], new float[count], new float[count]);
    for (int set = 0; set < count; set++) {
      double cut = sets.cut(set);
      level.resistance[set] = resistance(cut, sets.volume(set));
      if (!isBulk(sets, set)) {
        level.toBulk[set] = Math.max(level.resistance[set], beyondBulk);
        if (cut > 0) {
          level.slowness[set] = slownessOf(sets.volume(set) / cut);
          level.slownessAWeight[set] = slownessOf(TYPICAL_WEIGHT_SLACK * sets.entries(set) / cut);
        }
      }
    }
    levels.add(level);
  }

  private static float slownessOf(double hops) {
    return (float) Math.min(Float.MAX_VALUE, SLOWNESS_A_HOP * hops);
  }

  private boolean isBulk(Sets sets, int set) {
    return 2 * sets.entries(set) > allEntries;
  }

  /** One over the cut, discounted for a set that is only a little weak. */
  private static float resistance(double cut, double volume) {
    if (cut == 0) {
      return Float.POSITIVE_INFINITY;
    }
    double conductance = cut / volume;
    double part =
        Math.max(0, 1 - conductance / WEAK_CONDUCTANCE) / (1 + conductance / HIDDEN_CONDUCTANCE);
    return (float) (part / cut);
  }

  /** The slow resistance between two neighbours, given their variance in the slow modes. */
  float between(int v, int u, float variance) {
    float weakest = 0;
    float slowness = LEAST_SLOWNESS;
    for (int round = 0, a = firstSet[v], b = firstSet[u]; a != b; round++) {
      Level level = levels.get(round);
      weakest = Math.max(weakest, Math.max(level.resistance[a], level.resistance[b]));
      slowness = Math.max(slowness, level.slowness(a, meanWeight[v]));
      slowness = Math.max(slowness, level.slowness(b, meanWeight[u]));
      a = level.parent[a];
      b = level.parent[b];
    }
    return Math.max(weakest, slowness * variance);
  }

  /**
   * What the cuts add between a vertex and the bulk. It is infinite outside the component, if there
   * is one, that holds most of the entries.
   */
  float toBulk(int slot) {
    float weakest = 0;
    int set = firstSet[slot];
    for (Level level : levels) {
      weakest = Math.max(weakest, level.toBulk[set]);
      set = level.parent[set];
    }
    return weakest;
  }

  /** The factor from a vertex's variance about the mean to a resistance. */
  float slowness(int slot) {
    float slowness = LEAST_SLOWNESS;
    int set = firstSet[slot];
    for (Level level : levels) {
      slowness = Math.max(slowness, level.slowness(set, meanWeight[slot]));
      set = level.parent[set];
    }
    return slowness;
  }
}
