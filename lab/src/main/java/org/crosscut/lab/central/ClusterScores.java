package org.crosscut.lab.central;

import java.util.Arrays;
import org.crosscut.graph.Graph;

/** Each cluster's totals on a whole graph, by label. Islands are included. */
public record ClusterScores(int[] accounts, double[] volume, double[] cut, double[] conductance) {
  /** Scores labels that are all 0 or more. */
  public static ClusterScores of(Graph graph, int[] label) {
    int count = Arrays.stream(label).max().orElse(0) + 1;
    int[] accounts = new int[count];
    double[] volume = new double[count];
    double[] cut = new double[count];
    int[] start = graph.start();
    int[] target = graph.target();
    float[] weight = graph.weight();
    for (int vertex = 0; vertex < label.length; vertex++) {
      accounts[label[vertex]]++;
      for (int edge = start[vertex]; edge < start[vertex + 1]; edge++) {
        volume[label[vertex]] += weight[edge];
        cut[label[vertex]] += label[target[edge]] == label[vertex] ? 0 : weight[edge];
      }
    }
    // The rest is added up from both sides: subtracting a giant from the total would cancel.
    double[] after = new double[count + 1];
    for (int cluster = count - 1; cluster >= 0; cluster--) {
      after[cluster] = after[cluster + 1] + volume[cluster];
    }
    double[] conductance = new double[count];
    double before = 0;
    for (int cluster = 0; cluster < count; cluster++) {
      double smaller = Math.min(volume[cluster], before + after[cluster + 1]);
      conductance[cluster] = smaller > 0 ? cut[cluster] / smaller : 0;
      before += volume[cluster];
    }
    return new ClusterScores(accounts, volume, cut, conductance);
  }

  /** The conductances of clusters 0 to k - 1, ascending. */
  public double[] sortedConductances(int k) {
    return Arrays.stream(Arrays.copyOf(conductance, k)).sorted().toArray();
  }

  public double meanConductance(int k) {
    return Arrays.stream(sortedConductances(k)).sum() / k;
  }
}
