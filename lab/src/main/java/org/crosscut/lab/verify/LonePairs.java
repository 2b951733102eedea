package org.crosscut.lab.verify;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.graph.Graph;
import org.crosscut.lab.central.ClusterScores;
import org.crosscut.lab.central.WholeGraph;

/**
 * How far a stated conductance may be off because a bank rounds its only pair inside a cluster, or
 * across its cut, coarsely. The whole graph does not say who owns a pair between two banks, so it
 * counts for either.
 */
final class LonePairs {
  private final int banks;

  // By cluster, then by bank, and then inside or across.
  private final int[] pairsWithinBank;
  private final double[] heaviest;

  private LonePairs(WholeGraph whole, int[] label, int k) {
    this.banks = whole.vertices().banks().size();
    this.pairsWithinBank = new int[2 * k * banks];
    this.heaviest = new double[pairsWithinBank.length];
    Graph graph = whole.graph();
    int[] bank = IntStream.range(0, label.length).map(whole.vertices()::bank).toArray();
    int[] start = graph.start();
    int[] target = graph.target();
    float[] weight = graph.weight();
    for (int v = 0; v < label.length; v++) {
      for (int e = start[v]; label[v] < k && e < start[v + 1]; e++) {
        int u = target[e];
        int across = label[u] == label[v] ? 0 : 1;
        if (across == 0 && u < v) continue;
        int near = cell(label[v], bank[v]) + across;
        int far = cell(label[v], bank[u]) + across;
        pairsWithinBank[near] += near == far ? 1 : 0;
        heaviest[near] = Math.max(heaviest[near], weight[e]);
        heaviest[far] = Math.max(heaviest[far], weight[e]);
      }
    }
  }

  /** By cluster, as a part of its conductance. It is zero for an island. */
  static double[] slack(WholeGraph whole, int[] label, int k, ClusterScores scores) {
    LonePairs pairs = new LonePairs(whole, label, k);
    double[] cut = IntStream.range(0, k).mapToDouble(c -> pairs.rounding(c, 1)).toArray();
    double[] volume =
        IntStream.range(0, k).mapToDouble(c -> 2 * pairs.rounding(c, 0) + cut[c]).toArray();
    double all = Arrays.stream(volume).sum();
    double[] slack = new double[scores.cut().length];
    for (int c = 0; c < k; c++) {
      if (scores.cut()[c] == 0) continue;
      double smaller = scores.cut()[c] / scores.conductance()[c];
      double below = smaller < scores.volume()[c] * (1 - 1e-9) ? all - volume[c] : volume[c];
      slack[c] = (1 + cut[c] / scores.cut()[c]) / (1 - below / smaller) - 1;
    }
    return slack;
  }

  private int cell(int cluster, int bank) {
    return 2 * (cluster * banks + bank);
  }

  private double rounding(int cluster, int across) {
    return WeightCode.MAX_ERROR
        * IntStream.range(0, banks)
            .map(bank -> cell(cluster, bank) + across)
            .filter(cell -> pairsWithinBank[cell] < 2)
            .mapToDouble(cell -> heaviest[cell])
            .sum();
  }
}
