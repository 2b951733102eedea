package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.tuning.Tuning.TUNING;

import org.crosscut.base.Hashing;
import org.crosscut.base.Progress;
import org.crosscut.base.Refusal;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.refine.Refinement;

/**
 * Spectral clustering by Rayleigh-Ritz in the space of vectors that are constant on aggregates of
 * accounts. The package's description lists the steps.
 *
 * @param label by slot: exactly k non-empty clusters, and -1 on islands
 * @param weak the clusters that keep no more of their votes than one cut from noise would
 * @param sketched whether the first draft was so weak that a second was made from a sketch
 */
@SuppressWarnings("ArrayRecordComponent")
public record Multilevel(int[] label, int weak, boolean sketched) {
  private static final int REFINING_SWEEPS = 4;

  /**
   * Collective.
   *
   * @param accounts by owned vertex
   * @param island by slot, negative for the vertices to cluster: at least k, in at most k
   *     components
   */
  public static Multilevel cluster(
      Graph graph, int[] accounts, int[] island, int k, long seed, Progress progress) {
    progress.stage("trees and rings");
    double[] ownDegree = graph.degrees();
    float[] degree = Votes.sharedDegrees(graph, ownDegree);
    Core core = core(graph, accounts, ownDegree, island, k);
    Drafts drafts =
        new Drafts(graph, Votes.of(graph, degree, accounts, k), accounts, core, k, progress);
    Draft draft = drafts.fromSeeds(seed);
    double tolerated = TUNING.doubtfulShare() * k;
    // Communities that the votes fused may only look weak once a recut has parted them.
    boolean sketched = false;
    for (boolean clarified = false; ; clarified = true) {
      if (!sketched && draft.verdict().suspect() > tolerated) {
        sketched = true;
        Draft second = drafts.fromSketch(seed);
        draft = second.verdict().worth() > draft.verdict().worth() ? second : draft;
      } else if (clarified) {
        break;
      }
      if (draft.verdict().unclear() > tolerated) {
        core = HeavyGroups.withPaths(graph, accounts, degree, drafts.votes(), core, k);
        drafts = new Drafts(graph, drafts.votes(), accounts, core, k, progress);
        draft = clarified(drafts, draft, tolerated, seed);
      }
    }
    checkGroups(graph, accounts, draft.verdict().weak(), k);
    progress.stage("refine");
    int[] label = new SpareLabels(graph, accounts, degree, core, drafts, k).filled(draft, seed);
    ChainHalves.labelInPlace(graph, drafts.votes().inChain(), label);
    return new Multilevel(
        refined(graph, accounts, core, label, k, seed), draft.verdict().weak(), sketched);
  }

  /**
   * Recuts while that gains and more labels are in doubt than tolerated, and then smooths, unless
   * those labels are only spare.
   */
  private static Draft clarified(Drafts drafts, Draft first, double tolerated, long seed) {
    Draft draft = first;
    for (int cut = 0; cut < TUNING.mostRecuts(); cut++) {
      draft = drafts.recut(draft, Hashing.mix(seed, cut));
      if (draft.verdict().unclear() <= tolerated) {
        return draft;
      }
      if (draft.verdict().gain() < TUNING.leastRecutGain()) {
        break;
      }
    }
    int spare = drafts.k() - draft.communities();
    return draft.verdict().unclear() - spare > tolerated ? drafts.smoothed(draft, seed) : draft;
  }

  /** Banks that see too little of the communities make mixed groups, and cannot tell. */
  private static void checkGroups(Graph graph, int[] accounts, int weak, int k) {
    if (weak > Math.max(1, TUNING.mostWeakWithGroups() * k)
        && Vertices.sum(graph, v -> accounts[v]) > graph.partition().total()) {
      throw new Refusal(
          ("with groups, %s of %s clusters are no better than chance, so the groups may have"
                  + " hidden the communities; use a group size of 1")
              .formatted(weak, k));
    }
  }

  private static Core core(Graph graph, int[] accounts, double[] degree, int[] island, int k) {
    long all = Vertices.sum(graph, v -> island[v] < 0 ? accounts[v] : 0);
    DanglingTrees trees = DanglingTrees.peel(graph, accounts, all / k / 2);
    int owned = graph.owned();
    int[] label =
        Vertices.map(
            graph.slots(),
            v -> v < owned && island[v] < 0 && !trees.isPeeled(v) ? Regions.FREE : Regions.OUT);
    int rings = HeavyGroups.labelInPlace(graph, accounts, degree, label, k);
    return Core.of(graph, trees, label, rings);
  }

  /** Rings are hidden meanwhile: a sampled graph would pad them with chance neighbours. */
  private static int[] refined(
      Graph graph, int[] accounts, Core core, int[] label, int k, long seed) {
    int[] ring =
        core.trees().inherit(Vertices.map(label.length, v -> Math.max(-1, core.label()[v])));
    int[] open = Vertices.map(label.length, v -> ring[v] >= 0 ? -1 : label[v]);
    int[] refined = Refinement.refine(graph, accounts, open, k, REFINING_SWEEPS, seed);
    return Vertices.map(label.length, v -> ring[v] >= 0 ? label[v] : refined[v]);
  }
}
