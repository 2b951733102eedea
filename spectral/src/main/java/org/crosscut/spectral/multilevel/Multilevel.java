package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.search.Goal.Cut.WHOLE;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.crosscut.base.Aside;
import org.crosscut.base.Hashing;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.spectral.Solution;
import org.crosscut.spectral.components.Islands;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Survey;
import org.crosscut.spectral.pass.Vertices;
import org.crosscut.spectral.refine.Refinement;
import org.crosscut.spectral.search.Merit;
import org.crosscut.spectral.search.Search;
import org.crosscut.spectral.sketch.Sketch;
import org.crosscut.spectral.tuning.Effort;
import org.crosscut.spectral.tuning.Tuning;

/**
 * Spectral clustering by Rayleigh-Ritz in the space of vectors that are constant on aggregates of
 * accounts. The package's description lists the steps. All methods are collective.
 */
public final class Multilevel implements AutoCloseable {
  private static final int REFINING_SWEEPS = 4;

  /** Where few move, what they set going is left to the refinement on raw edges. */
  private static final double CALM_REFINING = 0.03;

  private static final double MOST_FAINT_SHARE = 0.25;

  /** A sketch reads the whole graph again, and finds a few faint communities of many no better. */
  private static final double SKETCHED_SHARE = 0.1;

  /** A sketch has about a column for each of so many, and shows them as well as anything can. */
  private static final int FEW_CLUSTERS = 2 * Sketch.COLUMNS;

  private final Graph graph;
  private final Islands islands;
  private final int k;
  private final long seed;
  private final Effort effort;
  private final Tuning tuning;
  private final Survey survey;
  private final HeavyGroups groups;
  private final Drafts plain;

  /** So many labels may be in doubt. */
  private final double tolerated;

  private boolean sketched;

  /**
   * @param drafts made it; their core has its rings
   * @param whole whether halving has found no more communities that are really two
   */
  private record Entry(Drafts drafts, Draft draft, boolean whole) {}

  /**
   * @param wasInDoubt whether the first draft was
   * @param fitsK whether each cluster is a community or a ring, and none only uses up a label
   * @param communities the clusters that are such
   */
  record Outcome(Solution solution, boolean wasInDoubt, boolean fitsK, int communities) {}

  private Multilevel(
      Graph graph,
      Survey survey,
      Islands islands,
      int k,
      long seed,
      Tuning tuning,
      Effort effort,
      Progress progress) {
    this.graph = graph;
    this.islands = islands;
    this.k = k;
    this.seed = seed;
    this.effort = effort;
    this.tolerated = effort.doubtfulShare() * k;
    this.tuning = tuning;
    this.survey = survey;
    this.groups = new HeavyGroups(graph, survey, k, tuning);
    Core core = core();
    this.plain = new Drafts(graph, Votes.of(graph, survey, k, tuning), core, k, tuning, progress);
  }

  /**
   * Exactly k non-empty clusters, with the label -1 on islands.
   *
   * @param survey has the halo's degrees
   * @param islands leave at least k vertices, in at most k components
   */
  public static Solution cluster(
      Graph graph,
      Survey survey,
      Islands islands,
      int k,
      HeadStart tiles,
      long seed,
      Progress progress) {
    return run(graph, survey, islands, k, tiles, seed, Tuning.DEFAULT, progress).solution();
  }

  static Outcome run(
      Graph graph,
      Survey survey,
      Islands islands,
      int k,
      HeadStart tiles,
      long seed,
      Tuning tuning,
      Progress progress) {
    progress.stage("trees and rings");
    // One thread clears a new array, which takes about a second a gigabyte on fresh pages.
    try (Aside<int[]> label = new Aside<>("labels", () -> new int[graph.slots()]);
        Multilevel method =
            new Multilevel(graph, survey, islands, k, seed, tuning, Effort.DEFAULT, progress)) {
      return method.cluster(tiles, label.await());
    }
  }

