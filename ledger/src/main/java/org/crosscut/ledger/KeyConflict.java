package org.crosscut.ledger;

/** An idempotency key was used before with another body, and this one was not saved. HTTP 409. */
public final class KeyConflict extends RuntimeException {
  private static final long serialVersionUID = 1;

  KeyConflict(long firstPosition) {
    super(
        "this Idempotency-Key already saved a different body, at position "
            + firstPosition
            + "; give a new batch a new key");
  }
}
