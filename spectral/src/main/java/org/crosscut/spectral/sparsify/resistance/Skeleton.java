package org.crosscut.spectral.sparsify.resistance;

import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Counts;
import org.crosscut.base.Hashing;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.kernel.Kernel;
import org.crosscut.spectral.sparsify.rows.Locality;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.crosscut.spectral.sparsify.rows.Prefetch;
import org.crosscut.spectral.sparsify.rows.Sweep;

/**
 * A rough sample of a share, on which slow modes are found for a third of the work.
 *
 * <p>An edge is kept with the probability that its weight has of a quantum, and is then raised to
 * it. That is far too coarse for a sparsifier, but no cut grows in expectation, so a set that hangs
 * on by little still does. Leaves are left out, as each only follows its neighbour.
 */
final class Skeleton {
  /** A vertex's quantum is its local conductance over this, so it keeps at most about so many. */
  private static final float QUANTA_A_VERTEX = 6;

  private static final int LEAF = 0;

  /** Spreads the low bits of a product, which are its random ones, over the high ones. */
  private static final int GOLDEN = 0x9e3779b9;

  /** Rows are put in order of their lengths up to this one. */
  private static final int LONGEST = 31;

  private final Graph share;

  /** By slot: the brief of the quantum above 16 random bits, of which the last is set; or LEAF. */
  private final int[] mark;

  /** By owned vertex, the sum of its kept weights. */
  private final float[] degree;

  /** By row, its vertex. */
  private final int[] vertex;

  private final Graph rows;

  /** Collective. */
  Skeleton(Graph share, Locality locality, long seed) {
    this.share = share;
    this.mark = new int[share.slots()];
    this.degree = new float[share.owned()];
    this.vertex = new int[share.owned()];
    Sweep.slots(share, (from, to) -> mark(locality, seed, from, to));
    List<Run> runs = Sweep.map(share, this::sample);
    int[] firstOfRun = runs.stream().mapToInt(run -> run.size).toArray();
    int[] start = new int[share.owned() + 1];
    int[] target = new int[Counts.toStartsInPlace(firstOfRun)];
    float[] weight = new float[target.length];
    Kernel.Matrix matrix = new Kernel.Matrix(vertex, start, target, weight);
    Parallel.forEach(runs.size(), i -> layOut(runs.get(i), i * Sweep.GRAIN, firstOfRun[i], matrix));
    this.rows = share.withRows(start, target, weight);
  }

  /**
   * The random walk on the skeleton: each row adds up to one, or is empty. Within each run of
   * {@link Sweep#GRAIN} they go by length, so that the processor foresees where they end.
   */
  Kernel.Matrix walk() {
    return new Kernel.Matrix(vertex, rows.start(), rows.target(), rows.weight());
  }

  /** For refreshing the walk's halo, which is a part of the share's. Its rows are out of order. */
  Graph halo() {
    return rows;
  }

  /** Of an owned vertex. */
  float degree(int v) {
    return degree[v];
  }

  private void mark(Locality locality, long seed, int from, int to) {
    for (int slot = from; slot < to; slot++) {
      char quantum = Magnitudes.brief(1 / (QUANTA_A_VERTEX * locality.local(slot)));
      char random = (char) (Hashing.mix(seed, share.globalId(slot)) | 1);
      mark[slot] = locality.isLeaf(slot) ? LEAF : quantum << Character.SIZE | random;
    }
  }

  private Run sample(int from, int to) {
    Run run = new Run(to - from, (share.start()[to] - share.start()[from]) / 3);
    for (int v = from, fetched = from; v < to; v++) {
      fetched = v < fetched ? fetched : Prefetch.neighbours(share, v, to, mark);
      if (mark[v] != LEAF) {
        run.makeRoom(share.start()[v + 1] - share.start()[v]);
        sampleRow(v, run);
        if (run.size == run.start[v - from]) {
          followHeaviest(v, run);
        }
      }
      run.start[v - from + 1] = run.size;
    }
    return run;
  }

  private void layOut(Run run, int from, int firstEntry, Kernel.Matrix into) {
    int count = run.start.length - 1;
    int[] next = new int[LONGEST + 1];
    for (int i = 0; i < count; i++) {
      next[Math.min(LONGEST, run.start[i + 1] - run.start[i])]++;
    }
    Counts.toStartsInPlace(next);
    for (int i = 0; i < count; i++) {
      vertex[from + next[Math.min(LONGEST, run.start[i + 1] - run.start[i])]++] = from + i;
    }
    for (int row = from, entry = firstEntry; row < from + count; row++) {
      entry = copyRow(run, vertex[row], vertex[row] - from, entry, into);
      into.start()[row + 1] = entry;
    }
  }

  /** Returns the entry after the row. */
  private int copyRow(Run run, int v, int place, int entry, Kernel.Matrix into) {
    int first = run.start[place];
    int length = run.start[place + 1] - first;
    double sum = 0;
    for (int i = 0; i < length; i++) {
      sum += run.weight[first + i];
    }
    double inverse = 1 / sum;
    for (int i = 0; i < length; i++) {
      into.target()[entry + i] = run.target[first + i];
      into.weight()[entry + i] = (float) (run.weight[first + i] * inverse);
    }
    degree[v] = (float) sum;
    return entry + length;
  }

  /** The product of two marks is a coin that both ends can toss. */
  private void sampleRow(int v, Run run) {
    int[] target = share.target();
    float[] weight = share.weight();
    int[] keptTarget = run.target;
    float[] keptWeight = run.weight;
    int near = mark[v];
    int size = run.size;
    Hoist.arrays(mark, target, keptTarget, keptWeight, weight);
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      int far = mark[target[e]];
      float quantum = Magnitudes.value(Math.min(near >>> Character.SIZE, far >>> Character.SIZE));
      float coin = (near * GOLDEN * far >>> Byte.SIZE) * 0x1p-24f;
      keptTarget[size] = target[e];
      keptWeight[size] = Magnitudes.max(weight[e], quantum);
      size += Magnitudes.oneIfBelow(coin * quantum, weight[e]) & far;
    }
    run.size = size;
  }

  /** A vertex that chance has left alone follows a neighbour, which takes no notice of it. */
  private void followHeaviest(int v, Run run) {
    float heaviest = 0;
    for (int e = share.start()[v]; e < share.start()[v + 1]; e++) {
      if (mark[share.target()[e]] != LEAF && share.weight()[e] > heaviest) {
        heaviest = share.weight()[e];
        run.target[run.size] = share.target()[e];
        run.weight[run.size] = heaviest;
      }
    }
    run.size += heaviest > 0 ? 1 : 0;
  }

  /** The entries that a run of rows keeps. */
  private static final class Run {
    private final int[] start;
    private int[] target;
    private float[] weight;
    private int size;

    Run(int rows, int capacity) {
      start = new int[rows + 1];
      target = new int[capacity];
      weight = new float[capacity];
    }

    void makeRoom(int more) {
      if (size + more > target.length) {
        target = Arrays.copyOf(target, size + size / 2 + more);
        weight = Arrays.copyOf(weight, target.length);
      }
    }
  }
}
