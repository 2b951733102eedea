package org.crosscut.client.ingest;

import static org.crosscut.client.ingest.Likeness.BARE;
import static org.crosscut.client.ingest.Likeness.SAME_DAY;
import static org.crosscut.client.ingest.Likeness.SAME_REFERENCE;
import static org.crosscut.client.ingest.Likeness.SURE;

import java.util.Arrays;
import java.util.stream.Stream;

/**
 * What a file shares with one earlier file, at all its banks. Two rows alone seldom tell whether
 * they are one transfer. But an export that has one saved row again has most of its neighbours
 * again too, and a payment that recurs comes by itself. No I/O.
 *
 * <p>So there is one rule: a pair gets the verdict of its {@link Likeness} for the {@link Extent}
 * to which the file repeats the load. The pairs of one kind can then move it by one step: from
 * saved to doubt if their other columns contradict them, and from doubt to new if they come alone
 * and as payments do that recur.
 */
final class Overlap {
  /** Fewer equal rows may be payments made twice. */
  private static final int ROWS_THAT_SHOW = 3;

  /** Payments that recur are commonly under one row in so many. */
  private static final int FEW = 10;

  /** How much of the load the file has again. */
  enum Extent {
    ALONE,
    MUCH,
    ALL
  }

  /**
   * What is known of the file as a whole.
   *
   * @param rows for all banks, with mirrors
   * @param sameDay its rows that are {@code SURE} or {@code SAME_DAY}, with mirrors, of any file
   * @param bare its rows with no clue that are equal to saved ones and not shown to be those
   * @param shown its rows that are shown to be saved, by files that had left out fewer than this
   * @param isOld whether it repeats saved days, and has no row without a pair
   * @param paired its rows that have a pair, of any file
   * @param mayGrow false if the user calls rows new, or it lacks rows of the last load at its path
   * @param allDiffer whether another column differs in each of its {@code SURE} pairs, of any file
   */
  record Context(
      long rows,
      long sameDay,
      long bare,
      long shown,
      boolean isOld,
      long paired,
      boolean mayGrow,
      boolean allDiffer) {}

  final Source earlier;
  final String description;
  private final Source file;
  private final Chance chance;
  private final long[] pairs = new long[Likeness.values().length];
  private final long[] transfers = new long[Likeness.values().length];
  private final long[] rowsOfThoseDays = new long[Likeness.values().length];
  private final long[] differing = new long[Likeness.values().length];
  private long saved;
  private long leftOut;
  private long strangers;
  private long surplus;
  private long keptDates;
  private long freshDates;
  private long gainedDates;
  private boolean isAtMyStart;
  private boolean isAtMyEnd;
  private boolean isAtItsStart;
  private boolean isAtItsEnd;
  private boolean hasLaterTwin;
  private boolean hasRolledOut;
  private boolean hasRewrittenDay;
  private boolean reachesAll = true;

  Overlap(Source file, Chance chance, Source earlier, String description) {
    this.file = file;
    this.chance = chance;
    this.earlier = earlier;
    this.description = description;
  }

  /**
   * Counts in one bank's loads of the earlier file.
   *
   * @param reached whether this file reaches from the first of their rows to the last
   */
  synchronized void addBank(long savedRows, long leftOutRows, boolean reached) {
    reachesAll &= reached;
    saved += savedRows;
    leftOut += leftOutRows;
  }

  /**
   * @param isCopy whether the file's row is counted at another bank as well
   * @param rowsOfDay the bank's rows of the pair's day, if it is the first such pair of that day
   */
  synchronized void addPair(
      Likeness likeness, long digest, boolean isCopy, boolean differs, long rowsOfDay) {
    pairs[likeness.ordinal()]++;
    transfers[likeness.ordinal()] += isCopy ? 0 : 1;
    rowsOfThoseDays[likeness.ordinal()] += rowsOfDay;
    differing[likeness.ordinal()] += differs ? 1 : 0;
    isAtMyStart |= digest == file.firstRow();
    isAtMyEnd |= digest == file.lastRow();
    isAtItsStart |= digest == earlier.firstRow();
    isAtItsEnd |= digest == earlier.lastRow();
  }

  synchronized void addKeptDate(Lens.KeptDate date) {
    keptDates += date == Lens.KeptDate.NONE ? 0 : 1;
    freshDates += date == Lens.KeptDate.FRESH ? 1 : 0;
  }

  /** Counts in a row that was saved as pending, and is booked close to that load's last day. */
  synchronized void addGainedDate() {
    gainedDates++;
  }

  /** Says that a saved row is paired with an earlier one, and so is not that order's last time. */
  synchronized void addLaterTwin() {
    hasLaterTwin = true;
  }

  /** Says that the file may lack a paired row only because it begins later. */
  synchronized void addRolledOut() {
    hasRolledOut = true;
  }

