package org.crosscut.spectral.sparsify.error;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.spectral.sparsify.slow.WeakSets;
import org.jspecify.annotations.Nullable;

/**
 * The searches of one {@link Measurement}, and the passes that they share.
 *
 * <p>{@link Ripples} from the worst {@link Stars} mark out a small {@link Region}, where a {@link
 * Probe} takes many steps. No star shows a fault that is spread over many vertices. That of a weak
 * set shows in the {@link KeptCuts}. Where others are likely, a {@link WideSearch} finds the
 * region. Those of small {@link Communities} are probed for apart, as a long search finds them
 * late.
 *
 * <p>The search {@linkplain #nearStars near the stars} comes first. It is cheap and finds nearly
 * all faults, so the others mostly run once, on the mended sample.
 */
final class Searches {
  /** Enough to lift a fault of any shape out of the noise of a million vertices. */
  private static final int WIDE_STEPS = 32;

  static final int PROBE_STEPS = 48;

  /** Where the typical row errs by more, in limits, many rows together may pass the limit. */
  private static final double NOISY_ERROR = 0.24;

  /**
   * A probe finds up to about 1.45 times the largest star. If it finds more, and comes near the
   * limit, then stars do not show where this sample errs.
   */
  private static final double MOST_BEYOND_STARS = 1.6;

  private static final double NEAR_THE_LIMIT = 0.8;

  /** A wide search's fault is local if a probe finds this much of it. */
  private static final double PROBED_PART = 0.97;

  private final float limit;
  private final Remoteness remoteness;
  private final Diagonal diagonal;
  private final Stars stars;
  private final WeakSets weakSets;

  /** By side, where faults were mended. Their stars no longer show what may be left around them. */
  private final int[][] mended = {Scan.NOTHING, Scan.NOTHING};

  private Comparison comparison;
  private long seed;
  private double typical;
  private boolean trustsStars;

  /** The vertices of each region of small communities. No mend changes the choice. */
  private @Nullable List<int[]> remote;

  // Of the present sample.
  private final List<Finding> findings = new ArrayList<>();
  private final List<Mend.Fault> faults = new ArrayList<>();

  /** What the passes of the first search have gathered for the others. */
  record Gathered(KeptCuts cuts, List<int[]> remote, Region firstRemote) {}

  /**
   * Collective.
   *
   * @param isRedrawn whether an earlier sample of the share had a fault that no mend removed
   */
  Searches(
      Comparison comparison, double limit, Remoteness remoteness, long seed, boolean isRedrawn) {
    this.trustsStars = remoteness.isLargeAndPlain() && !isRedrawn;
    this.comparison = comparison;
    this.limit = (float) limit;
    this.remoteness = remoteness;
    this.seed = seed;
    this.weakSets = remoteness.slow().weakSets(comparison.exact());
    this.diagonal = Diagonal.of(comparison);
    this.stars = Stars.of(comparison, diagonal, this.limit);
  }

  Pairs kept() {
    return comparison.kept();
  }

  /** That of {@link Noise}. */
  double typical() {
    return typical;
  }

  /** Of the searches since the last mend. Earlier ones are blamed first. */
  List<Finding> findings() {
    return findings;
  }

  /** Collective. */
  Gathered nearStars() {
    KeptCuts cuts = new KeptCuts(comparison, weakSets);
    Ripples ripples = new Ripples(comparison, diagonal, suspects(), limit);
    if (remote == null) {
      Noise noise = new Noise(comparison.tiles(), diagonal, stars, limit);
      comparison.pass(ripples, cuts.ghosts(), noise);
      typical = noise.typical();
      Communities communities =
          new Communities(comparison.tiles(), diagonal, remoteness, noise.around());
      comparison.pass(ripples, cuts, communities);
      comparison.pass(ripples, communities);
      remote = communities.regions();
      diagonal.learn(Scan.joined(remote));
    } else {
      comparison.pass(ripples, cuts.ghosts());
      comparison.pass(ripples, cuts);
      comparison.pass(ripples);
    }
    List<Region> bySide = Parallel.map(Comparison.SIDES, ripples::region);
    Region firstRemote =
        new Region(comparison, remote.isEmpty() ? Scan.NOTHING : remote.getFirst());
    comparison.pass(bySide.getFirst(), bySide.getLast(), firstRemote);
    probe(bySide, ripples);
    double explained = Math.max(NEAR_THE_LIMIT * limit, MOST_BEYOND_STARS * stars.largest());
    trustsStars &=
        typical <= NOISY_ERROR * limit
            && findings.stream().allMatch(finding -> finding.error() <= explained);
    return new Gathered(cuts, remote, firstRemote);
  }

