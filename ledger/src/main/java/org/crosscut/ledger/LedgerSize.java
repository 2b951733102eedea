package org.crosscut.ledger;

/**
 * An estimate of what a voter's ledger takes. journal/the-month.md has the measurements.
 *
 * @param mergingBytes more disk, while its largest files are merged
 * @param cachedBytes the part that each batch reads, which should stay in memory
 */
public record LedgerSize(long diskBytes, long mergingBytes, long cachedBytes) {
  private static final double AN_ID = 20;
  private static final double A_ROW = 6.5;
  private static final double A_NAME = 21.5;
  private static final double A_NAME_CACHED = 2.6;
  private static final double MERGING_SHARE = 0.7;

  /** Names are kept for so many days, whatever their limit. */
  private static final double LEAST_DAYS = 3;

  /** Of dated rows, mirrors included, over so many days. */
  public static LedgerSize of(long ids, long rows, int days, boolean areNamed) {
    double most = Math.max(SavedNames.DEFAULT_LIMIT, LEAST_DAYS * rows / days);
    double names = areNamed ? Math.min(rows, most) : 0;
    double bytes = AN_ID * ids + A_ROW * rows + A_NAME * names;
    return new LedgerSize(
        (long) bytes, (long) (MERGING_SHARE * bytes), (long) (AN_ID * ids + A_NAME_CACHED * names));
  }
}
