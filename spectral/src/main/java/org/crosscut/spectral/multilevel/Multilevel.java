package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.base.Progress;
import org.crosscut.base.Refusal;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.Solution;
import org.crosscut.spectral.components.Islands;
import org.crosscut.spectral.eigen.SpectralClustering;
import org.crosscut.spectral.refine.Bar;
import org.crosscut.spectral.refine.Refinement;
import org.crosscut.spectral.refine.Standing;
import org.crosscut.spectral.search.Goal;

/**
 * Spectral clustering by Rayleigh-Ritz in the space of vectors that are constant on aggregates of
 * accounts. The package's description lists the steps. All methods are collective.
 */
public final class Multilevel {
  private static final int REFINING_SWEEPS = 4;

  /** In regularized runs, which have wider gaps and one start of k-means. */
  private static final int TEXTBOOK_COST = 4;

  private final Graph graph;
  private final Islands islands;
  private final int k;
  private final long seed;
  private final float[] degree;
  private final Drafts plain;

  /** So many labels may be in doubt. */
  private final double tolerated;

  private Multilevel(Graph graph, Islands islands, int k, long seed, Progress progress) {
    this.graph = graph;
    this.islands = islands;
    this.k = k;
    this.seed = seed;
    this.tolerated = TUNING.doubtfulShare() * k;
    double[] ownDegree = graph.degrees();
    this.degree = Votes.sharedDegrees(graph, ownDegree);
    Core core = core(ownDegree);
    this.plain = new Drafts(graph, Votes.of(graph, degree, k), core, k, progress);
  }

  /**
   * Exactly k non-empty clusters, with the label -1 on islands.
   *
   * @param islands leave at least k vertices, in at most k components
   * @param sampled whether the graph is a sample of the one on which the clusters are judged
   */
  public static Solution cluster(
      Graph graph, Islands islands, int k, long seed, boolean sampled, Progress progress) {
    progress.stage("trees and rings");
    return new Multilevel(graph, islands, k, seed, progress).cluster(sampled);
  }

  private Solution cluster(boolean sampled) {
    Draft seeded = plain.fromSeeds(seed);
    Finished first = clarified(seeded);
    // Communities that the votes fused may only look weak once a recut has parted them.
    boolean suspect =
        Math.max(seeded.verdict().suspect(), first.draft().verdict().suspect()) > tolerated;
    // Chains cut next to nothing, so a draft that fused all else for their sake has no weak spot.
    boolean misled = suspect || chainClusters(first, TUNING.mostInRing()) > tolerated;
    if (!misled && !mayBeCoarse(first) && !(isCheap(1) && mayHaveFused(first))) {
      return new Solution(first.label(), islands.count(), first.weak(), false, Bar.NONE);
    }
    Contest contest = new Contest(plain, first);
    // Where it costs little, both runs make the same drafts, whichever doubt each of them had.
    boolean sketched = misled || isCheap(1);
    if (sketched) {
      plain.fromSketch(seed).forEach(draft -> contest.enter(clarified(draft)));
    }
    Finished leader = contest.leader();
    Drafts drafts = leader.drafts();
    Finished close = finished(drafts, drafts.recut(leader.draft(), Goal.Cut.CLOSE, ~seed));
    contest.enter(close);
    Optional<Reference> regularized = Optional.empty();
    // Where chains hold most labels, reserves would break the textbook's bound to mend the grain.
    if (2 * chainClusters(leader, 0) <= k) {
      Drafts ringless = drafts.withoutRings();
      contest.enterAsReserve(finished(ringless, ringless.evenPieces(close.draft(), seed)));
      regularized = reference(1, rest -> SpectralClustering.regularized(rest, k, seed));
    }
    // Its eigenvectors part communities that every draft from votes may have fused.
    regularized.ifPresent(
        run -> contest.enter(finished(drafts, drafts.fromClusters(run.refined(), seed))));
    // The loosest pairs may break that run's bound.
    Optional<Reference> atRisk =
        regularized.filter(_ -> sampled && leader.draft().communities() < k);
    if (atRisk.isPresent()) {
      contest.enterAsLastResort(finished(drafts, leader.draft(), true));
    }
    Contest.Winner winner =
        contest.decide(
            regularized,
            () -> reference(TEXTBOOK_COST, rest -> SpectralClustering.textbook(rest, k, seed)),
            sampled);
    checkChoice(winner, atRisk);
    return new Solution(winner.label(), islands.count(), winner.weak(), sketched, winner.bar());
  }

  /** The clusters that are mostly accounts in chains, and more than so many. */
  private long chainClusters(Finished draft, int least) {
    double[] all = plain.sizes(draft.label(), _ -> 1);
    double[] chained = plain.sizes(draft.label(), v -> plain.votes().inChain()[v] ? 1 : 0);
    return IntStream.range(0, k).filter(c -> chained[c] > least && 2 * chained[c] > all[c]).count();
  }

