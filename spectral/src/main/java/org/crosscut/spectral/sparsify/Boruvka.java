package org.crosscut.spectral.sparsify;

import java.util.Arrays;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;

/**
 * Bor&#367;vka's algorithm, which gives a spanning forest and the sets that {@link WeakCuts}
 * weighs: its trees after each round.
 *
 * <p>It prefers heavy edges whose ends the slow modes do not tell apart, so a weak set tends to be
 * whole before an edge out of it is taken. Ties go to the higher name, which rules out cycles. Only
 * sums of positive weights are used, so nothing cancels: a cut of 1e-15 is found as surely as any
 * other.
 */
final class Boruvka {
  /** Makes every key positive. */
  private static final int KEY_BIAS = 1 << Character.SIZE;

  private final Graph share;
  private final Locality locality;
  private final char[] variance;
  private final Pointers pointers;
  private final Forest forest;

  /** By slot, the number of its set in the present round. */
  private final int[] set;

  // By owned vertex: the weight that leaves its set, and the key of the best such edge above the
  // number of the set that it leads to.
  private final float[] leaving;
  private final long[] best;

  /** The owned vertices that may still have an edge out of their sets. */
  private final int[] open;

  private int openCount;

  /** {@code variance} is that of {@link SlowModes#acrossEdges}. */
  Boruvka(Graph share, Locality locality, char[] variance) {
    this.share = share;
    this.locality = locality;
    this.variance = variance;
    this.pointers = new Pointers(share);
    this.forest = new Forest(share);
    this.set = new int[share.slots()];
    this.leaving = new float[share.owned()];
    this.best = new long[share.owned()];
    this.open = new int[share.owned()];
  }

  /** Runs all rounds. Collective. */
  WeakCuts run() {
    double allEntries = Collectives.sum(share.team(), (double) share.entries());
    Sets sets = joinVertices();
    WeakCuts cuts = new WeakCuts(locality.meanWeight(), set.clone(), allEntries);
    while (true) {
      scanOpenRows();
      addOpenRows(sets);
      double[] volume = new double[sets.count()];
      double[] entries = new double[sets.count()];
      Arrays.setAll(volume, sets::volume);
      Arrays.setAll(entries, sets::entries);
      sets.settle(pointers);
      markChosenEdges(sets);
      int[] parent = sets.roots();
      Sets next = Sets.numberInPlace(share, parent);
      double[] here = {cuts.resistanceOfBulk(sets), openCount};
      double[] anywhere = Collectives.reduce(share.team(), here, Math::max);
      cuts.addLevel(sets, parent, (float) anywhere[0]);
      if (anywhere[1] == 0) {
        forest.finish();
        return cuts;
      }
      for (int child = 0; child < parent.length; child++) {
        next.add(parent[child], 0, volume[child], entries[child], Sets.NO_CHOICE);
      }
      Sweep.slots(
          share,
          (from, to) -> {
            for (int slot = from; slot < to; slot++) {
              set[slot] = parent[set[slot]];
            }
          });
      sets = next;
    }
  }

  /** Ties can add to it. */
  Forest forest() {
    return forest;
  }

  /** The first round, in which each vertex is a set and needs nobody else's word to choose. */
  private Sets joinVertices() {
    int[] members = new int[share.owned()];
    int[] partners = new int[share.owned()];
    int[] chosen = new int[share.owned()];
    Sweep.rows(
        share,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            members[v] = share.globalId(v);
            chosen[v] = bestEntry(v);
            partners[v] = chosen[v] < 0 ? members[v] : share.globalId(share.target()[chosen[v]]);
          }
        });
    System.arraycopy(pointers.roots(members, partners), 0, set, 0, share.owned());
    for (int v = 0; v < share.owned(); v++) {
      if (set[v] != members[v]) {
        forest.add(v, chosen[v]);
      }
    }
    share.refresh(set);
    Sets sets = Sets.numberInPlace(share, set);
    for (int v = 0; v < share.owned(); v++) {
      int entries = share.start()[v + 1] - share.start()[v];
      sets.add(set[v], 0, locality.degree()[v], entries, Sets.NO_CHOICE);
      open[openCount] = v;
      openCount += (1 - entries) >>> 31;
    }
    return sets;
  }

  /**
   * Negative for an empty row. Rows are in global order, so the last entry has the highest name.
   */
  private int bestEntry(int v) {
    float[] weight = share.weight();
    long top = -1;
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      top = larger(top, ranked(weight[e], variance[e], e));
    }
    return (int) top;
  }

  private void scanOpenRows() {
    Parallel.forRange(
        openCount,
        Sweep.GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            scan(open[i]);
          }
        });
  }

  private void scan(int v) {
    int[] target = share.target();
    float[] weight = share.weight();
    int near = set[v];
    float out = 0;
    long top = Sets.NO_CHOICE;
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      int far = set[target[e]];
      int leaves = -(far ^ near) >>> 31;
      out += Magnitudes.times(leaves, weight[e]);
      top = larger(top, ranked(weight[e], variance[e], far) & -leaves);
    }
    leaving[v] = out;
    best[v] = top;
  }

  /** Ranks by weight over variance, through their logarithms so as not to overflow. */
  private static long ranked(float weight, char variance, int tieBreak) {
    return (long) (KEY_BIAS + Magnitudes.level(weight) - variance) << Integer.SIZE | tieBreak;
  }

  /** Without a branch, which the first few entries of every row would mispredict. */
  private static long larger(long a, long b) {
    long shortfall = a - b;
    return a - (shortfall & shortfall >> (Long.SIZE - 1));
  }

  /** Also closes the rows that no edge leaves. */
  private void addOpenRows(Sets sets) {
    int stillOpen = 0;
    for (int i = 0; i < openCount; i++) {
      int v = open[i];
      if (best[v] != Sets.NO_CHOICE) {
        sets.add(set[v], leaving[v], 0, 0, byName(best[v], sets));
        open[stillOpen++] = v;
      }
    }
    openCount = stillOpen;
  }

  private static long byName(long choice, Sets sets) {
    return choice >>> Integer.SIZE << Integer.SIZE | sets.name((int) choice);
  }

  /** A root's choice is left out, as its partner has chosen an edge back. */
  private void markChosenEdges(Sets sets) {
    for (int i = 0; i < openCount; i++) {
      int v = open[i];
      int own = set[v];
      if (byName(best[v], sets) == sets.choice(own) && sets.roots()[own] != sets.name(own)) {
        int e = share.start()[v];
        while (ranked(share.weight()[e], variance[e], set[share.target()[e]]) != best[v]) {
          e++;
        }
        forest.add(v, e);
      }
    }
  }
}
