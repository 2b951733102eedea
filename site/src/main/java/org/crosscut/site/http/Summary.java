package org.crosscut.site.http;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.crosscut.protocol.outcome.Lineage;
import org.crosscut.protocol.outcome.Outcome;
import org.jspecify.annotations.Nullable;

/** Totals over a clustering's whole table, which a client could not page through quickly. */
record Summary(
    @Nullable Long since,
    int candidates,
    Map<String, Integer> candidateChanges,
    Part clusters,
    Part islands) {
  /** The names of the changes, in the order of {@link Lineage.Change}. */
  static final List<String> CHANGES =
      Stream.of(Lineage.Change.values()).map(c -> c.name().toLowerCase(Locale.ROOT)).toList();

  /** {@code changes} counts the rows by what has become of them. */
  record Part(int count, long accounts, Map<String, Integer> changes) {}

  static Summary of(Outcome outcome) {
    int size = outcome.clusters().size();
    int k = Math.min(outcome.k(), size);
    return new Summary(
        since(outcome),
        outcome.candidates().size(),
        ringChanges(outcome),
        part(outcome, 0, k),
        part(outcome, k, size));
  }

  /** The clustering that changes are measured from, if there is one. */
  static @Nullable Long since(Outcome outcome) {
    long since = outcome.lineage().since();
    return since == Lineage.NO_ROUND ? null : since;
  }

  static String change(Outcome outcome, int id) {
    return CHANGES.get(outcome.lineage().change(id).ordinal());
  }

  /** Empty if its candidates have no ids. */
  private static Map<String, Integer> ringChanges(Outcome outcome) {
    Map<String, Integer> changes = new TreeMap<>();
    outcome
        .trails()
        .forEach(trail -> changes.merge(CandidateRoutes.change(trail), 1, Integer::sum));
    return changes;
  }

  private static Part part(Outcome outcome, int from, int to) {
    Map<String, Integer> changes = new LinkedHashMap<>();
    CHANGES.forEach(change -> changes.put(change, 0));
    long accounts = 0;
    for (int id = from; id < to; id++) {
      accounts += outcome.clusters().get(id).accounts();
      changes.merge(change(outcome, id), 1, Integer::sum);
    }
    return new Part(to - from, accounts, changes);
  }
}
