package org.crosscut.ledger;

import java.time.LocalDate;

/**
 * How one booking day of a file with no ids compares with what a bank has saved. Only rows that the
 * bank owns count. Those of a file's batches are added up, and then give the day's {@link Finding}.
 *
 * @param day as 2027-03-01, or {@link #UNDATED}
 * @param rows of the file
 * @param common those of them that are saved, paired one to one
 * @param saved all that files with no ids have saved for the day
 * @param own those of the saved that this same load has added, before it was interrupted
 * @param again whether this load has begun to add the day's rows on top of equal ones
 */
public record DayCount(String day, long rows, long common, long saved, long own, boolean again) {
  public static final String UNDATED = "undated";

  /** What a day of a file is to the saved rows. */
  public enum Finding {
    /** It has no row in common with them. */
    NEW,
    /** It has them all, and more. */
    GROWN,
    /** It is wholly among them. */
    SAVED,
    /** It is being added on top of them, and that must go on. */
    AGAIN,
    /** Only its sender can say whether the rows in common are the same transfers. */
    DOUBT
  }

  /** A day since 1970, or {@link Bins#UNDATED}, as replies have it. */
  public static String text(int day) {
    return day == Bins.UNDATED ? UNDATED : LocalDate.ofEpochDay(day).toString();
  }

  /** With the same day of another batch. */
  public DayCount plus(DayCount more) {
    return new DayCount(day, rows + more.rows, common + more.common, saved, own, again);
  }

  /** It is the same for an interrupted load as it was before that began, or else SAVED. */
  public Finding verdict() {
    if (again) return Finding.AGAIN;
    if (common == rows) return Finding.SAVED;
    if (common <= own) return Finding.NEW;
    return common == saved ? Finding.GROWN : Finding.DOUBT;
  }
}