  /** Counts in a saved row whose transfer the file has, but less often than it was saved. */
  synchronized void addSurplus() {
    surplus++;
  }

  /**
   * Counts in rows that equal no saved one, on a day on which others equal the earlier file's.
   *
   * @param ofDay that file's saved rows of the day, if this one reaches over them
   * @param lacking those of them that this one lacks
   */
  synchronized void addStrangers(long rows, long ofDay, long lacking) {
    strangers += rows;
    hasRewrittenDay |= rows > 0 && lacking > 0 && 4 * lacking <= ofDay;
  }

  /**
   * Whether the file may have saved rows with another amount or account, since it has others again.
   * Under an id, {@link Amendments} finds single ones, and the rest are late rows.
   */
  boolean mayBeRewritten() {
    long lacking = saved - pairs(Likeness.values()) - surplus;
    long kept = pairs(SURE, SAME_DAY, SAME_REFERENCE);
    boolean nearlyAll = 4 * lacking <= saved && 2 * kept > saved;
    boolean allReplaced =
        strangers >= lacking
            && FEW * kept >= saved
            && transfers(SURE) + transfers(SAME_DAY) + transfers(SAME_REFERENCE) >= ROWS_THAT_SHOW;
    boolean hasOthers = reachesAll && lacking > 0 && strangers > 0;
    return (hasOthers && allReplaced)
        || (((hasOthers && nearlyAll) || hasRewrittenDay) && !(file.hasIds() && earlier.hasIds()));
  }

  long pairs(Likeness... kinds) {
    return Arrays.stream(kinds).mapToLong(kind -> pairs[kind.ordinal()]).sum();
  }

  /** The same without copies, for messages. */
  long transfers(Likeness kind) {
    return transfers[kind.ordinal()];
  }

  boolean differsInAll(Likeness kind) {
    return differing[kind.ordinal()] == pairs(kind);
  }

  long leftOut() {
    return leftOut;
  }

  Verdict verdict(Likeness kind, Context context) {
    Extent extent = extent(kind, context);
    return switch (kind.verdict(extent)) {
      case SAVED -> isContradicted(kind, extent, context) ? Verdict.IN_DOUBT : Verdict.SAVED;
      case IN_DOUBT ->
          extent == Extent.ALONE && mayRecur(kind, context) ? Verdict.NEW : Verdict.IN_DOUBT;
      case NEW ->
          isWrittenAnew(kind) || mayBeMovedSince(kind, context) ? Verdict.IN_DOUBT : Verdict.NEW;
    };
  }

  /** Dates show it. Without them, the file's place must. */
  private Extent extent(Likeness kind, Context context) {
    boolean byPlace =
        (kind == SAME_REFERENCE && (isKeptInPlace() || haveGainedDates()))
            || ((kind == SAME_REFERENCE || kind == BARE) && isContained(context));
    if (areCorrections(kind)) {
      return Extent.ALL;
    }
    return byPlace || isExportedAgain(context) ? Extent.MUCH : Extent.ALONE;
  }

  /** A column that was not understood, such as a time of day, may tell such pairs apart. */
  private boolean isContradicted(Likeness kind, Extent extent, Context context) {
    return kind == SURE
        ? (extent == Extent.ALONE || context.allDiffer)
            && !restAgrees(SURE)
            && !file.isSameJob(earlier)
        : kind == SAME_DAY && !restAgrees();
  }

  /** An overlap is at the ends of files, and a row that is sent again has no company. */
  private boolean mayRecur(Likeness kind, Context context) {
    return switch (kind) {
      case BARE ->
          !isAtAnEnd()
              && Chance.isRare(context.bare, context.rows)
              && (pairs(BARE) == 0 || chance.explains(pairs(BARE), saved));
      case RESTATED ->
          !(isAtMyStart && isAtItsEnd)
              && !(isAtMyEnd && isAtItsStart)
              && 4 * pairs(kind) <= Math.min(saved, context.rows);
      case OFF_SCHEDULE -> transfers(kind) >= ROWS_THAT_SHOW && !isRedated();
      default -> false;
    };
  }

  /** Whether the file may be an older export, from before a row's date was moved forward. */
  private boolean mayBeMovedSince(Likeness kind, Context context) {
    return (kind == Likeness.REPLACED || kind == Likeness.SHIFTED) && context.isOld && hasLaterTwin;
  }

  /** Whether pairs that are in doubt may be an order's next payments, and not an overlap. */
  boolean mayBeNextPayments(Likeness kind) {
    // Between dated files, those that lack a date were pending.
    boolean pending = areDated() && kind == SAME_REFERENCE;
    return pending || (kind.mayBeNextPayment() && !isWrittenAnew(kind));
  }

  private boolean areDated() {
    return file.dated() && earlier.dated();
  }

