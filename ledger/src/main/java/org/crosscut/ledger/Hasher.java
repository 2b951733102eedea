package org.crosscut.ledger;

/** A hash of a range of bytes. */
@FunctionalInterface
public interface Hasher {
  long hash(byte[] bytes, int from, int to);
}
