package org.crosscut.client.ingest;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosscut.client.Failure;
import org.crosscut.ledger.Sightings;

/**
 * Judges the rows that a file would add, by where banks have seen a {@link Sample} of them before.
 * No I/O.
 *
 * <p>Two identical rows are two transfers, and payments recur. So a few equal rows are taken as
 * new, and the user is told. Many may be an excerpt or an overlap, which only the user can tell.
 */
final class Resemblance {
  /** The shares of a file that are too many: for one earlier load, and for all together. */
  private static final double OF_ONE_LOAD = 0.1;

  private static final double OF_ALL_LOADS = 0.5;

  /**
   * Regular partners explain why most of a new file could be among old sums, but not nearly all.
   */
  private static final double OF_OLD_SUMS = 0.9;

  /** How many sampled rows one earlier file has, and how it is named to the user. */
  private record Shared(int rows, String description) {
    Shared plus(Shared more) {
      return new Shared(rows + more.rows, description);
    }
  }

  private final KnownFile file;
  private final Map<KnownFile, Shared> byFile = new LinkedHashMap<>();
  private int sampled;
  private int inAnyFile;
  private int unexplained;
  private int oldAlone;
  private int oldAmong;

  Resemblance(KnownFile file) {
    this.file = file;
  }

  /**
   * Counts in what one bank has seen of its rows.
   *
   * @param suspects those of its loads that the file may repeat
   */
  void add(String bank, List<Sample.Row> rows, Sightings seen, List<Earlier> suspects) {
    Set<Integer> repeated = new HashSet<>();
    for (Earlier earlier : suspects) {
      List<Integer> equal =
          seen.byLoad().getOrDefault(earlier.load().id(), List.of()).stream()
              .filter(row -> file.mayShareDay(rows.get(row).day(), earlier.file()))
              .toList();
      repeated.addAll(equal);
      byFile.merge(earlier.file(), new Shared(equal.size(), earlier.describe(bank)), Shared::plus);
    }
    sampled += rows.size();
    inAnyFile += repeated.size();

    Set<Integer> loaded = new HashSet<>();
    seen.byLoad().values().forEach(loaded::addAll);
    for (int row = 0; row < rows.size(); row++) {
      if (!loaded.contains(row) && !rows.get(row).transfer().amount().startsWith("-")) {
        unexplained++;
        oldAlone += seen.oldAlone().contains(row) ? 1 : 0;
        oldAmong += seen.oldAmong().contains(row) ? 1 : 0;
      }
    }
  }

  /**
   * Refuses a file that repeats too much of loads that banks know.
   *
   * @return what to tell the user of a file that repeats less, or ""
   */
  String judge(String waysOn) {
    Shared most =
        byFile.values().stream()
            .max(Comparator.comparingInt(Shared::rows))
            .orElse(new Shared(0, ""));
    if (most.rows == 0) {
      return "";
    }
    String finding =
        "%s shares rows with %s: %d of %d that were compared are there%s."
            .formatted(
                file.path(),
                most.description,
                most.rows,
                sampled,
                inAnyFile > most.rows
                    ? ", and %d more in other loads".formatted(inAnyFile - most.rows)
                    : "");
    if (isMany(most.rows, OF_ONE_LOAD) || isMany(inAnyFile, OF_ALL_LOADS)) {
      throw new Failure(finding + " " + waysOn);
    }
    return finding + " So few are taken as payments that recur.";
  }

  /** Refuses a file that release 0.2 may have saved, wholly or in part. */
  void refuseIfOld() {
    int covered = oldAlone + oldAmong;
    if (isMany(oldAlone, OF_ONE_LOAD)
        || (covered >= OF_OLD_SUMS * unexplained && isMany(covered, OF_ALL_LOADS))) {
      throw new Failure(
          ("%s may have been loaded before the upgrade from release 0.2, which kept no record of"
                  + " files: %d of %d rows that were compared fit the sums that it saved. %s")
              .formatted(file.path(), covered, sampled, Planner.WAYS_ON));
    }
  }

  /** One equal row among others is a payment made twice. */
  private boolean isMany(int rows, double share) {
    return rows > 0 && rows >= Math.max(Math.min(2, sampled), share * sampled);
  }
}
