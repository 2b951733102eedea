package org.crosscut.ledger;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Finds the booking day up to which a ledger has been fed, whatever a few misdated rows say. */
final class NewestDay {
  /** So many of the newest days tell what is usual. */
  private static final int DAYS_COMPARED = 21;

  /** A day with this part of the usual rows counts, as a Sunday should. */
  private static final int PARTS_OF_USUAL = 16;

  private NewestDay() {}

  /**
   * {@link Bins#UNDATED} if no row has a day. Days after tomorrow count only if there is no other,
   * for then the clock is wrong.
   */
  static int of(List<Bins.Bin> bins, long today) {
    TreeMap<Long, Long> all = new TreeMap<>();
    for (Bins.Bin bin : bins) {
      if (bin.isDated()) all.merge((long) bin.day, bin.transfers, Long::sum);
    }
    return newestUsual(all.headMap(today + 1, true))
        .or(() -> newestUsual(all))
        // Mirrors are not counted, so a bank that only receives knows its days and no more.
        .or(() -> all.descendingKeySet().stream().limit(2).min(Long::compare))
        .map(Math::toIntExact)
        .orElse(Bins.UNDATED);
  }

  private static Optional<Long> newestUsual(NavigableMap<Long, Long> rowsByDay) {
    List<Map.Entry<Long, Long>> days =
        rowsByDay.descendingMap().entrySet().stream()
            .filter(day -> day.getValue() > 1)
            .limit(DAYS_COMPARED)
            .toList();
    long[] rows = days.stream().mapToLong(Map.Entry::getValue).sorted().toArray();
    return days.stream()
        .filter(day -> day.getValue() * PARTS_OF_USUAL >= rows[rows.length / 2])
        .map(Map.Entry::getKey)
        .findFirst();
  }
}