  /** Another method's labels, with this one's test for weak clusters. */
  static Solution tested(Graph graph, Survey survey, Islands islands, int k, int[] label) {
    try (Multilevel method =
        new Multilevel(
            graph, survey, islands, k, 0, Tuning.DEFAULT, Effort.DEFAULT, Progress.NONE)) {
      return method.tested(label);
    }
  }

  private Solution tested(int[] label) {
    Merit merit = plain.meritOfVotes(label);
    return new Solution(label, islands.count(), merit.weak(), merit.mostlyWeak(), sketched);
  }

  @Override
  public void close() {
    plain.votes().graph().close();
  }

  private Outcome cluster(HeadStart tiles, int[] bySlot) {
    Optional<Draft> inOrder = tiles.help(graph) ? Optional.empty() : plain.fromOrder(bySlot, seed);
    return inOrder
        .filter(draft -> !isInDoubt(new Entry(plain, draft, false)) && !hasNeighbours(draft))
        .or(() -> plain.fromSeeds(tiles, bySlot, true, seed))
        .map(this::fromFirst)
        .orElseGet(() -> fromSketch(tiles, bySlot));
  }

  /** The regions get their chance only if the sketch leaves many communities faint. */
  private Outcome fromSketch(HeadStart tiles, int[] bySlot) {
    sketched = true;
    Drafts drafts = withPaths();
    Entry best = clarified(drafts, plain.fromSketch(seed));
    Search.Verdict verdict = best.draft().verdict();
    if ((k > FEW_CLUSTERS ? verdict.faint() : verdict.chance()) > MOST_FAINT_SHARE * k) {
      Draft seeded = plain.fromSeeds(tiles, bySlot, false, seed).orElseThrow();
      best = better(clarified(drafts, seeded), best);
    }
    return inDoubt(drafts, best);
  }

  private Drafts withPaths() {
    return plain.with(groups.withPaths(plain.core(), plain.votes()));
  }

  private Outcome fromFirst(Draft draft) {
    Entry seeded = new Entry(plain, draft, false);
    boolean isInDoubt = isInDoubt(seeded);
    if (!isInDoubt && hasNeighbours(draft)) {
      // Neighbouring communities are no cause for doubt, but plain votes leave some of their
      // accounts with each other.
      seeded = new Entry(plain, plain.settled(seeded.draft(), seed), false);
      isInDoubt = isInDoubt(seeded);
    }
    if (!isInDoubt) {
      int weak = seeded.draft().verdict().chance();
      return new Outcome(
          new Solution(finished(seeded), islands.count(), weak, false, false), false, true, k);
    }

    Drafts drafts = withPaths();
    Entry best = clarified(drafts, seeded.draft());
    if (mayBeMisled(best)) {
      sketched = true;
      best = better(best, clarified(drafts, plain.fromSketch(seed)));
    }
    return inDoubt(drafts, best);
  }

  private boolean hasNeighbours(Draft draft) {
    return draft.verdict().unclear() + draft.verdict().neighbours() > tolerated;
  }

  private Outcome inDoubt(Drafts drafts, Entry leader) {
    Entry best =
        lacksLabels(leader)
            ? better(leader, clarified(drafts.withoutRings(), leader.draft()))
            : leader;
    int[] label = finished(best);
    boolean fitsK =
        best.draft().communities() == k && !hasPieceOfChain(label, best.drafts().core());
    return new Outcome(tested(label), true, fitsK, best.draft().communities());
  }

  /** Whether some cluster is no ring, and has too few accounts outside chains for a community. */
  private boolean hasPieceOfChain(int[] label, Core core) {
    long[] inRing = Marks.of(graph.owned(), core.inRings());
    long[] inChain = plain.votes().inChain();
    double[] ringed = Vertices.sizes(graph, label, k, v -> Marks.has(inRing, v) ? 1 : 0);
    double[] chained = Vertices.sizes(graph, label, k, v -> Marks.has(inChain, v) ? 1 : 0);
    double[] size = Vertices.sizes(graph, label, k);
    return IntStream.range(0, k)
        .anyMatch(c ->
            2 * ringed[c] < size[c]
                && size[c] - chained[c] < Math.min(chained[c], tuning.fewestAccounts()));
  }

