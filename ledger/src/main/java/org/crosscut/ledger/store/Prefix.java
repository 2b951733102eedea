package org.crosscut.ledger.store;

/**
 * A {@link Dictionary} as it was at one {@linkplain Extent#cursor cursor} since its last sweep. Two
 * that have this prefix number those records alike.
 */
public record Prefix(int cursor, long digest) {
  public static final Prefix EMPTY = new Prefix(0, 0);
}
