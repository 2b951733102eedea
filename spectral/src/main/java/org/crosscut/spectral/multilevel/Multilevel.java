package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.search.Goal.Cut.WHOLE;
import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.base.Progress;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.Solution;
import org.crosscut.spectral.components.Islands;
import org.crosscut.spectral.multilevel.Contest.Entry;
import org.crosscut.spectral.multilevel.Contest.Start;
import org.crosscut.spectral.pass.Vertices;
import org.crosscut.spectral.refine.Refinement;
import org.crosscut.spectral.search.Merit;
import org.crosscut.spectral.tuning.Effort;

/**
 * Spectral clustering by Rayleigh-Ritz in the space of vectors that are constant on aggregates of
 * accounts. The package's description lists the steps. All methods are collective.
 */
public final class Multilevel {
  private static final int REFINING_SWEEPS = 4;

  private final Graph graph;
  private final Islands islands;
  private final int k;
  private final long seed;
  private final Effort effort;
  private final float[] degree;
  private final Drafts plain;

  /** So many labels may be in doubt. */
  private final double tolerated;

  private boolean sketched;

  private Multilevel(
      Graph graph, Islands islands, int k, long seed, Effort effort, Progress progress) {
    this.graph = graph;
    this.islands = islands;
    this.k = k;
    this.seed = seed;
    this.effort = effort;
    this.tolerated = effort.doubtfulShare() * k;
    double[] ownDegree = graph.degrees();
    this.degree = Votes.sharedDegrees(graph, ownDegree);
    Core core = core(ownDegree);
    this.plain = new Drafts(graph, Votes.of(graph, degree, k), core, k, progress);
  }

  /**
   * Exactly k non-empty clusters, with the label -1 on islands.
   *
   * @param islands leave at least k vertices, in at most k components
   */
  public static Solution cluster(
      Graph graph, Islands islands, int k, long seed, Effort effort, Progress progress) {
    progress.stage("trees and rings");
    return new Multilevel(graph, islands, k, seed, effort, progress).cluster();
  }

  private Solution cluster() {
    Entry seeded = new Entry(plain, plain.fromSeeds(seed));
    if (!isInDoubt(seeded)) {
      int weak = seeded.draft().verdict().weak();
      return new Solution(finished(seeded), islands.count(), weak, false, false);
    }
    Drafts drafts =
        plain.with(HeavyGroups.withPaths(graph, degree, plain.votes(), plain.core(), k));
    List<Start> starts =
        List.of(
            new Start(this::mayBeMisled, _ -> clarified(drafts, sketch())),
            new Start(this::lacksLabels, best -> clarified(drafts.withoutRings(), best.draft())));
    int[] label =
        finished(Contest.winner(clarified(drafts, seeded.draft()), starts, effort.leastGain()));
    Merit merit = plain.merit(label, WHOLE);
    return new Solution(label, islands.count(), merit.weak(), merit.mostlyWeak(), sketched);
  }

  private boolean isInDoubt(Entry entry) {
    int[] label = entry.label();
    double[] size = plain.sizes(label, _ -> 1);
    return entry.draft().verdict().unclear() + chainClusters(label, size, 0) > tolerated
        || isUneven(size);
  }

  /** Chains cut next to nothing, so a draft that fused all else for their sake has no weak spot. */
  private boolean mayBeMisled(Entry entry) {
    int[] label = entry.label();
    long chains = chainClusters(label, plain.sizes(label, _ -> 1), TUNING.mostInRing());
    return entry.draft().verdict().suspect() + chains > tolerated;
  }

  /** Whether rings may hold labels that communities need. */
  private boolean lacksLabels(Entry entry) {
    return entry.draft().communities() == k
        && entry.drafts().core().rings() > tolerated
        && isUneven(plain.sizes(entry.label(), _ -> 1));
  }

  private boolean isUneven(double[] size) {
    double all = Arrays.stream(size).sum();
    double entropy =
        Arrays.stream(size).filter(s -> s > 0).map(s -> s / all * StrictMath.log(all / s)).sum();
    return entropy < StrictMath.log(effort.evenShare() * k);
  }

  /** The clusters that are mostly accounts in chains, and more than so many. */
  private long chainClusters(int[] label, double[] size, int least) {
    double[] chained = plain.sizes(label, v -> plain.votes().inChain()[v] ? 1 : 0);
    return IntStream.range(0, k).filter(c -> chained[c] > Math.max(least, size[c] / 2)).count();
  }

  private Draft sketch() {
    sketched = true;
    return plain.fromSketch(seed);
  }

  /** Settles and recuts while that gains, and then halves each community that is really several. */
  private Entry clarified(Drafts drafts, Draft first) {
    Draft draft = drafts.settled(first, seed);
    for (int cut = 0; cut < effort.mostRecuts() && draft.verdict().unclear() > tolerated; cut++) {
      draft = drafts.recut(draft, Hashing.mix(seed, cut));
      if (draft.verdict().gain() < effort.leastRecutGain()) {
        break;
      }
      draft = drafts.settled(draft, Hashing.mix(seed, cut));
    }
    for (int pass = 0; pass < effort.mostHalvings(); pass++) {
      Optional<Draft> finer = drafts.halved(draft, effort, Hashing.mix(seed, pass));
      if (finer.isEmpty()) {
        break;
      }
      draft = finer.get();
    }
    return new Entry(drafts, draft);
  }

  /** By slot: exactly k non-empty clusters, and -1 on islands. */
  private int[] finished(Entry entry) {
    Drafts drafts = entry.drafts();
    drafts.progress().stage("refine");
    int[] label =
        new SpareLabels(graph, degree, drafts.core(), drafts, k).filled(entry.draft(), seed);
    ChainHalves.labelInPlace(graph, drafts.votes().inChain(), label, k);
    return refined(drafts.core(), label);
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
    Refinement.refineInPlace(graph, open, k, REFINING_SWEEPS, seed);
    return Vertices.map(label.length, v -> ring[v] >= 0 ? label[v] : open[v]);
  }
}
