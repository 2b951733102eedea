package org.crosscut.spectral;

import org.crosscut.spectral.refine.Bar;

/**
 * One rank's part of a clustering.
 *
 * @param label by slot: a cluster from 0 to k - 1, or k plus an island's number
 * @param islands the number of islands in the whole graph
 * @param weakClusters those that the default method cannot tell from a cut through noise
 * @param sketched whether its first draft was so doubtful that it made one from a spectral sketch
 * @param bar what another partition must reach to be published in its place
 */
@SuppressWarnings("ArrayRecordComponent")
public record Solution(int[] label, int islands, int weakClusters, boolean sketched, Bar bar) {
  /** A solution that was not tested. */
  public Solution(int[] label, int islands) {
    this(label, islands, 0, false, Bar.NONE);
  }

  public Solution relabelled(int[] other) {
    return new Solution(other, islands, weakClusters, sketched, bar);
  }
}
