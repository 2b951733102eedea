package org.crosscut.spectral.tuning;

/**
 * The numbers that steer the default method, in the order of its steps. The journal's "one
 * objective" has the races behind them. {@link Effort} has those for a draft that is in doubt.
 *
 * @param dampedShare an edge is cut down to this share of the other weight at its lighter end
 * @param mostDamping but by no more than this factor
 * @param processorInMeanDegrees a processor has this many times the mean number of neighbours, and
 *     more than a mean cluster has members
 * @param chainShare what a chain's edges and accounts count for
 * @param fewestInRing accounts
 * @param mostInRing accounts
 * @param fewestRingEdges the effective number of edges, below which a group is one payment
 * @param mostRingConductance less one over the ring's accounts
 * @param mostRingCut its conductance times its accounts, as a share of a mean cluster's accounts
 * @param ringsACluster so many are kept whole, though few of them can have a label
 * @param ringGap a ring takes no edge that is this many times lighter than its own
 * @param pathShare a light edge may be in a ring too, if it has over this share at both ends
 * @param seedsACluster so that a community of a fifth of the mean size expects five
 * @param fewestSeeds since smaller regions lose fewer small communities
 * @param mostVerticesASeed since a region grows by one hop a turn
 * @param firmShare a vertex whose region has this share of its votes stops voting
 * @param growingSweeps at most
 * @param calmGrowing growth ends when a sweep would move less than this share of the vertices
 * @param calmMovesACluster or fewer than this many for each cluster, up to half of the vertices
 * @param purifyingSweeps at most
 * @param calmPurifying the same for the votes after merging
 * @param nodesACluster the aggregates that merging leaves; voting leaves at least half as many
 * @param spareNodes and this many more, so that a small k has some choice too
 * @param recutClusters a recut makes aggregates as for at least this k
 * @param scrapCharge added to a region's conductance, over its accounts, to decide which joins
 *     first
 * @param mostUnevenness an aggregate holds at most this many times the mean accounts
 * @param patience a region waits if its closest neighbour with room is less than this share as
 *     close as a full one
 * @param moneyShare of a cluster's retention; the rest is by votes
 * @param usualOverNoise a ring's worth goes by at least this many times a cut through noise
 * @param chanceCharge on each cluster, in usual ones, for each unit of retention that noise has
 * @param ringWorth a ring's worth in usual clusters, where labels are plenty
 * @param scarceLabels at this k a ring is worth half of that
 * @param tightWorth the same for any other set that cuts nothing
 * @param tightSlack by which such a set's conductance may exceed the usual before its worth fades
 * @param fewestAccounts in a cluster that is no ring, or else a quarter of the mean
 * @param leastPrice a label is left spare unless it gains this much, in usual clusters
 * @param welcomeShare an aggregate moves only to a cluster to which it has this share of its most
 *     votes
 * @param blurredShare a cluster is blurred if one neighbour takes this share of its cut
 * @param firmness the mean square of the beliefs in a large community from which it is really two
 * @param cellsACluster made from the sketch
 * @param evenness the power of a cluster's size by which an account at a chain's end divides its
 *     votes for it, where those are close
 * @param cutsHalfChains whether half of each chain is cut up for spare labels even among faint
 *     communities
 * @param pieceRetention the share of a community's inner weight that each of many pieces is
 *     expected to keep
 * @param pieceRetentionByTop plus this times the share of an account's money on its heaviest edge
 * @param grainSlack pieces are cut until the grain is within this share of the best
 * @param pairFloor pairs with less than this share of the median community's conductance come last
 * @param loosePair from this conductance on, spare labels go to pieces instead
 * @param pairOverHalf or from this multiple of that of a community's best half
 */
public record Tuning(
    float dampedShare,
    float mostDamping,
    double processorInMeanDegrees,
    float chainShare,
    int fewestInRing,
    int mostInRing,
    double fewestRingEdges,
    double mostRingConductance,
    double mostRingCut,
    int ringsACluster,
    double ringGap,
    float pathShare,
    int seedsACluster,
    int fewestSeeds,
    int mostVerticesASeed,
    double firmShare,
    int growingSweeps,
    double calmGrowing,
    double calmMovesACluster,
    int purifyingSweeps,
    double calmPurifying,
    int nodesACluster,
    int spareNodes,
    int recutClusters,
    double scrapCharge,
    double mostUnevenness,
    double patience,
    double moneyShare,
    double usualOverNoise,
    double chanceCharge,
    double ringWorth,
    double scarceLabels,
    double tightWorth,
    double tightSlack,
    int fewestAccounts,
    double leastPrice,
    double welcomeShare,
    double blurredShare,
    double firmness,
    int cellsACluster,
    double evenness,
    boolean cutsHalfChains,
    double pieceRetention,
    double pieceRetentionByTop,
    double grainSlack,
    double pairFloor,
    double loosePair,
    double pairOverHalf) {
  public static final Tuning DEFAULT = leaning(0, 0);

  /**
   * With the method's choices tipped in two ways, each from 0 to 1.
   *
   * @param toSmall small clusters before large ones, and tight sets before pieces. A sample tips
   *     this the other way: its edges are fewer and heavier than its graph's, which flatters pieces
   *     of a community, and makes two close ones fainter.
   * @param toMoney what a cluster keeps of its money before what it keeps of its votes
   */
  public static Tuning leaning(double toSmall, double toMoney) {
    double worth = 1 + toSmall / 2;
    double looseness = 1 + toSmall / 4;
    return new Tuning(
        /* dampedShare= */ 0.25f,
        /* mostDamping= */ 32,
        /* processorInMeanDegrees= */ 8,
        /* chainShare= */ 1f / 64,
        /* fewestInRing= */ 5,
        /* mostInRing= */ 128,
        /* fewestRingEdges= */ 3,
        /* mostRingConductance= */ 0.3,
        /* mostRingCut= */ 0.075,
        /* ringsACluster= */ 3,
        /* ringGap= */ 5,
        /* pathShare= */ 0.35f,
        /* seedsACluster= */ 24,
        /* fewestSeeds= */ 10_000,
        /* mostVerticesASeed= */ 4096,
        /* firmShare= */ 0.6,
        /* growingSweeps= */ 8,
        /* calmGrowing= */ 0.1,
        /* calmMovesACluster= */ 1000,
        /* purifyingSweeps= */ 10,
        /* calmPurifying= */ 0.01,
        /* nodesACluster= */ 3,
        /* spareNodes= */ 96,
        /* recutClusters= */ 340,
        /* scrapCharge= */ 3,
        /* mostUnevenness= */ 3,
        /* patience= */ 0.5,
        /* moneyShare= */ 0.3 + 0.6 * toMoney,
        /* usualOverNoise= */ 1.5,
        /* chanceCharge= */ 0.6,
        /* ringWorth= */ 0.5 * worth,
        /* scarceLabels= */ 10,
        /* tightWorth= */ 0.25 * worth,
        /* tightSlack= */ 0.02,
        /* fewestAccounts= */ 10,
        /* leastPrice= */ 0.1,
        /* welcomeShare= */ 0.25,
        /* blurredShare= */ 0.33,
        /* firmness= */ 0.3 - 0.08 * toSmall,
        /* cellsACluster= */ 8,
        /* evenness= */ toSmall,
        /* cutsHalfChains= */ toSmall > 0,
        /* pieceRetention= */ 0.33,
        /* pieceRetentionByTop= */ 0.5,
        /* grainSlack= */ 0.08,
        /* pairFloor= */ 0.33,
        /* loosePair= */ 0.6 * looseness,
        /* pairOverHalf= */ 1.6 * looseness);
  }
}
