package org.crosscut.spectral.sparsify;

import java.util.List;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.codec.WeightCode;

/**
 * A sample's weights, laid over the share's entries, and their fit to the exact degrees.
 *
 * <p>In the fit each vertex gets a <em>pull</em>, and an edge changes by its <em>mobility</em>
 * times the pulls of its two ends: a least-squares correction, found by damped Jacobi sweeps.
 * Mobility is at most the edge's quantum. Scaling whole weights would instead put the correction on
 * the heaviest edges, where it does most harm: inside a heavy pair it leaves the pair's cut wrong,
 * and on a bridge it is itself the error.
 */
final class KeptWeights {
  /** Room for this many a row usually saves a list of kept edges from growing. */
  static final int EDGES_A_ROW = 5;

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
  private final float[] local;
  private final float lean;
  private final float[] weight;
  private final float[] mobility;

  // By owned vertex: the degree aimed at less the sampled one, and the sum of its edges'
  // mobilities.
  private final float[] missing;
  private final float[] room;

  KeptWeights(Graph share, Resistances resistances, Budget budget) {
    this.share = share;
    this.local = resistances.local();
    this.lean = (float) (LEAN_IN_LIMITS * budget.limit());
    this.weight = new float[share.entries()];
    this.mobility = new float[share.entries()];
    this.missing = new float[share.owned()];
    this.room = new float[share.owned()];
  }

  /** By entry; zero for a dropped edge. */
  float[] weight() {
    return weight;
  }

  /** By owned vertex, the weight that it lacks before the fit. */
  float[] missing() {
    return missing;
  }

  /** Keeps exactly the edges of {@code chosen}, which has the share's partition. */
  void replace(Graph chosen, EdgeRates rates) {
    Sweep.rows(share, v -> place(v, chosen, rates, true));
  }

  /** Keeps these edges too. */
  void add(Graph chosen, EdgeRates rates) {
    Sweep.rows(
        share,
        v -> {
          if (chosen.start()[v] < chosen.start()[v + 1]) {
            place(v, chosen, rates, false);
          }
        });
  }

  /** Merges two rows, both in global order. */
  private void place(int v, Graph chosen, EdgeRates rates, boolean dropOthers) {
    int[] target = share.target();
    int next = chosen.start()[v];
    int last = chosen.start()[v + 1];
    float lost = 0;
    float changed = 0;
    float movable = 0;
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      if (next < last && chosen.globalId(chosen.target()[next]) == share.globalId(target[e])) {
        weight[e] = chosen.weight()[next++];
        mobility[e] = Math.min(weight[e], 1 / rates.rate(v, target[e], e));
      } else if (dropOthers) {
        weight[e] = 0;
        mobility[e] = 0;
      }
      lost += share.weight()[e] - weight[e];
      changed += Math.abs(share.weight()[e] - weight[e]);
      movable += mobility[e];
    }
    missing[v] = lost - Math.min(changed / 2, lean / local[v]);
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
      Sweep.rows(share, v -> after[v] = nextPull(v, before[v], first ? 0 : gift(v, before)));
      share.refresh(after, 1);
      pull = after;
      spare = before;
    }
    float[] last = pull;
    Sweep.rows(share, v -> apply(v, last));
  }

  /** What the neighbours' pulls add to a vertex's degree. */
  private float gift(int v, float[] pull) {
    int[] target = share.target();
    float gift = 0;
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      gift += mobility[e] * pull[target[e]];
    }
    return gift;
  }

  private float nextPull(int v, float pull, float gift) {
    float wanted = room[v] > 0 ? (missing[v] - gift) / room[v] : 0;
    return Math.clamp(pull + DAMPING * (wanted - pull), -MAX_PULL, MAX_PULL);
  }

  private void apply(int v, float[] pull) {
    int[] target = share.target();
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      if (weight[e] > 0) {
        float moved = weight[e] + mobility[e] * (pull[v] + pull[target[e]]);
        float least = Math.max(LEAST_PART * weight[e], Float.MIN_VALUE);
        weight[e] = WeightCode.round(Math.max(moved, least));
      }
    }
  }

  /** The kept edges whose lower end this rank owns. */
  EdgeList edges() {
    List<EdgeList> parts = Sweep.edges(share, EDGES_A_ROW, Sweep.NO_PREFETCH, this::list);
    int[] offset = new int[parts.size() + 1];
    for (int part = 0; part < parts.size(); part++) {
      offset[part + 1] = offset[part] + parts.get(part).size();
    }
    int size = offset[parts.size()];
    EdgeList all = new EdgeList(new int[size], new int[size], new float[size], size);
    Parallel.forEach(
        parts.size(),
        index -> {
          EdgeList part = parts.get(index);
          System.arraycopy(part.from(), 0, all.from(), offset[index], part.size());
          System.arraycopy(part.to(), 0, all.to(), offset[index], part.size());
          System.arraycopy(part.weight(), 0, all.weight(), offset[index], part.size());
        });
    return all;
  }

  private void list(EdgeList edges, int v) {
    int id = share.globalId(v);
    int[] target = share.target();
    for (int e = share.start()[v + 1] - 1, first = share.start()[v]; e >= first; e--) {
      int other = share.globalId(target[e]);
      if (other < id) {
        return;
      }
      if (weight[e] > 0) {
        edges.add(id, other, weight[e]);
      }
    }
  }
}