  /** Whether labels were left over, or their sizes tell far less than k even ones would. */
  private boolean mayBeCoarse(Finished first) {
    double[] size = plain.sizes(first.label(), _ -> 1);
    double all = Arrays.stream(size).sum();
    double entropy = Arrays.stream(size).map(s -> s / all * StrictMath.log(all / s)).sum();
    return k - first.draft().communities() > tolerated
        || entropy < TUNING.evenShare() * StrictMath.log(k);
  }

  /** Some communities lie close, or a chain has a label, so others may have had to share one. */
  private boolean mayHaveFused(Finished first) {
    return first.draft().verdict().adjacent() + chainClusters(first, 0) > tolerated;
  }

  /** Whether so many regularized runs can be afforded. */
  private boolean isCheap(int runs) {
    return SpectralClustering.isCheap(runs * islands.clusteredVertices(), k);
  }

  /** Empty if the run would cost too much, or has no result. */
  private Optional<Reference> reference(int cost, Function<Graph, int[]> run) {
    if (!isCheap(cost)) {
      return Optional.empty();
    }
    int[] label;
    try {
      label = islands.apart(graph, run);
    } catch (Refusal unconverged) {
      return Optional.empty();
    }
    return Optional.of(
        new Reference(
            Standing.measure(graph, label, k),
            Refinement.refine(graph, label, k, REFINING_SWEEPS, seed)));
  }

  /**
   * Recuts while that gains and more labels are in doubt than tolerated, and then smooths, unless
   * those labels are only spare.
   */
  private Finished clarified(Draft first) {
    if (first.verdict().unclear() <= tolerated) {
      return finished(plain, first);
    }
    Drafts drafts =
        plain.with(HeavyGroups.withPaths(graph, degree, plain.votes(), plain.core(), k));
    Draft draft = first;
    for (int cut = 0; cut < TUNING.mostRecuts(); cut++) {
      draft = drafts.recut(draft, Goal.Cut.WHOLE, Hashing.mix(seed, cut));
      if (draft.verdict().unclear() <= tolerated
          || draft.verdict().gain() < TUNING.leastRecutGain()) {
        break;
      }
    }
    int spare = k - draft.communities();
    return finished(
        drafts,
        draft.verdict().unclear() - spare > tolerated ? drafts.smoothed(draft, seed) : draft);
  }

  private Finished finished(Drafts drafts, Draft draft) {
    return finished(drafts, draft, false);
  }

  private Finished finished(Drafts drafts, Draft draft, boolean avoidsPairs) {
    drafts.progress().stage("refine");
    int[] label =
        new SpareLabels(graph, degree, drafts.core(), drafts, k).filled(draft, avoidsPairs, seed);
    ChainHalves.labelInPlace(graph, drafts.votes().inChain(), label);
    return new Finished(drafts, draft, refined(drafts.core(), label));
  }

  /**
   * @param atRisk the regularized run, if labels were spare. Else the k clusters may be the true
   *     ones, which excuse its bound.
   */
  private void checkChoice(Contest.Winner winner, Optional<Reference> atRisk) {
    if (winner.bar().overCentral(winner.standing()) > TUNING.mostOverCentral()
        || atRisk.filter(run -> Bar.breaks(winner.standing(), run.standing())).isPresent()) {
      throw new Refusal(
          ("the graph has unlike partitions into %s clusters, and none was found that is sure to"
                  + " keep the promised quality; try another k")
              .formatted(k));
    }
  }

  private Core core(double[] ownDegree) {
    int[] island = islands.number();
    long all = islands.clusteredVertices();
    DanglingTrees trees = DanglingTrees.peel(graph, all / k / 2);
    int owned = graph.owned();
    int[] label =
        Vertices.map(
            graph.slots(),
            v -> v < owned && island[v] < 0 && !trees.isPeeled(v) ? Regions.FREE : Regions.OUT);
    int rings = HeavyGroups.labelInPlace(graph, ownDegree, label, k);
    return Core.of(graph, trees, label, rings);
  }

  /** Rings are hidden meanwhile: a sampled graph would pad them with chance neighbours. */
  private int[] refined(Core core, int[] label) {
    int[] ring =
        core.trees().inherit(Vertices.map(label.length, v -> Math.max(-1, core.label()[v])));
    int[] open = Vertices.map(label.length, v -> ring[v] >= 0 ? -1 : label[v]);
    int[] refined = Refinement.refine(graph, open, k, REFINING_SWEEPS, seed);
    return Vertices.map(label.length, v -> ring[v] >= 0 ? label[v] : refined[v]);
  }
}
