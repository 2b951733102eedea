package org.crosscut.client.input;

/**
 * Tells an amount that is cut short, in a file that writes all with the same number of decimals.
 */
final class Decimals {
  /** So many amounts have the same number of decimals only by a fixed form. */
  private static final int ROWS_THAT_SHOW_A_FORM = 30;

  private long rows;
  private int usual;
  private int last;
  private boolean varied;

  void see(String amount) {
    varied |= last != usual;
    int mark = Math.max(amount.lastIndexOf('.'), amount.lastIndexOf(','));
    last = mark < 0 ? 0 : amount.length() - mark;
    usual = rows++ == 0 ? last : usual;
  }

  boolean lastIsShort() {
    return !varied && rows > ROWS_THAT_SHOW_A_FORM && last < usual;
  }
}
