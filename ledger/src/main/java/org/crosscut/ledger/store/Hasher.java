package org.crosscut.ledger.store;

/** A hash of a range of bytes, which lets a {@link Dictionary} hash a record without copying it. */
@FunctionalInterface
public interface Hasher {
  long hash(byte[] bytes, int from, int to);
}
