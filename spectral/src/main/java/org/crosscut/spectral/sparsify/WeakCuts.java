package org.crosscut.spectral.sparsify;

import java.util.Arrays;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;

/**
 * Finds sets of vertices that hang on by little, at any scale of weights, and a spanning forest.
 *
 * <p>Two vertices that a cut of weight W separates have a resistance of at least 1/W. The candidate
 * sets are the trees of Bor&#367;vka's algorithm after each of its rounds. It prefers heavy edges
 * whose ends the slow modes do not tell apart, so a weak set tends to be whole before an edge out
 * of it is taken. Only sums of positive weights are used, so nothing cancels: a cut of 1e-15 is
 * found as surely as any other.
 */
final class WeakCuts {
  static final byte OPEN = 0;
  static final byte INSIDE = 1;
  static final byte FOREST = 2;

  /** Above this conductance, a set adds nothing to its members' local resistances. */
  private static final double WEAK_CONDUCTANCE = 0.5;

  /** At this conductance a set counts half. Above it, measurement finds the set's faults well. */
  private static final double HIDDEN_CONDUCTANCE = 0.07;

  /** Covers weak sets that the forest missed, down to a conductance of about its inverse. */
  private static final float LEAST_SLOWNESS = 300;

  /**
   * Smooth modes add up. A chain of L hops, however thick, has a cut of conductance 1/L, and a
   * resistance of about L times the filter's steps times the variance that the filter leaves.
   */
  private static final double SLOWNESS_A_HOP = SlowModes.STEPS;

  /** How much heavier than a vertex's own edges those of its set may typically be. */
  private static final double TYPICAL_WEIGHT_SLACK = 4;

  private static final int NO_KEY = Integer.MIN_VALUE;
  private static final int NO_NAME = -1;

  private final Graph graph;
  private final double[] degree;
  private final float[] meanWeight;
  private final float[] slow;
  private final byte[] state;
  private final double allEntries;

  /** By slot: the resistance of the weakest set so far that holds the vertex. */
  private final float[] weakest;

  /** By slot: the same, among sets that hold at most half of the graph's entries. */
  private final float[] toBulk;

  /** By slot: one over the eigenvalue that a slow mode at the vertex is feared to have. */
  private final float[] slowness;

  /** By slot: the key of the edge by which the vertex's last set left. */
  private final int[] takenKey;

  // By owned vertex: its edges that leave its set, and the best of them.
  private final double[] leaving;
  private final int[] bestKey;
  private final int[] bestName;

  private Sets sets;

  private WeakCuts(Graph graph, double[] degree, float[] slow) {
    this.graph = graph;
    this.degree = degree;
    this.meanWeight = new float[graph.slots()];
    int[] start = graph.start();
    Sweep.rows(graph, v -> meanWeight[v] = (float) (degree[v] / (start[v + 1] - start[v])));
    graph.refresh(meanWeight, 1);
    this.slow = slow;
    this.state = new byte[graph.entries()];
    this.allEntries = Collectives.sum(graph.team(), (double) graph.entries());
    this.weakest = new float[graph.slots()];
    this.toBulk = new float[graph.slots()];
    this.slowness = new float[graph.slots()];
    Arrays.fill(slowness, LEAST_SLOWNESS);
    this.takenKey = new int[graph.slots()];
    this.leaving = new double[graph.owned()];
    this.bestKey = new int[graph.owned()];
    this.bestName = new int[graph.owned()];
    this.sets = Sets.singletons(graph);
  }

  /**
   * Collective.
   *
   * @param slow each entry's variance in the {@link SlowModes}, which becomes its slow resistance
   */
  static WeakCuts findInPlace(Graph graph, double[] degree, float[] slow) {
    WeakCuts cuts = new WeakCuts(graph, degree, slow);
    for (int level = 0; ; level++) {
      int[] set = cuts.sets.numberOfSlot();
      Sweep.rows(graph, (from, to) -> Prefetch.neighbours(graph, from, to, set), cuts::scan);
      if (level > 0) {
        cuts.weighSets();
      }
      if (!cuts.mergeSets()) {
        return cuts;
      }
    }
  }

  /** For each entry, {@link #FOREST} or {@link #INSIDE}. Ties can add to the forest. */
  byte[] state() {
    return state;
  }

  /** Infinite outside the component, if there is one, that holds most of the entries. */
  float[] toBulk() {
    return toBulk;
  }

  /** By slot, the factor from the variance that the filter leaves to a resistance. */
  float[] slowness() {
    return slowness;
  }

