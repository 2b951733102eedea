package org.crosscut.spectral.sparsify;

import java.util.Arrays;
import java.util.List;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Hashing;
import org.crosscut.graph.Parallel;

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

  private final Graph share;

  /** By slot: the brief of the quantum above 16 random bits, of which the last is set; or LEAF. */
  private final int[] mark;

  /** Each row's number of entries, one place on, until they are summed. */
  private final int[] start;

  private Skeleton(Graph share, Locality locality, long seed) {
    this.share = share;
    this.mark = new int[share.slots()];
    this.start = new int[share.owned() + 1];
    Sweep.slots(
        share,
        (from, to) -> {
          for (int slot = from; slot < to; slot++) {
            char quantum = Magnitudes.brief(1 / (QUANTA_A_VERTEX * locality.local(slot)));
            char random = (char) (Hashing.mix(seed, share.globalId(slot)) | 1);
            mark[slot] = locality.isLeaf(slot) ? LEAF : quantum << Character.SIZE | random;
          }
        });
  }

  /** A graph on the share's vertices. Collective. */
  static Graph of(Graph share, Locality locality, long seed) {
    Skeleton skeleton = new Skeleton(share, locality, seed);
    List<Run> runs = Sweep.map(share, skeleton::sample);
    int[] start = skeleton.start;
    for (int v = 0; v < share.owned(); v++) {
      start[v + 1] += start[v];
    }
    int[] target = new int[start[share.owned()]];
    float[] weight = new float[target.length];
    Parallel.forEach(
        runs.size(),
        index -> {
          Run run = runs.get(index);
          int first = start[index * Sweep.GRAIN];
          for (int i = 0; i < run.size; i++) {
            target[first + i] = share.globalId(run.target[i]);
          }
          System.arraycopy(run.weight, 0, weight, first, run.size);
        });
    return Graph.ofRows(share.team(), share.partition(), start, target, weight);
  }

  private Run sample(int from, int to) {
    Run run = new Run((share.start()[to] - share.start()[from]) / 3);
    for (int v = from; v < to; v++) {
      if (mark[v] != LEAF) {
        int before = run.size;
        run.makeRoom(share.start()[v + 1] - share.start()[v]);
        sampleRow(v, run);
        if (run.size == before) {
          followHeaviest(v, run);
        }
        start[v + 1] = run.size - before;
      }
    }
    return run;
  }

  /** The product of two marks is a coin that both ends can toss. */
  private void sampleRow(int v, Run run) {
    int[] target = share.target();
    float[] weight = share.weight();
    int[] keptTarget = run.target;
    float[] keptWeight = run.weight;
    int near = mark[v];
    int size = run.size;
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
    private int[] target;
    private float[] weight;
    private int size;

    Run(int capacity) {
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
