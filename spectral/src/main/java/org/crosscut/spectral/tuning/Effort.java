package org.crosscut.spectral.tuning;

import org.crosscut.graph.Graph;

/**
 * What the default method does about a draft that is in doubt. No number depends on the size of the
 * graph, and each step is linear in its edges. The journal's "one solver" has the measurements.
 *
 * @param doubtfulShare of the k labels may be in doubt without cause for more work
 * @param evenShare a draft is uneven if its sizes tell less than this share of k even ones would
 * @param triedCommunities a settling, a recut or a halving is first tried on about so many, drawn
 *     by size, and left out if it does nothing for them
 * @param leastMovedShare of the accounts in a trial, for settling to be worth its passes
 * @param mostRecuts of one draft
 * @param leastRecutGain as a share of the objective
 * @param mostHalvings of one draft, each of all its communities
 * @param mostUnseenCouples halving may overlook a few fused communities, but not more than this
 * @param leastGain the share more merit that a later draft needs, so that near ties fall alike in
 *     all runs
 */
public record Effort(
    double doubtfulShare,
    double evenShare,
    int triedCommunities,
    double leastMovedShare,
    int mostRecuts,
    double leastRecutGain,
    int mostHalvings,
    int mostUnseenCouples,
    double leastGain) {
  public static final Effort DEFAULT =
      new Effort(
          /* doubtfulShare= */ 0.02,
          /* evenShare= */ 0.75,
          /* triedCommunities= */ 100,
          /* leastMovedShare= */ 0.01,
          /* mostRecuts= */ 2,
          /* leastRecutGain= */ 0.005,
          /* mostHalvings= */ 3,
          /* mostUnseenCouples= */ 15,
          /* leastGain= */ 0.03);

  private static final int FEWEST_IN_LARGE = 1 << 16;

  /**
   * Whether passes over a graph cost enough to be spared. The journal's "cheap doubt" has what that
   * changes.
   */
  public static boolean isLarge(Graph graph) {
    return graph.partition().total() >= FEWEST_IN_LARGE;
  }
}
