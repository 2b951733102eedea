package org.crosscut.spectral.sparsify.draw;

import org.crosscut.base.Hashing;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;

/**
 * Brings a sample to higher rates without dropping an edge. A kept edge gets its new quantum. A
 * dropped one whose rate has risen gets the chance that it now lacks, so the sample stays unbiased.
 *
 * @param before by slot, the factors on the rates at which the sample was drawn
 * @param byEntry zero for a dropped edge; it is left with the kept ones' quanta
 */
record Repair(Graph share, EdgeRates rates, float[] before, float[] byEntry, long seed) {
  /** Both ends see to the edges that are kept or whole. Returns those that this end raises. */
  EdgeList redo(int from, int to) {
    EdgeList raised = new EdgeList();
    Walk walk = new Walk();
    float[] probability = new float[0];
    for (int v = from; v < to; v++) {
      int first = share.start()[v];
      int length = share.start()[v + 1] - first;
      probability = probability.length < length ? new float[length] : probability;
      for (int i = 0; i < length; i++) {
        probability[i] = redoEntry(v, first + i);
      }
      walk.restart(Hashing.mix(seed, share.globalId(v)));
      for (int i = 0; (i = walk.next(probability, i, length)) < length; i++) {
        raised.add(v, first + i, 1 / rates.of(v, first + i));
      }
    }
    return raised;
  }

  /** Returns the probability with which this end adds the edge. */
  private float redoEntry(int v, int e) {
    int u = share.target()[e];
    float partBefore = Math.max(before[v], before[u]) / rates.caution(v, u);
    if (byEntry[e] == 0 && partBefore == 1) {
      return 0;
    }
    float rate = rates.of(v, e);
    float probability = share.weight()[e] * Math.abs(rate);
    if (probability >= 1) {
      byEntry[e] = Quanta.ofWhole(share.weight()[e], rate);
    } else if (byEntry[e] > 0) {
      byEntry[e] = 1 / Math.abs(rate);
    } else if (rate > 0) {
      return Quanta.afterMissing(partBefore * probability, probability);
    }
    return 0;
  }
}
