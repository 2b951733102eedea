package org.crosscut.spectral.sparsify.error;

import java.util.ArrayList;
import java.util.List;
import org.crosscut.base.Parallel;

/**
 * The searches of one {@link Measurement}, and the passes that they share.
 *
 * <p>{@link Ripples} from the worst {@link Stars} mark out a small {@link Region}, where a {@link
 * Probe} takes many steps. No star shows a fault that is spread over many vertices. That of a weak
 * set shows in the {@link KeptCuts}. Where others are likely, a {@link WideSearch} finds the
 * region. Those of small {@link Communities} are probed for apart, as a long search finds them
 * late.
 */
final class Searches {
  /** Enough to lift a fault of any shape out of the noise of a million vertices. */
  private static final int WIDE_STEPS = 32;

  static final int PROBE_STEPS = 48;

  /** Where the typical row errs by more, in limits, many rows together may pass the limit. */
  private static final double NOISY_ERROR = 0.24;

  private final Comparison comparison;
  private final float limit;
  private final Remoteness remoteness;
  private final long seed;
  private final Diagonal diagonal;
  private final KeptCuts cuts;
  private final List<Finding> findings = new ArrayList<>();
  private final List<Mend.Fault> faults = new ArrayList<>();

  /**
   * @param typical that of {@link Noise}
   * @param findings earlier ones are blamed first
   * @param faults one for each finding beyond the limit that a probe made
   */
  record Result(double typical, List<Finding> findings, List<Mend.Fault> faults) {}

  /** What the stars leave. The ripples have made their first hop. */
  private record Survey(int[][] suspects, Ripples ripples, double typical, char[] noise) {}

  /** Collective. */
  Searches(Comparison comparison, double limit, Remoteness remoteness, long seed) {
    this.comparison = comparison;
    this.limit = (float) limit;
    this.remoteness = remoteness;
    this.seed = seed;
    this.diagonal = Diagonal.of(comparison);
    this.cuts = new KeptCuts(comparison, remoteness.slow().weakSets());
  }

  /** Collective. */
  Result run() {
    Survey survey = survey();
    Communities communities =
        new Communities(comparison.tiles(), diagonal, remoteness, survey.noise);
    Leads leads =
        survey.typical <= NOISY_ERROR * limit && remoteness.isLargeAndPlain()
            ? ripple(survey.ripples, communities)
            : searchEverywhere(survey.suspects, communities);
    List<Region> bySide = Parallel.map(Comparison.SIDES, leads::region);
    List<int[]> remote = communities.regions();

    Region region = new Region(comparison, remote.isEmpty() ? Scan.NOTHING : remote.getFirst());
    comparison.pass(bySide.getFirst(), bySide.getLast(), region);
    probe(bySide, leads);
    findings.addAll(List.of(cuts.finding(0, limit), cuts.finding(1, limit)));
    Start start = Start.atRemote(diagonal, comparison.tiles().own(), remoteness, cuts, limit, seed);
    for (int i = 0; i < remote.size(); i++) {
      if (i > 0) {
        region = new Region(comparison, remote.get(i));
        comparison.pass(region);
      }
      probe(List.of(region, region), start);
    }
    return new Result(survey.typical, findings, faults);
  }

  private Survey survey() {
    Stars stars = Stars.of(comparison, diagonal, limit);
    Noise noise = new Noise(comparison.tiles(), diagonal, stars, limit);
    Ripples ripples = new Ripples(comparison, diagonal, stars.suspects(), limit);
    comparison.pass(noise, cuts.ghosts(), ripples);
    return new Survey(stars.suspects(), ripples, noise.typical(), noise.around());
  }

  private Leads ripple(Ripples ripples, Communities communities) {
    comparison.pass(ripples, communities, cuts);
    comparison.pass(ripples, communities);
    return ripples;
  }

  private Leads searchEverywhere(int[][] suspects, Communities communities) {
    comparison.pass(communities, cuts);
    comparison.pass(communities);
    WideSearch wide =
        new WideSearch(comparison, diagonal, limit, Start.atSuspects(diagonal, suspects, seed));
    wide.run(WIDE_STEPS);
    findings.addAll(List.of(wide.finding(0), wide.finding(1)));
    return wide;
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
}
