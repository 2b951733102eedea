package org.crosscut.ledger;

/** The table of bins. */
public final class Bins {
  /** In place of a booking day, which is otherwise a day since 1970. */
  public static final int UNDATED = Integer.MIN_VALUE;

  private Bins() {}
}