  private boolean isInDoubt(Entry entry) {
    int[] label = entry.draft().community();
    double[] size = Vertices.sizes(graph, label, k);
    return entry.draft().verdict().unclear() + chainClusters(label, size, 0) > tolerated
        || isUneven(size);
  }

  /** Chains cut next to nothing, so a draft that fused all else for their sake has no weak spot. */
  private boolean mayBeMisled(Entry entry) {
    int[] label = entry.draft().community();
    long chains = chainClusters(label, Vertices.sizes(graph, label, k), tuning.mostInRing());
    Search.Verdict verdict = entry.draft().verdict();
    // Had the spare labels come from fused communities, halving would have met about so many.
    double met = (k - verdict.clusters()) * Math.min(1, 2.0 * effort.triedCommunities() / k);
    boolean explained = entry.whole && met > effort.mostUnseenCouples();
    double doubtful = (explained ? verdict.faint() : verdict.suspect()) + chains;
    boolean isDear = Effort.isLarge(graph) && k > FEW_CLUSTERS && chains <= tolerated;
    return doubtful > (isDear ? SKETCHED_SHARE * k : tolerated);
  }

  /** Whether rings may hold labels that communities need. */
  private boolean lacksLabels(Entry entry) {
    return entry.draft().communities() == k
        && entry.drafts().core().rings() > tolerated
        && isUneven(Vertices.sizes(graph, entry.draft().community(), k));
  }

  private boolean isUneven(double[] size) {
    double all = Arrays.stream(size).sum();
    double entropy =
        Arrays.stream(size).filter(s -> s > 0).map(s -> s / all * StrictMath.log(all / s)).sum();
    return entropy < StrictMath.log(effort.evenShare() * k);
  }

  /** The clusters that are mostly accounts in chains, and more than so many. */
  private long chainClusters(int[] label, double[] size, int least) {
    double[] own = new double[k];
    Arrays.stream(Marks.list(plain.votes().inChain()))
        .filter(v -> label[v] >= 0)
        .forEach(v -> own[label[v]]++);
    double[] chained = Collectives.sum(graph.team(), own);
    return IntStream.range(0, k).filter(c -> chained[c] > Math.max(least, size[c] / 2)).count();
  }

  /**
   * The only rule for choosing, on a sample and on a whole graph. It judges communities alone:
   * pieces that only fill spare labels would flatter a draft that had found too few.
   */
  private Entry better(Entry best, Entry rival) {
    return best.drafts.gain(best.draft, rival.draft, WHOLE) > effort.leastGain() ? rival : best;
  }

  /** Settles and recuts while that gains, and then halves each community that is really several. */
  private Entry clarified(Drafts drafts, Draft first) {
    boolean onlySpare = first.verdict().unclear() - (k - first.communities()) <= tolerated;
    Draft draft =
        onlySpare
                && !isWorthIt(
                    first,
                    seed,
                    some -> drafts.movedAmong(first, some, seed) >= effort.leastMovedShare())
            ? drafts.withRings(first, seed)
            : drafts.settled(first, seed);

    for (int cut = 0; cut < effort.mostRecuts() && draft.verdict().unclear() > tolerated; cut++) {
      long salt = Hashing.mix(seed, cut);
      Draft before = draft;
      if (draft.verdict().chance() <= tolerated
          && !isWorthIt(
              draft,
              salt,
              some -> drafts.gainOfRecut(before, some, salt) >= effort.leastRecutGain())) {
        break;
      }
      draft = drafts.recut(draft, salt);
      if (draft.verdict().gain() < effort.leastRecutGain()) {
        break;
      }
      draft = drafts.settled(draft, salt);
    }
    return halved(drafts, draft);
  }

