package org.crosscut.hub.timeline;

import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.crosscut.protocol.timeline.Sheet;

/**
 * All that a hub's voter knows of a round's time, in milliseconds from the request. Two of them can
 * be merged in any order, any number of times. Sites go by number.
 *
 * @param requestedAt tells it from a round that had this number before the hub lost its data
 * @param asked how often each bank was, for its sheet
 * @param transfers each bank's, if the round was committed
 */
record Chronicle(
    long round,
    Instant requestedAt,
    Watch watch,
    Map<Integer, Sheet> sheets,
    Map<Integer, Integer> asked,
    Map<Integer, Long> roundTripMillis,
    Map<String, Long> transfers) {

  static Chronicle empty(long round, Instant requestedAt) {
    return new Chronicle(round, requestedAt, Watch.NONE, Map.of(), Map.of(), Map.of(), Map.of());
  }

  Chronicle with(Watch later) {
    return new Chronicle(round, requestedAt, later, sheets, asked, roundTripMillis, transfers);
  }

  Chronicle with(int site, Sheet sheet) {
    return plus(Map.of(site, sheet), Map.of(), Map.of(), Map.of());
  }

  Chronicle askedOnceMore(int bank) {
    return plus(Map.of(), Map.of(bank, asked.getOrDefault(bank, 0) + 1), Map.of(), Map.of());
  }

  Chronicle withRoundTrips(Map<Integer, Long> millis) {
    return plus(Map.of(), Map.of(), millis, Map.of());
  }

  Chronicle withTransfers(Map<String, Long> byBank) {
    return plus(Map.of(), Map.of(), Map.of(), byBank);
  }

  Chronicle merge(Chronicle other) {
    return with(other.watch.untilMillis() > watch.untilMillis() ? other.watch : watch)
        .plus(other.sheets, other.asked, other.roundTripMillis, other.transfers);
  }

  /** Whether the bank may be asked no more. */
  boolean isSpent(int bank) {
    return asked.getOrDefault(bank, 0) >= Canvass.MOST_ASKS;
  }

  boolean isSettled(int site) {
    Sheet sheet = sheets.get(site);
    return sheet != null && sheet.settled();
  }

  private Chronicle plus(
      Map<Integer, Sheet> moreSheets,
      Map<Integer, Integer> moreAsked,
      Map<Integer, Long> moreTrips,
      Map<String, Long> moreTransfers) {
    return new Chronicle(
        round,
        requestedAt,
        watch,
        union(sheets, moreSheets, Chronicle::fuller),
        union(asked, moreAsked, Math::max),
        union(roundTripMillis, moreTrips, Math::min),
        union(transfers, moreTransfers, Math::max));
  }

  /** A voter that was restarted in the round has seen less of it. */
  private static Sheet fuller(Sheet one, Sheet other) {
    long more = other.usage().total() - one.usage().total();
    return more > 0 || (more == 0 && other.settled() && !one.settled()) ? other : one;
  }

  private static <K, V> Map<K, V> union(Map<K, V> one, Map<K, V> other, BinaryOperator<V> pick) {
    Map<K, V> both = new TreeMap<>(one);
    other.forEach((key, value) -> both.merge(key, value, pick));
    return both;
  }
}
