package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.spectral.refine.Bar;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.refine.Standing;
import org.crosscut.spectral.search.Merit;

/**
 * Chooses among partitions. One search is unstable where a graph has several kinds of good
 * partition, and a poor one may pass every test that looks at it alone.
 *
 * <p>An entry is <em>good</em> if its {@link Merit} is near the best. On the whole graph, the good
 * one with most merit wins, unless it is too coarse. On a sample, the promise itself decides: the
 * {@link Bar} has its grain, and the lowest conductances of every run that it names. All methods
 * are collective, and every rank comes to the same choice.
 */
final class Contest {
  private final Drafts plain;

  /** In the order of preference: the drafts by merit, and then the reserves as they came. */
  private final List<Entry> entries = new ArrayList<>();

  private Finished leader;

  @SuppressWarnings("ArrayRecordComponent")
  private record Entry(int[] label, int weak, Standing standing, Merit merit, double preference) {
    double grain() {
      return standing.grain();
    }
  }

  /**
   * The partition to publish.
   *
   * @param bar what any other would have to reach
   * @param overCentral its worst rank's factor over the centralized run's likeliest choice
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Winner(int[] label, int weak, Standing standing, Bar bar, double overCentral) {
    private Winner(Entry entry, Bar bar, Entry central) {
      this(
          entry.label,
          entry.weak,
          entry.standing,
          bar,
          Bar.ratio(entry.standing.ranks(), central.standing.ranks()));
    }
  }

  /** The first draft stays unless another gains by a margin, so that near ties fall alike. */
  Contest(Drafts plain, Finished first) {
    this.plain = plain;
    this.leader = first;
    entries.add(entry(first.label(), Optional.of(first), 1 + TUNING.leastRivalGain()));
  }

  void enter(Finished draft) {
    Entry entry = entry(draft.label(), Optional.of(draft), 1);
    leader = entry.preference > entries.getFirst().preference ? draft : leader;
    entries.add(entry);
    entries.sort(Comparator.comparingDouble(e -> -e.preference));
  }

  /** For a draft that wins only where the others fail a test. */
  void enterAsReserve(Finished draft) {
    entries.add(entry(draft.label(), Optional.of(draft), 0));
  }

  private Entry entry(int[] label, Optional<Finished> draft, double favour) {
    Votes votes = plain.votes();
    Standing standing = Standing.measure(plain.graph(), plain.accounts(), label, plain.k());
    Merit merit =
        Merit.of(
            ClusterTotals.measure(votes.graph(), plain.accounts(), label, plain.k()),
            standing.totals(),
            plain.sizes(label, votes::weightOfAccounts),
            votes.noiseRetention());
    int weak = draft.map(Finished::weak).orElse(merit.weak());
    return new Entry(label, weak, standing, merit, favour * merit.worth());
  }

  private Entry reserve(Reference run) {
    return entry(run.refined(), Optional.empty(), 0);
  }

  /** The draft with most merit so far. */
  Finished leader() {
    return leader;
  }

  /**
   * The independent runs are empty where they cannot be afforded.
   *
   * @param sampled whether the graph is a sample of the one on which the clusters are judged
   */
  Winner decide(
      Optional<Reference> regularized, Supplier<Optional<Reference>> textbook, boolean sampled) {
    regularized.map(this::reserve).ifPresent(entries::add);
    List<Entry> good = withMerit(TUNING.goodShare()).toList();
    double finest = good.stream().mapToDouble(Entry::grain).max().orElseThrow();
    double ofRegularized =
        regularized
            .map(run -> run.standing().grain())
            .orElse(TUNING.regularizedOfFinest() * finest);
    double least = TUNING.keptRegularizedGrain() * ofRegularized;
    double wanted = Math.min(finest, Math.max(least, grainOfCommunities(TUNING.clear())));
    Entry best = good.stream().filter(e -> e.grain() >= wanted).findFirst().orElseThrow();
    if (!sampled) {
      return new Winner(best, Bar.NONE, best);
    }
    // The whole graph may put a draft on the other side of either test.
    double needed = Math.max(least, grainOfCommunities(clearOnSample(best)));
    double likely = TUNING.grainDoubt() * Math.min(finest, needed);
    List<Standing> central =
        good.stream()
            .filter(e -> e.equals(best) || (e.preference > 0 && e.grain() >= likely))
            .map(Entry::standing)
            .toList();
    List<Standing> independent =
        Stream.concat(
                regularized.stream(), textbook.get().filter(run -> admit(run, needed)).stream())
            .map(Reference::standing)
            .toList();
    Bar bar = Bar.of(needed, central, independent);
    Entry safest =
        entries.stream().min(Comparator.comparingDouble(e -> bar.excess(e.standing))).orElseThrow();
    return new Winner(safest, bar, best);
  }

  /**
   * Enters the textbook run, unless it has lost communities. It often fuses them all to cut chains,
   * and only a partition that does the same could keep its bound.
   */
  private boolean admit(Reference textbook, double grain) {
    Entry entry = reserve(textbook);
    return !textbook.hasScraps()
        && entry.grain() >= TUNING.grainDoubt() * grain
        && entry.merit.worth() >= TUNING.textbookShare() * entries.getFirst().merit.worth()
        && entries.add(entry);
  }

  /** A sample flatters the pieces of a community, and the less the larger they are. */
  private static double clearOnSample(Entry entry) {
    ClusterTotals totals = entry.standing.totals();
    double size = IntStream.range(0, totals.k()).mapToDouble(totals::accounts).average().orElse(0);
    double small = Math.min(1, TUNING.flatteredSize() / size);
    return TUNING.clear() + (TUNING.clearOnSample() - TUNING.clear()) * small * small;
  }

  /** Any entry whose clusters are all so clear of noise may be the true communities. */
  private double grainOfCommunities(double clearness) {
    return TUNING.keptGrain()
        * withMerit(TUNING.trueShare())
            .filter(e -> e.merit.clearness() >= clearness)
            .mapToDouble(Entry::grain)
            .reduce(0, Math::max);
  }

  /** The entries that have this share of the leader's. */
  private Stream<Entry> withMerit(double share) {
    double least = share * entries.getFirst().merit.worth();
    return entries.stream().filter(e -> e.merit.worth() >= least);
  }
}