  /** In a large graph, a later pass tests only the halves that the last one made. */
  private Entry halved(Drafts drafts, Draft first) {
    Draft draft = first;
    Optional<boolean[]> halves = Optional.empty();
    for (int pass = 0; pass < effort.mostHalvings(); pass++) {
      long salt = Hashing.mix(seed, pass);
      Draft before = draft;
      if (halves.isEmpty()
          && !isWorthIt(
              draft,
              ~salt,
              some ->
                  drafts.halvesAmong(before, some, salt)
                      >= effort.doubtfulShare() * effort.triedCommunities())) {
        return new Entry(drafts, draft, true);
      }
      boolean[] all = new boolean[draft.communities()];
      Arrays.fill(all, true);
      Optional<Drafts.Finer> finer = drafts.halved(draft, halves.orElse(all), effort, salt);
      if (finer.isEmpty()) {
        return new Entry(drafts, draft, true);
      }
      draft = finer.get().draft();
      halves = finer.filter(_ -> Effort.isLarge(graph)).map(this::halves);
    }
    return new Entry(drafts, draft, false);
  }

  /** By community, whether most of it comes from one that was halved. */
  private boolean[] halves(Drafts.Finer finer) {
    int[] label = finer.draft().community();
    int count = finer.draft().communities();
    double[] lead = Vertices.sizes(graph, label, count, v -> Marks.has(finer.parted(), v) ? 1 : -1);
    boolean[] halves = new boolean[count];
    IntStream.range(0, count).forEach(c -> halves[c] = lead[c] > 0);
    return halves;
  }

  /**
   * Whether a step passes its trial. It has none where that would cost half as much as the step.
   */
  private boolean isWorthIt(Draft draft, long salt, Predicate<boolean[]> trial) {
    double[] size = Vertices.sizes(graph, draft.community(), draft.communities());
    double all = Arrays.stream(size).sum();
    boolean[] chosen = new boolean[size.length];
    double tried = 0;
    for (int c = 0; c < size.length; c++) {
      chosen[c] = Hashing.unit(Hashing.mix(salt, c)) * all < effort.triedCommunities() * size[c];
      tried += chosen[c] ? size[c] : 0;
    }
    return 2 * tried > all || trial.test(chosen);
  }

  /** By slot: exactly k non-empty clusters, and -1 on islands. It uses the draft up. */
  private int[] finished(Entry entry) {
    Drafts drafts = entry.drafts();
    drafts.progress().stage("refine");
    int[] label =
        entry.draft().hasHalo() ? entry.draft().community() : drafts.spread(entry.draft());
    Optional<ChainLabels> chains =
        Chains.of(graph, drafts.votes().inChain(), tuning)
            .map(found -> new ChainLabels(found, drafts.votes(), k, tuning));
    int inUse = entry.draft().communities();
    // Among faint communities two runs differ in their spare labels, and such pieces are far
    // tighter. A sample makes communities fainter, so the hub also tries a way between.
    boolean isClear = entry.draft().verdict().suspect() <= tolerated;
    if (inUse < k && chains.isPresent() && (isClear || tuning.cutsHalfChains())) {
      inUse = chains.get().takeSpare(label, inUse, !isClear);
    }
    new SpareLabels(graph, survey, drafts, k, tuning).fillInPlace(label, inUse, seed);
    chains.ifPresent(found -> found.halve(label));
    refineInPlace(drafts.core(), label);
    return label;
  }

  private Core core() {
    DanglingTrees trees = DanglingTrees.peel(graph, islands.clusteredVertices() / k / 2);
    long[] takesPart = Marks.all(graph.owned());
    Arrays.stream(islands.members()).forEach(v -> Marks.clear(takesPart, v));
    Arrays.stream(trees.peeled()).forEach(v -> Marks.clear(takesPart, v));
    return groups.core(trees, takesPart);
  }

  /** Rings are hidden meanwhile: a sampled graph would pad them with chance neighbours. */
  private void refineInPlace(Core core, int[] label) {
    int[] hidden = core.ringsWithTrees();
    int[] kept = Tables.select(label, hidden);
    Vertices.assign(graph, label, hidden, Regions.OUT);
    // What later sweeps move in a large graph, the refinement on raw edges moves again.
    int sweeps = Effort.isLarge(graph) ? 1 : REFINING_SWEEPS;
    Refinement.refineInPlace(graph, label, k, sweeps, CALM_REFINING, seed);
    Vertices.assign(graph, label, hidden, kept);
  }
}
