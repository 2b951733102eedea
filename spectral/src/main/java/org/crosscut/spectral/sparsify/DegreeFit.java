package org.crosscut.spectral.sparsify;

import org.crosscut.graph.Graph;
import org.crosscut.graph.codec.WeightCode;

/**
 * Moves sampled weights toward the exact degrees, then rounds them.
 *
 * <p>Each vertex gets a <em>pull</em>, and an edge changes by its mobility times the pulls of its
 * two ends. That is the least-squares correction, found by damped Jacobi sweeps. Scaling whole
 * weights would instead put the correction on the heaviest edges, where it does most harm: inside a
 * heavy pair it leaves the pair's cut wrong, and on a bridge it is itself the error.
 */
final class DegreeFit {
  private static final int SWEEPS = 2;

  /** The sweep's matrix has eigenvalues up to 2, so a full step would not converge. */
  private static final float DAMPING = 0.75f;

  /**
   * A vertex that lost most of its edges is left short, rather than hung on the few that remain.
   */
  private static final float MAX_PULL = 1f;

  private static final float LEAST_FRACTION = 0.25f;

  private final Graph share;
  private final float[] kept;
  private final float[] mobility;
  private final float[] missing;
  private final float[] room;

  private DegreeFit(Graph share, float[] kept, float[] mobility) {
    this.share = share;
    this.kept = kept;
    this.mobility = mobility;
    this.missing = new float[share.owned()];
    this.room = new float[share.owned()];
  }

  /**
   * Collective.
   *
   * @param ground by slot, conductance outside the share. It absorbs a vertex's error, so a ghost
   *     that a peer vouches for is hardly fitted: that would undo the raised weights of the ghosts
   *     that were kept, which stand for those that were dropped.
   */
  static void fitAndRoundInPlace(Graph share, float[] kept, float[] mobility, float[] ground) {
    DegreeFit fit = new DegreeFit(share, kept, mobility);
    float[] pull = new float[share.slots()];
    Sweep.rows(share, v -> pull[v] = fit.firstPull(v, ground[v]));
    share.refresh(pull, 1);
    float[] latest = pull;
    for (int sweep = 1; sweep < SWEEPS; sweep++) {
      float[] before = latest;
      float[] after = new float[share.slots()];
      Sweep.rows(share, v -> after[v] = fit.nextPull(v, before));
      share.refresh(after, 1);
      latest = after;
    }
    float[] last = latest;
    Sweep.rows(share, v -> fit.apply(v, last));
  }

  private float firstPull(int v, float ground) {
    float[] weight = share.weight();
    float lost = 0;
    float movable = 0;
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      lost += weight[e] - kept[e];
      movable += mobility[e];
    }
    missing[v] = lost;
    room[v] = movable + ground;
    return step(v, 0, 0);
  }

  private float nextPull(int v, float[] pull) {
    int[] target = share.target();
    float fromNeighbours = 0;
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      fromNeighbours += mobility[e] * pull[target[e]];
    }
    return step(v, pull[v], fromNeighbours);
  }

  private float step(int v, float pull, float fromNeighbours) {
    float wanted = room[v] > 0 ? (missing[v] - fromNeighbours) / room[v] : 0;
    return Math.clamp(pull + DAMPING * (wanted - pull), -MAX_PULL, MAX_PULL);
  }

  private void apply(int v, float[] pull) {
    int[] target = share.target();
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      if (kept[e] > 0) {
        float moved = kept[e] + mobility[e] * (pull[v] + pull[target[e]]);
        kept[e] = WeightCode.round(Math.max(moved, LEAST_FRACTION * kept[e]));
      }
    }
  }
}
