package org.crosscut.ledger.store;

/** The first records of a {@link Dictionary}. Two that have this prefix number them alike. */
public record Prefix(int size, long digest) {
  public static final Prefix EMPTY = new Prefix(0, 0);
}
