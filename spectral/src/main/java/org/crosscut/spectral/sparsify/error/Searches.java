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
 * region. Otherwise they can only be in a few {@link Communities}, which are probed from noise.
 */
final class Searches {
  // Enough to lift a fault of any shape out of the noise of a million vertices.
  private static final int WIDE_STEPS = 32;
  private static final int STEPS_FROM_NOISE = 24;

  private static final int NARROW_STEPS = 48;

  /** Where the typical row errs by more, in limits, many rows together may pass the limit. */
  private static final double NOISY_ERROR = 0.24;

  private final Comparison comparison;
  private final float limit;
  private final Remoteness remoteness;
  private final long seed;
  private final Diagonal diagonal;
  private final KeptCuts cuts;
  private final List<Finding> findings = new ArrayList<>();

  /** {@code typical} is that of {@link Noise}. Earlier findings are blamed first. */
  record Result(double typical, List<Finding> findings) {}

  /** What the stars leave. The ripples have made their first hop, if they may be needed. */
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
    if (survey.typical <= NOISY_ERROR * limit && remoteness.isLargeAndPlain()) {
      searchNearby(survey.ripples, new Communities(comparison.tiles(), remoteness, survey.noise));
    } else {
      searchEverywhere(survey.suspects);
    }
    return new Result(survey.typical, findings);
  }

  private Survey survey() {
    Stars stars = Stars.of(comparison, diagonal, limit);
    Noise noise = new Noise(comparison.tiles(), stars, limit);
    Ripples ripples = new Ripples(comparison, diagonal, stars.suspects(), limit);
    if (remoteness.isLargeAndPlain()) {
      comparison.pass(noise, cuts.ghosts(), ripples);
    } else {
      comparison.pass(noise, cuts.ghosts());
    }
    return new Survey(stars.suspects(), ripples, noise.typical(), noise.around());
  }

  private void searchNearby(Ripples ripples, Communities communities) {
    comparison.pass(ripples, communities, cuts);
    comparison.pass(ripples, communities);
    List<int[]> remote = communities.regions();
    Region first = new Region(comparison, remote.isEmpty() ? Scan.NOTHING : remote.getFirst());
    probe(ripples.region(0), ripples.region(1), ripples::value, first);
    Start start = Start.atRemote(diagonal, comparison.tiles().own(), remoteness, cuts, limit, seed);
    probe(List.of(first, first), start, STEPS_FROM_NOISE);
    for (int i = 1; i < remote.size(); i++) {
      Region next = new Region(comparison, remote.get(i));
      comparison.pass(next);
      probe(List.of(next, next), start, STEPS_FROM_NOISE);
    }
  }

  private void searchEverywhere(int[][] suspects) {
    WideSearch wide =
        new WideSearch(comparison, diagonal, limit, Start.atSuspects(diagonal, suspects, seed));
    wide.run(WIDE_STEPS);
    findings.addAll(List.of(wide.finding(0), wide.finding(1)));
    probe(wide.region(0), wide.region(1), wide::value, cuts);
  }

  /** Reads and searches a region for each side. By then the cuts have been summed. */
  private void probe(Region low, Region high, Start start, Scan alongside) {
    comparison.pass(low, high, alongside);
    probe(List.of(low, high), start, NARROW_STEPS);
    findings.addAll(List.of(cuts.finding(0, limit), cuts.finding(1, limit)));
  }

  private void probe(List<Region> bySide, Start start, int steps) {
    findings.addAll(
        Parallel.map(
            Comparison.SIDES,
            side -> Probe.search(bySide.get(side), side, v -> start.value(side, v), steps)));
  }
}
