package org.crosscut.spectral.refine;

import org.crosscut.base.Hoist;
import org.crosscut.spectral.pass.Neighbours;

/**
 * Passes on to a {@link Judge} only the rows that their near neighbours do not settle. The label of
 * a far one misses the cache, and costs as much as ten others.
 */
final class Sieve implements RowSource.Sink {
  /** A neighbour is near if its slot is within so many. */
  private static final int REACH = 1 << 19;

  private final int[] label;
  private final long[] open;
  private final Judge judge;
  private final int[] passed = new int[Neighbours.BATCH];
  private final int[] passedStart = new int[Neighbours.BATCH + 1];
  private int[] passedTarget = new int[0];
  private float[] passedWeight = new float[0];
  private int[] heard = new int[0];

  /** The firm rows lose their marks in {@code open}. One thread must have all rows of a word. */
  Sieve(int[] label, long[] open, Judge judge) {
    this.label = label;
    this.open = open;
    this.judge = judge;
  }

  @Override
  public void rows(int[] vertex, int count, int[] start, int[] target, float[] weight) {
    if (heard.length < start[count]) {
      heard = new int[start[count] + start[count] / 2];
      passedTarget = new int[heard.length];
      passedWeight = new float[heard.length];
    }
    int[] near = lookUpNear(vertex[0], target, start[count]);
    Hoist.arrays(near, weight);
    int unsettled = 0;
    for (int i = 0; i < count; i++) {
      int v = vertex[i];
      int own = label[v];
      float all = 0;
      float inside = 0;
      for (int e = start[i], end = start[i + 1]; e < end; e++) {
        all += weight[e];
        inside += ClusterTotals.ifSame(own, near[e], weight[e]);
      }
      open[v >>> 6] &=
          ~((long) (Float.floatToRawIntBits((float) Refinement.FIRM_SHARE * all - inside) >>> 31)
              << v);
      passed[unsettled] = i;
      unsettled += Float.floatToRawIntBits(inside - Judge.SETTLED_SHARE * all) >>> 31;
    }
    for (int j = 0, at = 0; j < unsettled; j++) {
      int i = passed[j];
      int length = start[i + 1] - start[i];
      System.arraycopy(target, start[i], passedTarget, at, length);
      System.arraycopy(weight, start[i], passedWeight, at, length);
      at += length;
      passed[j] = vertex[i];
      passedStart[j + 1] = at;
    }
    judge.rows(passed, unsettled, passedStart, passedTarget, passedWeight);
  }

  /** By entry, the label of a near neighbour, or -1. */
  private int[] lookUpNear(int here, int[] target, int size) {
    int[] near = heard;
    int[] known = label;
    Hoist.arrays(near, known, target);
    for (int e = 0; e < size; e++) {
      int way = target[e] - here;
      int isFar = ((REACH + way) | (REACH - way)) >> 31;
      near[e] = known[here + (way & ~isFar)] | isFar;
    }
    return near;
  }
}
