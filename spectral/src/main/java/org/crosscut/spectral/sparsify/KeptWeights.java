package org.crosscut.spectral.sparsify;

import java.util.List;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.codec.WeightCode;

/**
 * A sample's weights, laid over the share's entries, and their fit to the exact degrees.
 *
 * <p>In the fit each vertex gets a <em>pull</em>, and an edge changes by its <em>mobility</em>
 * times the pulls of its two ends: a least-squares correction, found by damped Jacobi sweeps.
 * Mobility is the edge's quantum. Scaling whole weights would instead put the correction on the
 * heaviest edges, where it does most harm: inside a heavy pair it leaves the pair's cut wrong, and
 * on a bridge it is itself the error.
 */
final class KeptWeights {
  private static final int FIT_SWEEPS = 2;

  /** The sweep's matrix has eigenvalues up to 2, so a full step would not converge. */
  private static final float DAMPING = 0.75f;

  /**
   * A vertex that lost most of its edges is left short, rather than hung on the few that remain.
   */
  private static final float MAX_PULL = 1;

  /** No edge is fitted to less than this part of its weight, so none vanishes. */
  private static final float LEAST_PART = 0.25f;

  /**
   * A raised edge can overshoot by more than a dropped one falls short, so errors lean upward. The
   * fit aims below the degree by this part of the limit on the error, times the local conductance.
   */
  private static final double LEAN_IN_LIMITS = 0.04;

  private final Graph share;
  private final EdgeRates rates;
  private final Resistances resistances;
  private final float lean;
  private final float[] byEntry;

  // By owned vertex: the degree aimed at less the sampled one, and the sum of its edges' quanta.
  private final float[] missing;
  private final float[] room;

  /** For each run of rows, how many kept edges have their lower end in it. */
  private List<Integer> edgesOfRun = List.of();

  KeptWeights(Graph share, Resistances resistances, EdgeRates rates, Budget budget) {
    this.share = share;
    this.rates = rates;
    this.resistances = resistances;
    this.lean = (float) (LEAN_IN_LIMITS * budget.limit());
    this.byEntry = new float[share.entries()];
    this.missing = new float[share.owned()];
    this.room = new float[share.owned()];
  }

  /**
   * Zero for a dropped edge. For a kept one it is the quantum until the fit, and the edge weighs
   * that or its own weight, whichever is more. After the fit it is the weight itself.
   */
  float[] byEntry() {
    return byEntry;
  }

  /** The weight that an owned vertex lacked when it was last tallied. */
  float missing(int v) {
    return missing[v];
  }

  void tallyAll() {
    Sweep.rows(
        share,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            tally(v);
          }
        });
  }

  void tally(boolean[] changedRows) {
    Sweep.rows(
        share,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            if (changedRows[v]) {
              tally(v);
            }
          }
        });
  }

  private void tally(int v) {
    float[] weight = share.weight();
    float dropped = 0;
    float raised = 0;
    float movable = 0;
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      dropped += Magnitudes.times(1 - Magnitudes.oneIfBelow(0, byEntry[e]), weight[e]);
      raised += Magnitudes.max(0, byEntry[e] - weight[e]);
      movable += byEntry[e];
    }
    missing[v] = dropped - raised - Math.min((dropped + raised) / 2, lean / resistances.local(v));
    // Fitting such a ghost would undo its raised edges, which stand for other ghosts' dropped ones.
    room[v] = rates.isVouchedFor(v) ? 0 : movable;
  }

  /** Fits the degrees, then rounds to the weight code. Collective. */
  void fitAndRoundInPlace() {
    float[] pull = new float[share.slots()];
    float[] spare = new float[share.slots()];
    for (int sweep = 0; sweep < FIT_SWEEPS; sweep++) {
      float[] before = pull;
      float[] after = spare;
      boolean first = sweep == 0;
      Sweep.rows(
          share,
          (from, to) -> {
            for (int v = from; v < to; v++) {
              after[v] = room[v] > 0 ? nextPull(v, before[v], first ? 0 : gift(v, before)) : 0;
            }
          });
      share.roundAndRefresh(after, 1);
      pull = after;
      spare = before;
    }
    float[] last = pull;
    edgesOfRun = Sweep.map(share, (from, to) -> apply(from, to, last));
  }

  /** What the neighbours' pulls add to a vertex's degree. */
  private float gift(int v, float[] pull) {
    int[] target = share.target();
    float gift = 0;
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      gift += byEntry[e] * pull[target[e]];
    }
    return gift;
  }

  private float nextPull(int v, float pull, float gift) {
    float wanted = (missing[v] - gift) / room[v];
    return Math.clamp(pull + DAMPING * (wanted - pull), -MAX_PULL, MAX_PULL);
  }

  private int apply(int from, int to, float[] pull) {
    int[] kept = new int[Sweep.longestRow(share, from, to)];
    int upward = 0;
    for (int v = from; v < to; v++) {
      upward += apply(v, kept, findKept(v, kept), pull);
    }
    return upward;
  }

  /** Returns how many of the entries lead to a higher id. */
  private int apply(int v, int[] entries, int count, float[] pull) {
    int id = share.globalId(v);
    int upward = 0;
    for (int i = 0; i < count; i++) {
      int e = entries[i];
      int u = share.target()[e];
      float weight = Magnitudes.max(share.weight()[e], byEntry[e]);
      float moved = weight + byEntry[e] * (pull[v] + pull[u]);
      byEntry[e] = WeightCode.round(Magnitudes.max(moved, LEAST_PART * weight + Float.MIN_VALUE));
      upward += (id - share.globalId(u)) >>> 31;
    }
    return upward;
  }

  /** Lists a row's kept entries without a branch for each, and returns their number. */
  private int findKept(int v, int[] into) {
    int count = 0;
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      into[count] = e;
      count += Magnitudes.oneIfBelow(0, byEntry[e]);
    }
    return count;
  }

  /** After the fit, the kept edges whose lower end this rank owns: by slot, and in row order. */
  EdgeList edges() {
    int[] offset = new int[edgesOfRun.size() + 1];
    for (int run = 0; run < edgesOfRun.size(); run++) {
      offset[run + 1] = offset[run] + edgesOfRun.get(run);
    }
    int size = offset[edgesOfRun.size()];
    EdgeList edges = new EdgeList(new int[size], new int[size], new float[size], size);
    Sweep.rows(
        share,
        (from, to) -> {
          int[] kept = new int[Sweep.longestRow(share, from, to)];
          for (int v = from, next = offset[from / Sweep.GRAIN]; v < to; v++) {
            next = list(v, kept, findKept(v, kept), edges, next);
          }
        });
    return edges;
  }

  /** Writes the entries that lead to a higher id from place {@code at}, and returns the next. */
  private int list(int v, int[] entries, int count, EdgeList edges, int at) {
    int first = count;
    while (first > 0 && share.globalId(share.target()[entries[first - 1]]) > share.globalId(v)) {
      first--;
    }
    for (int i = first; i < count; i++) {
      edges.from()[at + i - first] = v;
      edges.to()[at + i - first] = share.target()[entries[i]];
      edges.weight()[at + i - first] = byEntry[entries[i]];
    }
    return at + count - first;
  }
}