  private int[][] suspects() {
    int[][] suspects = stars.suspects();
    Arrays.setAll(
        suspects,
        side ->
            Arrays.stream(Scan.joined(List.of(suspects[side], mended[side]))).distinct().toArray());
    return suspects;
  }

  /** The searches for faults that no star shows. Collective. */
  void beyondStars(Gathered gathered) {
    if (!trustsStars) {
      searchEverywhere();
    }
    KeptCuts cuts = gathered.cuts;
    findings.addAll(List.of(cuts.finding(0, limit), cuts.finding(1, limit)));
    Start start = Start.atRemote(diagonal, comparison.tiles().own(), remoteness, cuts, limit, seed);
    for (int i = 0; i < gathered.remote.size(); i++) {
      Region region =
          i == 0 ? gathered.firstRemote : new Region(comparison, gathered.remote.get(i));
      if (i > 0) {
        comparison.pass(region);
      }
      probe(List.of(region, region), start);
    }
  }

  private void searchEverywhere() {
    comparison.tiles().share(diagonal.codes());
    WideSearch wide =
        new WideSearch(comparison, diagonal, limit, Start.atSuspects(diagonal, suspects(), seed));
    wide.run(WIDE_STEPS);
    findings.addAll(0, List.of(wide.finding(0), wide.finding(1)));
    List<Region> bySide = Parallel.map(Comparison.SIDES, wide::region);
    comparison.pass(bySide.getFirst(), bySide.getLast());
    probe(bySide, wide);
  }

  private void probe(List<Region> bySide, Start start) {
    List<Finding> found =
        Parallel.map(
            Comparison.SIDES,
            side -> Probe.search(bySide.get(side), side, v -> start.value(side, v), PROBE_STEPS));
    for (Finding finding : found) {
      int side = finding.side();
      findings.add(finding);
      if (finding.error() > limit) {
        faults.add(
            new Mend.Fault(bySide.get(side), side, finding.error(), v -> start.value(side, v)));
      }
    }
  }

  /**
   * Mends the faults that were found, if there are some and all are local. The searches must then
   * begin again, and do so from new noise. Only the tiles that changed are scored again.
   * Collective.
   */
  Optional<Patch> mend() {
    boolean areProbed =
        findings.stream().allMatch(finding -> finding.error() <= limit || isProbed(finding));
    Optional<Mend> mend =
        areProbed ? Mend.of(faults, comparison, diagonal, limit) : Optional.empty();
    faults.clear();
    mend.ifPresent(this::apply);
    return mend.map(Mend::patch);
  }

  private boolean isProbed(Finding finding) {
    return faults.stream()
        .anyMatch(fault ->
            fault.side() == finding.side() && fault.error() >= PROBED_PART * finding.error());
  }

  private void apply(Mend mend) {
    Pairs kept = mend.patch().applyTo(comparison.kept());
    comparison = new Comparison(comparison.exact(), kept, comparison.ground());
    BitSet touched = mend.patch().touched(comparison.tiles());
    diagonal.renew(comparison, touched::get);
    stars.renew(comparison, touched::get);
    Arrays.setAll(mended, side -> Scan.joined(List.of(mended[side], mend.peaks(side))));
    findings.clear();
    seed = Hashing.mix(seed, 1);
  }
}
