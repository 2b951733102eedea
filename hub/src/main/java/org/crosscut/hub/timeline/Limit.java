package org.crosscut.hub.timeline;

import static java.util.Comparator.comparingDouble;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.crosscut.protocol.control.HubSite;
import org.crosscut.protocol.timeline.Sheet;
import org.crosscut.protocol.timeline.Timeline;
import org.crosscut.protocol.timeline.Timeline.Term;

/**
 * The least time that a published round could need on its machines and links. Sampling and upload
 * can overlap. The hub's work, the banks' refinement and the round trips come after each other.
 *
 * <p>Bytes, rates, trips, transfers and cores are the round's. The least work for a transfer is an
 * estimate from the passes that each step must make over memory: see journal/timeline.md.
 */
record Limit(Chronicle chronicle, IntFunction<String> names) {
  private static final int SAMPLING_NANOS = 85;
  private static final int SOLVING_NANOS = 21;
  private static final int REFINING_NANOS = 11;
  private static final int ROUND_TRIPS = 8;

  static Optional<Sheet> hubs(Chronicle chronicle) {
    return chronicle.sheets().entrySet().stream()
        .filter(site -> HubSite.isHub(site.getKey()))
        .map(Map.Entry::getValue)
        .findAny();
  }

  /** Empty unless the hub was measured. A bank that was not adds only its upload. */
  Optional<Timeline.Limit> count() {
    Sheet hub = hubs(chronicle).orElse(null);
    if (hub == null || chronicle.transfers().isEmpty()) return Optional.empty();
    long transfers = chronicle.transfers().values().stream().mapToLong(Long::longValue).sum();
    String first = bestRate(hub) > 0 ? "Sampling and upload" : "Sampling (no link was ever full)";
    List<Term> terms =
        List.of(
            longest(first, Stream.concat(uploads(first, hub), atBanks(first, SAMPLING_NANOS))),
            work("The hub's least work", "all", transfers, SOLVING_NANOS, hub.cores()),
            longest("Refinement", atBanks("Refinement", REFINING_NANOS)),
            longest("Round trips", trips("Round trips")));
    double seconds = terms.stream().mapToDouble(Term::seconds).sum();
    return Optional.of(new Timeline.Limit(rounded(seconds), terms));
  }

  /** A link that showed no rate is given the best of the others'. */
  private Stream<Term> uploads(String name, Sheet hub) {
    long best = bestRate(hub);
    return hub.uploads().entrySet().stream()
        .filter(_ -> best > 0)
        .map(bank -> {
          Sheet.Upload upload = bank.getValue();
          long rate = upload.bytesPerSecond() > 0 ? upload.bytesPerSecond() : best;
          return term(
              name,
              (double) upload.bytes() / rate,
              "%s's %,.2f MB to the hub, at the best rate that %s link kept up: %,.1f Mbit/s",
              names.apply(bank.getKey()),
              upload.bytes() / 1e6,
              upload.bytesPerSecond() > 0 ? "its" : "another",
              rate * Byte.SIZE / 1e6);
        });
  }

  private static long bestRate(Sheet hub) {
    return hub.uploads().values().stream().mapToLong(Sheet.Upload::bytesPerSecond).max().orElse(0);
  }

  private Stream<Term> atBanks(String name, int nanos) {
    return chronicle.sheets().entrySet().stream()
        .filter(site -> !HubSite.isHub(site.getKey()))
        .map(site -> {
          String bank = names.apply(site.getKey());
          long transfers = chronicle.transfers().getOrDefault(bank, 0L);
          return work(name, bank + "'s", transfers, nanos, site.getValue().cores());
        });
  }

  private Stream<Term> trips(String name) {
    return chronicle.roundTripMillis().entrySet().stream()
        .map(bank ->
            term(
                name,
                ROUND_TRIPS * bank.getValue() / 1000.0,
                "%d to the farthest bank, %s, of %d ms each",
                ROUND_TRIPS,
                names.apply(bank.getKey()),
                bank.getValue()));
  }

  private static Term work(String name, String whose, long transfers, int nanos, int cores) {
    return term(
        name,
        1e-9 * nanos * transfers / Math.max(1, cores),
        "%s %,d transfers at an estimated %d ns each, on %d cores",
        whose,
        transfers,
        nanos,
        cores);
  }

  private static Term longest(String name, Stream<Term> rivals) {
    return rivals.max(comparingDouble(Term::seconds)).orElse(new Term(name, 0, "not measured"));
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static Term term(String name, double seconds, String format, Object... figures) {
    return new Term(name, rounded(seconds), String.format(Locale.ROOT, format, figures));
  }

  private static double rounded(double seconds) {
    return Math.round(1000 * seconds) / 1000.0;
  }
}
