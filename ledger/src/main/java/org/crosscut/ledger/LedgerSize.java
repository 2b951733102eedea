package org.crosscut.ledger;

/**
 * An estimate of what a voter's ledger takes. journal/the-month.md has the measurements.
 *
 * @param mergingBytes more disk, while its largest files are merged
 * @param cachedBytes the part that each batch reads, which should stay in memory
 */
public record LedgerSize(long diskBytes, long mergingBytes, long cachedBytes) {
  public static final long USUAL_NAMES_LIMIT = SavedNames.DEFAULT_LIMIT;

  private static final double LOG_BYTES = 100e6;

  /** With its hashes, its place in a layout, and its labels. */
  private static final double AN_ID = 45;

  private static final double AN_ID_CACHED = 20;
  private static final double A_ROW = 6.5;
  private static final double A_NAME = 21.5;
  private static final double A_NAME_CACHED = 2.6;
  private static final double MERGING_SHARE = 0.7;

  /** Whatever their limit, names are kept for today and three days before. */
  private static final double LEAST_DAYS = 4;

  /** Of dated rows, mirrors included, over so many days. A limit of 0 is for rows with no names. */
  public static LedgerSize of(long ids, long rows, int days, long namesLimit) {
    double most = Math.max((double) namesLimit, LEAST_DAYS * rows / days);
    double names = namesLimit > 0 ? Math.min((double) rows, most) : 0;
    double merged = A_ROW * rows + A_NAME * names;
    return new LedgerSize(
        (long) (LOG_BYTES + AN_ID * ids + merged),
        (long) (MERGING_SHARE * merged),
        (long) (AN_ID_CACHED * ids + A_NAME_CACHED * names));
  }
}
