package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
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

  /** In the order of preference: the drafts by merit, and then the reserves, trusted ones first. */
  private final List<Entry> entries = new ArrayList<>();

  /** The centralized run does not make these, so they say nothing of its choice. */
  private final List<Entry> lastResorts = new ArrayList<>();

  private Finished leader;

  /**
   * @param trust from 0 to 1, how surely its clusters are true communities
   * @param preference 0 for a reserve
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Entry(
      int[] label, int weak, Standing standing, double worth, double trust, double preference) {
    double grain() {
      return standing.grain();
    }
  }

  /**
   * The partition to publish.
   *
   * @param bar what any other would have to reach
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Winner(int[] label, int weak, Standing standing, Bar bar) {
    private Winner(Entry entry, Bar bar) {
      this(entry.label, entry.weak, entry.standing, bar);
    }
  }

  /** The first draft stays unless another gains by a margin, so that near ties fall alike. */
  Contest(Drafts plain, Finished first) {
    this.plain = plain;
    this.leader = first;
    add(entry(first.label(), Optional.of(first), 1 + TUNING.leastRivalGain()));
  }

  void enter(Finished draft) {
    Entry entry = entry(draft.label(), Optional.of(draft), 1);
    leader = entry.preference > entries.getFirst().preference ? draft : leader;
    add(entry);
  }

  /** For a draft that wins only where the others fail a test. */
  void enterAsReserve(Finished draft) {
    add(entry(draft.label(), Optional.of(draft), 0));
  }

  /** For a draft that wins only on a sample, where the others miss the bar. */
  void enterAsLastResort(Finished draft) {
    lastResorts.add(entry(draft.label(), Optional.of(draft), 0));
  }

  private void add(Entry entry) {
    entries.add(entry);
    entries.sort(
        Comparator.comparingDouble(Entry::preference)
            .thenComparingDouble(e -> e.trust * e.worth)
            .thenComparingDouble(Entry::worth)
            .reversed());
  }

  private Entry entry(int[] label, Optional<Finished> draft, double favour) {
    Votes votes = plain.votes();
    Standing standing = Standing.measure(plain.graph(), label, plain.k());
    Merit merit =
        Merit.of(
            ClusterTotals.measure(votes.graph(), label, plain.k()),
            standing.totals(),
            plain.sizes(label, votes::weightOfAccounts),
            votes.noiseRetention());
    double trust =
        merit.clearness() < TUNING.clear() ? 0 : Math.clamp(Separation.least(plain, label), 0, 1);
    return new Entry(
        label,
        draft.map(Finished::weak).orElse(merit.weak()),
        standing,
        merit.worth(),
        trust,
        favour * merit.worth());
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
    regularized.map(this::reserve).ifPresent(this::add);
    List<Entry> good = withMerit(TUNING.goodShare()).toList();
    double finest = good.stream().mapToDouble(Entry::grain).max().orElseThrow();
    double ofRegularized =
        regularized
            .map(run -> run.standing().grain())
            .orElse(TUNING.regularizedOfFinest() * finest);
    double needed = Math.max(TUNING.keptRegularizedGrain() * ofRegularized, grainOfCommunities());
    double wanted = Math.min(finest, needed);
    Entry best = good.stream().filter(e -> e.grain() >= wanted).findFirst().orElseThrow();
    if (!sampled) {
      return new Winner(best, Bar.NONE);
    }
    // The whole graph may put a draft on the other side of either test.
    double likely = TUNING.grainDoubt() * wanted;
    List<Standing> central =
        good.stream()
            .filter(e -> e.worth >= TUNING.likelyShare() * best.worth)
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
        Stream.concat(entries.stream(), lastResorts.stream())
            .min(Comparator.comparingDouble(e -> bar.excess(e.standing)))
            .orElseThrow();
    return new Winner(safest, bar);
  }

  /**
   * Enters the textbook run as a last resort, unless it has lost communities. It often fuses them
   * all to cut chains, and only a partition that does the same could keep its bound.
   */
  private boolean admit(Reference textbook, double grain) {
    Entry entry = reserve(textbook);
    return !textbook.hasScraps()
        && entry.grain() >= TUNING.grainDoubt() * grain
        && entry.worth >= TUNING.trueShare() * entries.getFirst().worth
        && lastResorts.add(entry);
  }

  /** Cuts through noise flatter the grain, so an entry's counts as far as it is trusted. */
  private double grainOfCommunities() {
    return TUNING.keptTrueGrain()
        * withMerit(TUNING.trueShare()).mapToDouble(e -> e.trust * e.grain()).reduce(0, Math::max);
  }

  /** The entries that have this share of the leader's. */
  private Stream<Entry> withMerit(double share) {
    double least = share * entries.getFirst().worth;
    return entries.stream().filter(e -> e.worth >= least);
  }
}