  /**
   * Whether the file's one day may be that of the export, and its second dates those of the
   * transfers. It then has the load's newest rows again, and many of its rows.
   */
  private boolean isRedated() {
    return keptDates >= ROWS_THAT_SHOW
        && freshDates > 0
        && (2 * keptDates >= saved || (FEW * keptDates >= saved && 2 * freshDates >= keptDates));
  }

  /** Whether the file is that load with a column that is written otherwise. */
  private boolean isWrittenAnew(Likeness kind) {
    return switch (kind) {
      case SWAPPED -> isMost(kind);
      case RECODED ->
          areMost(Likeness.CORRECTED, kind)
              || (!areDated() && FEW * pairs(kind) > pairs(kind, SAME_REFERENCE));
      case MOVED -> areMost(Likeness.CORRECTED, Likeness.RECODED) || isRedated();
      case OFF_SCHEDULE, REDATED -> isRedated();
      case REPLACED, SHIFTED -> areMost(Likeness.RESTAMPED, Likeness.OUT_OF_REACH) || isRedated();
      case RESTAMPED, OUT_OF_REACH -> areMost(Likeness.RESTAMPED, Likeness.OUT_OF_REACH);
      // A few references may be kept by chance, as numbers are that begin again.
      case RENAMED -> areDated() && areMost(kind) && 4 * pairs(SURE) < pairs(kind);
      default -> false;
    };
  }

  private boolean isAtAnEnd() {
    return isAtMyStart || isAtMyEnd || isAtItsStart || isAtItsEnd;
  }

  /**
   * Whether an undated file has all the rows of the earlier one, in its place or as its copy. A few
   * may be payments that recur after a quiet day, unless the file has plainly grown from them.
   */
  private boolean isContained(Context context) {
    return hasAll()
        && (FEW * context.paired >= context.rows
            || (reachesAll && context.mayGrow)
            || pairs(BARE) == 0)
        && context.shown >= leftOut
        && restAgrees()
        && (file.isAt(earlier.path()) || file.isResaved(earlier));
  }

  boolean hasAll() {
    return pairs(SURE, SAME_DAY, SAME_REFERENCE, BARE) == saved;
  }

  /** By dates. A lone row shows it only if it is all that was saved, and the file goes on. */
  private boolean isExportedAgain(Context context) {
    boolean lone =
        context.sameDay == pairs(SURE, SAME_DAY) && transfers(SURE) + transfers(SAME_DAY) < 2;
    return lone
        ? context.sameDay == saved
            && isAtAnEnd()
            && (file.rows() > 1 || file.isAt(earlier.path()) || file.isResaved(earlier))
        : isMost(SURE, SAME_DAY);
  }

  /** Whether the file has all that was saved but a few rows, and such a twin for each of those. */
  private boolean areCorrections(Likeness kind) {
    Likeness[] changed =
        Stream.of(kind, Likeness.REPLACED, Likeness.SHIFTED, Likeness.RECODED, Likeness.MOVED)
            .distinct()
            .toArray(Likeness[]::new);
    return kind.compareTo(Likeness.UNCLEAR) > 0
        && pairs(SURE, SAME_DAY, SAME_REFERENCE, Likeness.CORRECTED) + pairs(changed) == saved
        && 4 * pairs(changed) <= saved
        && ((reachesAll && !hasRolledOut) || !kind.mayBeNextPayment());
  }

  private boolean areMost(Likeness... kinds) {
    return Arrays.stream(kinds).mapToLong(this::transfers).sum() >= ROWS_THAT_SHOW && isMost(kinds);
  }

  /**
   * Whether the file has the load's pending rows, booked. A saved row stays without its date, and
   * so would else pass for each later payment of a standing order.
   */
  private boolean haveGainedDates() {
    return areDated() && areMost(SAME_REFERENCE) && 2 * gainedDates > pairs(SAME_REFERENCE);
  }

  private boolean isKeptInPlace() {
    return file.isAt(earlier.path()) && 2 * pairs(SAME_REFERENCE) >= saved && restAgrees();
  }

  private boolean restAgrees() {
    return restAgrees(SAME_DAY, SAME_REFERENCE, BARE);
  }

  private boolean restAgrees(Likeness... kinds) {
    return 2 * Arrays.stream(kinds).mapToLong(kind -> differing[kind.ordinal()]).sum()
        <= pairs(kinds);
  }

  /** Whether such pairs are half of what was saved, or half of the file's rows of their days. */
  private boolean isMost(Likeness... kinds) {
    long count = pairs(kinds);
    long ofThoseDays =
        Arrays.stream(kinds).mapToLong(kind -> rowsOfThoseDays[kind.ordinal()]).max().orElse(0);
    long distinct = Arrays.stream(kinds).mapToLong(this::transfers).sum();
    return count > 0
        && (2 * count >= saved || (distinct >= ROWS_THAT_SHOW && 2 * count >= ofThoseDays));
  }
}
