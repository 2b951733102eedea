package org.crosscut.spectral.multilevel;

import java.util.List;
import org.crosscut.base.Hoist;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Neighbours;

/**
 * One thread's list of the entries in some rows of one node, parted into those that stay in the
 * node and those that leave it. The labels are read once, for any number of weightings.
 */
final class Borders {
  /** By weighting. */
  private final List<Neighbours> rows;

  private final int[] label;
  private int[] staying = new int[0];
  private int[] leaving = new int[0];

  /** By place in {@link #leaving}, the label at the far end. */
  private int[] reached = new int[0];

  private int stays;
  private int leaves;

  /** The graphs differ only in their weights. The labels are by slot. */
  Borders(List<Graph> weightings, int[] label) {
    this.rows = weightings.stream().map(Neighbours::new).toList();
    this.label = label;
  }

  /** Starts again with the rows of {@code vertices[from..to)}, which are the node's. */
  void read(int node, int[] vertices, int from, int to) {
    rows.forEach(weighting -> weighting.read(vertices, from, to));
    int entries = rows.getFirst().start()[to - from];
    if (entries > leaving.length) {
      leaving = new int[entries + entries / 2];
      staying = new int[leaving.length];
    }
    reached = rows.getFirst().lookUp(label);
    int[] inside = staying;
    int[] entry = leaving;
    int[] far = reached;
    Hoist.arrays(inside, entry, far);
    int out = 0;
    for (int i = 0; i < entries; i++) {
      int differs = far[i] ^ node;
      inside[i - out] = i;
      entry[out] = i;
      far[out] = far[i];
      out += (differs | -differs) >>> 31;
    }
    leaves = out;
    stays = entries - out;
  }

  /** Adds the entries to a node's sums. Those to a negative label count for nothing. */
  void addTo(NodeRow sums, int weighting) {
    float[] weight = rows.get(weighting).weight();
    int[] inside = staying;
    Hoist.arrays(inside, weight);
    double volume = 0;
    for (int i = 0, end = stays; i < end; i++) {
      volume += weight[inside[i]];
    }
    for (int i = 0; i < leaves; i++) {
      if (reached[i] >= 0) {
        sums.addLink(reached[i], weight[leaving[i]]);
        volume += weight[leaving[i]];
      }
    }
    sums.addTotal(NodeRow.VOLUME, volume);
  }
}
