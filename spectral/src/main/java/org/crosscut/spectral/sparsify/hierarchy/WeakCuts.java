package org.crosscut.spectral.sparsify.hierarchy;

import java.util.Objects;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.rows.Locality;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.crosscut.spectral.sparsify.rows.Prefetch;

/**
 * The resistance that the sets of a {@link Hierarchy} add, where they hang on by little.
 *
 * <p>Two vertices that a cut of weight W separates have a resistance of at least 1/W. Nothing is
 * stored for an edge: most need no look at the hierarchy, and the others climb it from both ends
 * until they meet.
 */
public final class WeakCuts {
  /**
   * The least factor from the variance that the filter leaves to a resistance. It covers weak sets
   * that the forest missed, down to a conductance of about its inverse.
   */
  public static final float LEAST_SLOWNESS = 180;

  /** Above this conductance, a set adds nothing to its members' local resistances. */
  private static final double WEAK_CONDUCTANCE = 0.5;

  /** At this conductance a set counts half. Above it, measurement finds the set's faults well. */
  private static final double HIDDEN_CONDUCTANCE = 0.07;

  /**
   * Smooth modes add up. A chain of L hops, however thick, has a cut of conductance 1/L, and a
   * resistance of about L times this times the variance that the filter leaves.
   */
  private static final double SLOWNESS_A_HOP = 12;

  /** How much heavier than a vertex's own edges those of its set may typically be. */
  private static final double TYPICAL_WEIGHT_SLACK = 4;

  /**
   * One round's sets. A climb reads all of a set's figures, so they stand side by side:
   *
   * <ul>
   *   <li>its number in the next round;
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

  private final Locality locality;
  private final int[] firstSet;
  private final long allEntries;
  private final Level[] levels;

  /**
   * By set of the first round, the most that it or any set above it has. Its resistance is that
   * towards the bulk, which is zero for the set with most of the share's entries.
   */
  private final Level worst;

  /** Collective. */
  public WeakCuts(Graph share, Locality locality, Hierarchy hierarchy) {
    this.locality = locality;
    this.firstSet = hierarchy.firstSet();
    this.allEntries = Collectives.sum(share.team(), (long) share.entries());
    hierarchy.weigh(share, locality);
    double[] ofBulk = hierarchy.rounds().stream().mapToDouble(this::resistanceOfBulk).toArray();
    ofBulk = Collectives.reduce(share.team(), ofBulk, Math::max);
    this.levels = new Level[ofBulk.length];
    Level above = null;
    for (int round = ofBulk.length - 1; round >= 0; round--) {
      Sets sets = hierarchy.rounds().get(round);
      levels[round] = level(sets, hierarchy.parents().get(round));
      Level most = towardsBulk(sets, levels[round], (float) ofBulk[round]);
      if (above != null) {
        most.raiseInPlace(above);
      }
      above = most;
    }
    this.worst = Objects.requireNonNull(above);
  }

  /**
   * That of the set with most of the entries, or zero if this rank sees none. What lies outside it
   * may never become one set, as its pieces can join the bulk in the round in which they meet.
   */
  private float resistanceOfBulk(Sets sets) {
    for (int set = 0; set < sets.count(); set++) {
      if (isBulk(sets, set)) {
        return resistance(sets.cut(set), sets.volume(set));
      }
    }
    return 0;
  }

  private Level level(Sets sets, int[] parent) {
    Level level = new Level(parent.length);
    for (int set = 0; set < sets.count(); set++) {
      double cut = sets.cut(set);
      boolean isSlow = cut > 0 && !isBulk(sets, set);
      level.set(
          set,
          parent[set],
          resistance(cut, sets.volume(set)),
          isSlow ? slownessOf(sets.volume(set) / cut) : 0,
          isSlow ? slownessOf(TYPICAL_WEIGHT_SLACK * sets.entries(set) / cut) : 0);
    }
    return level;
  }

  private Level towardsBulk(Sets sets, Level level, float beyondBulk) {
    int[] figures = level.figures.clone();
    for (int set = 0; set < sets.count(); set++) {
      float resistance = isBulk(sets, set) ? 0 : Math.max(level.resistance(set), beyondBulk);
      figures[Level.FIGURES * set + 1] = Float.floatToRawIntBits(resistance);
    }
    return new Level(figures);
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
  public float between(int v, int u, float variance) {
    float weakest = 0;
    float slowness = LEAST_SLOWNESS;
    for (int round = 0, a = firstSet[v], b = firstSet[u]; a != b; round++) {
      Level level = levels[round];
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
        : Math.max(slowness, level.slowness(set, locality.meanWeight(member)));
  }

  /** Brings what {@link #between} first asks about these slots into the cache, and uses them up. */
  public void prefetchInPlace(int[] slots, int count) {
    for (int i = 0; i < count; i++) {
      slots[i] = firstSet[slots[i]];
    }
    Prefetch.rows(levels[0].figures, Level.FIGURES, slots, 0, count);
  }

  /**
   * What the cuts add between a vertex and the bulk. It is infinite outside the component, if there
   * is one, that holds most of the entries.
   */
  public float toBulk(int slot) {
    return worst.resistance(firstSet[slot]);
  }

  /** Brings what is asked about a run of slots into the cache. */
  public void prefetch(int from, int to) {
    Prefetch.rows(worst.figures, Level.FIGURES, firstSet, from, to);
  }

  /** The factor from a vertex's variance about the mean to a resistance. */
  public float slowness(int slot) {
    float slowness = LEAST_SLOWNESS;
    int set = firstSet[slot];
    if (raised(slowness, worst, set, slot) > slowness) {
      for (Level level : levels) {
        slowness = raised(slowness, level, set, slot);
        set = level.parent(set);
      }
    }
    return slowness;
  }

  /**
   * Whether {@link #between} can give an edge of this vertex more than both a harmless resistance
   * and the least slowness do, on account of a set that holds it.
   */
  public boolean isBehindCut(int slot, float harmless) {
    return toBulk(slot) > harmless || slowness(slot) > LEAST_SLOWNESS;
  }
}
