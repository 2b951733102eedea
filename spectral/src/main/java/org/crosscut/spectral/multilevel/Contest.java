package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalDouble;
import java.util.function.Supplier;
import org.crosscut.spectral.refine.Bar;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.refine.Standing;
import org.crosscut.spectral.search.Merit;

/**
 * Chooses among finished drafts. One search is unstable where a graph has several kinds of good
 * partition, and a poor one may pass every test that looks at it alone.
 *
 * <p>A draft is <em>good</em> if its {@link Merit} is near the best. Of the good ones, that with
 * most merit wins, unless it is too coarse. On a sample, the winner must also pass the {@link Bar}.
 * All methods are collective, and every rank comes to the same choice.
 */
final class Contest {
  private final List<Entry> entries = new ArrayList<>();

  /** {@code preference} orders the entries that pass the same tests. */
  private record Entry(Finished finished, Standing standing, Merit merit, double preference) {
    double grain() {
      return standing.grain();
    }
  }

  /** The draft to publish, and what any other partition would have to reach. */
  record Winner(Finished finished, Bar bar) {}

  /** The first entry stays unless another gains by a margin, so that near ties fall alike. */
  void enter(Finished finished) {
    enter(finished, entries.isEmpty() ? 1 + TUNING.leastRivalGain() : 1);
  }

  /** For a draft that wins only where the others fail a test. */
  void enterAsReserve(Finished finished) {
    enter(finished, 0);
  }

  private void enter(Finished finished, double favour) {
    Drafts drafts = finished.drafts();
    int[] label = finished.label();
    Votes votes = drafts.votes();
    Standing standing = Standing.measure(drafts.graph(), drafts.accounts(), label, drafts.k());
    Merit merit =
        Merit.of(
            ClusterTotals.measure(votes.graph(), drafts.accounts(), label, drafts.k()),
            standing.totals(),
            drafts.sizes(label, votes::weightOfAccounts),
            votes.noiseRetention());
    entries.add(new Entry(finished, standing, merit, favour * merit.worth()));
    entries.sort(Comparator.comparingDouble(entry -> -entry.preference));
  }

  /** The entry with most merit so far. */
  Finished leader() {
    return entries.getFirst().finished;
  }

  /**
   * @param regularized gives the grain of a regularized spectral run, if one can be afforded
   * @param sampled whether the graph is a sample of the one on which the clusters are judged
   */
  Winner decide(Supplier<OptionalDouble> regularized, boolean sampled) {
    double top = entries.getFirst().merit.worth();
    List<Entry> good =
        entries.stream().filter(e -> e.merit.worth() >= TUNING.goodShare() * top).toList();
    double wanted = wantedGrain(good, regularized);
    Entry best = good.stream().filter(e -> e.grain() >= wanted).findFirst().orElseThrow();
    if (!sampled) {
      return new Winner(best.finished, Bar.NONE);
    }
    // Another sample may put any of these on the other side of a test.
    double least = TUNING.grainDoubt() * wanted;
    List<Entry> likely = good.stream().filter(e -> e.grain() >= least).toList();
    Bar bar =
        Bar.of(
            wanted,
            likely.stream()
                .filter(e -> e.preference > 0 || e.equals(best))
                .map(Entry::standing)
                .toList());
    Entry safest =
        likely.stream()
            .min(
                Comparator.comparingDouble((Entry e) -> bar.excess(e.standing))
                    .thenComparing(e -> e.grain() < wanted))
            .orElseThrow();
    return new Winner(safest.finished, bar);
  }

  /**
   * The promise's two measures: a regularized run's grain, and that of true communities, for which
   * stands any draft without weak clusters. It is never more than a good draft has.
   */
  private static double wantedGrain(List<Entry> good, Supplier<OptionalDouble> regularized) {
    Entry leader = good.getFirst();
    double finest = good.stream().mapToDouble(Entry::grain).max().orElseThrow();
    double ofCommunities =
        good.stream()
            .filter(e -> e.merit.weak() == 0)
            .filter(e -> e.merit.worth() >= TUNING.trueShare() * leader.merit.worth())
            .mapToDouble(Entry::grain)
            .reduce(0, Math::max);
    double wanted = TUNING.keptGrain() * ofCommunities;
    if (leader.grain() < TUNING.keptGrain() * finest) {
      double reference = regularized.get().orElse(TUNING.regularizedOfFinest() * finest);
      wanted = Math.max(wanted, TUNING.keptRegularizedGrain() * reference);
    }
    return Math.min(wanted, finest);
  }
}
