package org.crosscut.spectral.sparsify.draw;

import java.util.List;
import org.crosscut.base.Hoist;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.Budget;
import org.crosscut.spectral.sparsify.resistance.Resistances;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.crosscut.spectral.sparsify.rows.Strip;
import org.crosscut.spectral.sparsify.rows.Sweep;

/**
 * A sample's weights, laid over the share's entries, and their fit to the exact degrees.
 *
 * <p>In the fit each vertex gets a <em>pull</em>, and an edge changes by its <em>mobility</em>
 * times the pulls of its two ends: a least-squares correction, found by damped Jacobi sweeps.
 * Mobility is the edge's quantum. Scaling whole weights would instead put the correction on the
 * heaviest edges, where it does most harm: inside a heavy pair it leaves the pair's cut wrong, and
 * on a bridge it is itself the error.
 */
public final class KeptWeights {
  private static final int FIT_SWEEPS = 2;

  /** The sweep's matrix has eigenvalues up to 2, so a full step would not converge. */
  private static final float DAMPING = 0.75f;

  /**
   * A vertex that lost most of its edges is left short, rather than hung on the few that remain.
   */
  private static final float MAX_PULL = 1;

  /** A pull is a byte of such steps, so that the table of them stays in the cache. */
  private static final float PULL_STEP = MAX_PULL / Byte.MAX_VALUE;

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

  public KeptWeights(Graph share, Resistances resistances, EdgeRates rates, Budget budget) {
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
  public float[] byEntry() {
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
    Hoist.arrays(byEntry, weight);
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
  public void fitAndRoundInPlace() {
    byte[] pull = new byte[share.slots()];
    byte[] spare = new byte[share.slots()];
    for (int sweep = 0; sweep < FIT_SWEEPS; sweep++) {
      byte[] before = pull;
      byte[] after = spare;
      boolean first = sweep == 0;
      Sweep.rows(
          share,
          (from, to) -> {
            float[] gift = first ? new float[to - from] : gifts(from, to, before);
            for (int v = from; v < to; v++) {
              after[v] =
                  room[v] > 0 ? nextPull(v, before[v] * PULL_STEP, gift[v - from] * PULL_STEP) : 0;
            }
          });
      share.refresh(after);

      pull = after;
      spare = before;
    }
    byte[] last = pull;
    Sweep.rows(share, (from, to) -> apply(from, to, last));
  }

  /** After the fit, this rank's part of the kept edges: by slot, and in row order. */
  public List<EdgeList> edges() {
    return Sweep.map(share, this::list);
  }

  /** What the neighbours' pulls, in steps, add to the degrees of a run of vertices. */
  private float[] gifts(int from, int to, byte[] pull) {
    Strip strip = new Strip(share, from, to);
    float[] quantum = strip.newFloats();
    float[] gift = strip.newFloats();
    float[] sums = new float[to - from];
    while (strip.next()) {
      strip.read(byEntry, quantum);
      strip.far(pull, gift);
      multiplyInPlace(strip.size(), quantum, gift);
      strip.addByRow(gift, sums, from);
    }
    return sums;
  }

  private static void multiplyInPlace(int size, float[] factor, float[] numbers) {
    Hoist.arrays(factor, numbers);
    for (int i = 0; i < size; i++) {
      numbers[i] *= factor[i];
    }
  }

  private byte nextPull(int v, float pull, float gift) {
    float wanted = (missing[v] - gift) / room[v];
    return (byte)
        Math.round(Math.clamp(pull + DAMPING * (wanted - pull), -MAX_PULL, MAX_PULL) / PULL_STEP);
  }

  private void apply(int from, int to, byte[] pull) {

    Strip strip = new Strip(share, from, to);
    float[] weight = strip.newFloats();
    float[] quantum = strip.newFloats();
    float[] nearPull = strip.newFloats();
    float[] farPull = strip.newFloats();
    int[] bits = strip.newInts();
    int[] flags = strip.newInts();
    while (strip.next()) {
      strip.read(share.weight(), weight);
      strip.read(byEntry, quantum);
      strip.near(pull, nearPull);
      strip.far(pull, farPull);
      moveInPlace(strip.size(), quantum, nearPull, farPull, weight);
      strip.asBits(weight, bits);
      strip.asBits(quantum, flags);
      roundInPlace(strip.size(), bits);
      dropInPlace(strip.size(), bits, flags);
      strip.asFloats(bits, weight);
      strip.write(weight, byEntry);
    }
  }

  private static void moveInPlace(
      int size, float[] quantum, float[] nearPull, float[] farPull, float[] weight) {
    Hoist.arrays(quantum, nearPull, farPull, weight);
    for (int i = 0; i < size; i++) {
      float raised = Math.max(weight[i], quantum[i]);
      weight[i] =
          Math.max(
              raised + quantum[i] * (PULL_STEP * (nearPull[i] + farPull[i])), LEAST_PART * raised);
    }
  }

  private static void roundInPlace(int size, int[] bits) {
    for (int i = 0; i < size; i++) {
      bits[i] = WeightCode.roundBits(bits[i]);
    }
  }

  /** Zeroes the weights that have no quantum. */
  private static void dropInPlace(int size, int[] weight, int[] quantum) {
    Hoist.arrays(weight, quantum);
    for (int i = 0; i < size; i++) {
      weight[i] &= -Math.min(quantum[i], 1);
    }
  }

  /** Either end could list an edge. Parity spreads that evenly over the ranks. */
  private EdgeList list(int from, int to) {
    Strip strip = new Strip(share, from, to);
    float[] weight = strip.newFloats();
    int[] places = strip.newInts();
    EdgeList edges = new EdgeList((share.start()[to] - share.start()[from]) / 4);
    while (strip.next()) {
      strip.read(byEntry, weight);
      int count = strip.listPositive(weight, places);
      edges.makeRoom(count);
      for (int i = 0, v = strip.firstRow(); i < count; i++) {
        v = strip.rowOf(places[i], v);
        int u = share.target()[strip.first() + places[i]];
        int near = share.first() + v;
        int far = share.globalId(u);
        edges.addIf(((near - far) >>> 31) ^ ((near ^ far) & 1), v, u, weight[places[i]]);
      }
    }
    return edges;
  }
}
