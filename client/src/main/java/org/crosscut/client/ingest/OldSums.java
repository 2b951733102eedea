package org.crosscut.client.ingest;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosscut.client.Failure;
import org.crosscut.ledger.Sightings;
import org.crosscut.ledger.marks.Dates;

/**
 * Tells whether release 0.2 may have saved some of a file, from all that it kept: each pair's count
 * and sum. Each bank is asked about all rows of a fair draw of pairs.
 */
final class OldSums {
  /** Payments that recur make up their pair's sum too, but not for so much of a file. */
  private static final double MAKE_UP_SUMS = 0.1;

  /**
   * Regular partners explain why most of a new file could be among old sums, but not nearly all.
   */
  private static final double FIT_SUMS = 0.9;

  private int asked;
  private int unexplained;
  private int alone;
  private int among;
  private boolean atAnEnd;

  private OldSums() {}

  /** A bank that still has the file's keys needs no guess. */
  static void refuseIfSaved(Source file, List<Share> shares) {
    for (Share share : shares) {
      if (share.holdings().oldKeys() != null && !share.isUnderOldKeys()) {
        OldSums sums = new OldSums();
        sums.ask(share);
        sums.judge(file, share.name());
      }
    }
  }

  private void ask(Share share) {
    BitSet rows = share.unsaved();
    rows.and(share.prints().owned());
    if (rows.isEmpty()) {
      return;
    }
    BitSet ends = new BitSet();
    ends.set(rows.nextSetBit(0));
    ends.set(rows.length() - 1);
    List<Search.Row> drawn = Search.drawPairs(share, rows, ends);
    boolean dated = share.source().dated();
    drawn.sort(
        Comparator.comparingInt(Search.Row::pair)
            .thenComparingInt(row -> dated ? Dates.day(share.prints().marks(row.number())[0]) : 0));
    Search search = new Search(share, Long.MAX_VALUE, (some, seen) -> count(some, seen, ends));
    drawn.forEach(row -> search.add(row.transfer(), row.number()));
    search.finish();
  }

  /** Rows that a known load explains are left out, or monthly orders would be refused for ever. */
  private void count(List<Search.Row> rows, Sightings seen, BitSet ends) {
    Set<Integer> loaded = new HashSet<>();
    seen.byLoad().values().forEach(loaded::addAll);
    Set<Integer> makeUp = new HashSet<>(seen.oldAlone());
    Set<Integer> fit = new HashSet<>(seen.oldAmong());
    asked += rows.size();
    for (int row = 0; row < rows.size(); row++) {
      if (!loaded.contains(row) && !rows.get(row).transfer().amount().startsWith("-")) {
        unexplained++;
        alone += makeUp.contains(row) ? 1 : 0;
        among += fit.contains(row) ? 1 : 0;
        atAnEnd |= makeUp.contains(row) && ends.get(rows.get(row).number());
      }
    }
  }

  /** A file that has grown still begins or ends with saved rows. */
  private void judge(Source file, String bank) {
    int covered = alone + among;
    if (isMany(alone, atAnEnd ? 0 : MAKE_UP_SUMS)
        || (covered >= FIT_SUMS * unexplained && isMany(covered, 0.5))) {
      throw new Failure(
          ("%s may have been loaded before the upgrade from release 0.2, which kept no record of"
                  + " files: %,d of %,d rows that were compared fit the sums that %s saved. %s")
              .formatted(file.path(), covered, asked, bank, Doubts.WAYS_ON_BY_HAND));
    }
  }

  /** One equal row among others is a payment made twice. */
  private boolean isMany(int rows, double share) {
    return rows > 0 && rows >= Math.max(Math.min(2, asked), share * asked);
  }
}
