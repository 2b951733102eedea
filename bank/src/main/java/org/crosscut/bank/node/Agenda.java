package org.crosscut.bank.node;

import org.crosscut.ledger.Pin;

/**
 * Says when a voter should make a layout or prepare a district. It is a pure machine: time, and all
 * that is known, are arguments. Nothing that it says can change a round's result.
 */
final class Agenda {
  /** For this long the ledger must have grown no faster than under a feed. */
  static final long CALM_MILLIS = 5000;

  /** A load that goes on for longer is taken to be the feed. */
  static final long LONGEST_LOAD_MILLIS = 3_600_000;

  /** For the voter before this one to make a layout, or to store one that it has logged. */
  static final long TURN_MILLIS = 300_000;

  /** Half of the time for which a pin's sums are settled. */
  static final long REFRESH_MILLIS = Pin.HORIZON.toMillis() / 2;

  private static final long CALM_ROWS = 50_000;
  private static final int ROWS_A_CALM_ONE = 2000;

  /** About an hour of the full size's feed. */
  private static final int ROWS_A_POSTING = 25;

  /** What still serves is not made again sooner than so many times the time that this took. */
  private static final int REST_A_CHORE = 15;

  private static final long SHORTEST_REST_MILLIS = 10_000;

  private long calmSinceMillis;
  private long calmRows;
  private long loadingSinceMillis;
  private boolean isLoading = true;
  private long layoutDueMillis = Long.MAX_VALUE;
  private long restsUntilMillis;
  private long barredUntilMillis;
  private long barMillis;

  Agenda(long nowMillis) {
    calmSinceMillis = nowMillis;
    loadingSinceMillis = nowMillis;
    restsUntilMillis = nowMillis;
    barredUntilMillis = nowMillis;
  }

  /** Hears the ledger's size, and returns whether anything is worth beginning. */
  boolean allows(long rows, long nowMillis) {
    boolean hasLeapt = Math.abs(rows - calmRows) > Math.max(CALM_ROWS, rows / ROWS_A_CALM_ONE);
    if (hasLeapt && !isLoading) loadingSinceMillis = nowMillis;
    if (hasLeapt || nowMillis - calmSinceMillis >= CALM_MILLIS) {
      isLoading = hasLeapt;
      calmSinceMillis = nowMillis;
      calmRows = rows;
    }
    return nowMillis >= barredUntilMillis
        && (!isLoading || nowMillis - loadingSinceMillis >= LONGEST_LOAD_MILLIS);
  }

  /** Whether a chore that began with so many rows would be out of date when it ended. */
  static boolean isOvertaken(long rowsThen, long rowsNow) {
    return rowsNow - rowsThen > Math.max(10 * CALM_ROWS, rowsThen / 10);
  }

  /** What can be said of the logged layout. */
  enum Fit {
    GOOD,
    /** It still serves, but not for long. */
    WORN,
    /** There is none, rounds make their own, or it is for another number of workers. */
    USELESS
  }

  /** {@code turn} counts the voters that should try first. */
  boolean wantsLayout(Fit fit, int turn, long nowMillis) {
    if (fit == Fit.GOOD) {
      layoutDueMillis = Long.MAX_VALUE;
      return false;
    }
    layoutDueMillis = Math.min(layoutDueMillis, nowMillis);
    return nowMillis - layoutDueMillis >= turn * TURN_MILLIS
        && (fit == Fit.USELESS || nowMillis >= restsUntilMillis);
  }

  /** Whether a district that serves, with a tail of so many postings, should be made again. */
  boolean wantsRefresh(long postings, long rows, long ageMillis, long nowMillis) {
    return nowMillis >= restsUntilMillis
        && (postings > Math.max(CALM_ROWS, rows / ROWS_A_POSTING)
            || (postings > 0 && ageMillis >= REFRESH_MILLIS));
  }

  void finished(long beganMillis, long nowMillis) {
    restsUntilMillis = nowMillis + REST_A_CHORE * (nowMillis - beganMillis);
  }

  /** A district stands, so whatever failed before has been mended. */
  void succeeded() {
    barMillis = 0;
  }

  /** Each failure in a row doubles the pause. */
  void failed(long nowMillis) {
    barMillis = Math.clamp(2 * barMillis, SHORTEST_REST_MILLIS, REFRESH_MILLIS);
    barredUntilMillis = nowMillis + barMillis;
  }
}