  /** Closes the entries that the last merge put inside a set, and ranks the others. */
  private void scan(int v) {
    if (bestName[v] == NO_NAME) {
      return;
    }
    int[] target = graph.target();
    float[] weight = graph.weight();
    int[] set = sets.numberOfSlot();
    double out = 0;
    int best = NO_KEY;
    int name = NO_NAME;
    for (int e = graph.start()[v], end = graph.start()[v + 1]; e < end; e++) {
      if (state[e] != OPEN) {
        continue;
      }
      int u = target[e];
      // A float's bits are nearly its logarithm, so this ranks by weight / slow without overflow.
      int key = Float.floatToRawIntBits(weight[e]) - Float.floatToRawIntBits(slow[e]);
      if (set[u] == set[v]) {
        state[e] = key == takenKey[v] || key == takenKey[u] ? FOREST : INSIDE;
        float inModes = slow[e] * Math.max(slowness[v], slowness[u]);
        slow[e] = Math.max(inModes, Math.max(weakest[v], weakest[u]));
      } else {
        out += weight[e];
        if (key >= best) {
          name = Math.max(key == best ? name : NO_NAME, sets.name(set[u]));
          best = key;
        }
      }
    }
    leaving[v] = out;
    bestKey[v] = best;
    bestName[v] = name;
  }

  private void weighSets() {
    int[] set = sets.numberOfSlot();
    double[] cutHere = new double[sets.count()];
    double[] volumeHere = new double[sets.count()];
    double[] entriesHere = new double[sets.count()];
    for (int v = 0; v < graph.owned(); v++) {
      cutHere[set[v]] += leaving[v];
      volumeHere[set[v]] += degree[v];
      entriesHere[set[v]] += graph.start()[v + 1] - graph.start()[v];
    }
    double[] cut = sets.sum(cutHere);
    double[] volume = sets.sum(volumeHere);
    double[] entries = sets.sum(entriesHere);
    float beyondBulk = resistanceOfBulk(cut, volume, entries);
    Sweep.upTo(
        graph.slots(),
        slot -> weigh(slot, cut[set[slot]], volume[set[slot]], entries[set[slot]], beyondBulk));
  }

  /**
   * That of the set with most of the entries, or zero if there is none yet. What lies outside it
   * may never become one set, as its pieces can join the bulk in the round in which they meet.
   */
  private float resistanceOfBulk(double[] cut, double[] volume, double[] entries) {
    double resistance = 0;
    for (int set = 0; set < cut.length; set++) {
      if (2 * entries[set] > allEntries) {
        resistance = resistance(cut[set], volume[set]);
      }
    }
    return (float) Collectives.max(graph.team(), resistance);
  }

  private void weigh(int slot, double cut, double volume, double entries, float beyondBulk) {
    float resistance = resistance(cut, volume);
    weakest[slot] = Math.max(weakest[slot], resistance);
    if (2 * entries <= allEntries) {
      toBulk[slot] = Math.max(toBulk[slot], Math.max(resistance, beyondBulk));
      if (cut > 0) {
        // One vast payment inside a set makes its volume vast, but its other members no farther.
        double hops = Math.min(volume, TYPICAL_WEIGHT_SLACK * entries * meanWeight[slot]) / cut;
        float feared = (float) Math.min(Float.MAX_VALUE, SLOWNESS_A_HOP * hops);
        slowness[slot] = Math.max(slowness[slot], feared);
      }
    }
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

  /** Each set takes its best edge; ties go to the higher name, which rules out cycles. */
  private boolean mergeSets() {
    int[] set = sets.numberOfSlot();
    int[] keyHere = new int[sets.count()];
    Arrays.fill(keyHere, NO_KEY);
    long open = 0;
    for (int v = 0; v < graph.owned(); v++) {
      keyHere[set[v]] = Math.max(keyHere[set[v]], bestKey[v]);
      open |= bestName[v] != NO_NAME ? 1 : 0;
    }
    if (Collectives.max(graph.team(), open) == 0) {
      return false;
    }
    int[] key = sets.max(keyHere);
    int[] partnerHere = new int[sets.count()];
    Arrays.fill(partnerHere, NO_NAME);
    for (int v = 0; v < graph.owned(); v++) {
      if (bestKey[v] == key[set[v]]) {
        partnerHere[set[v]] = Math.max(partnerHere[set[v]], bestName[v]);
      }
    }
    int[] partner = sets.max(partnerHere);
    Sweep.upTo(partner.length, s -> partner[s] = partner[s] == NO_NAME ? sets.name(s) : partner[s]);
    Sweep.upTo(graph.slots(), slot -> takenKey[slot] = key[set[slot]]);
    sets = sets.merge(partner);
    return true;
  }
}
