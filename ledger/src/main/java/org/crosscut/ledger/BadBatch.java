package org.crosscut.ledger;

/** A batch or its key breaks the rules, and none of it was saved. HTTP 400. */
public final class BadBatch extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long line;
  private final boolean lacksRowKey;

  BadBatch(String cause) {
    this(cause, false);
  }

  BadBatch(String cause, boolean lacksRowKey) {
    super(cause);
    this.line = 0;
    this.lacksRowKey = lacksRowKey;
  }

  BadBatch(long line, String cause) {
    super("line " + line + ": " + cause);
    this.line = line;
    this.lacksRowKey = false;
  }

  /** The line on which the bad row starts, counted from 1; or 0 if no row is at fault. */
  public long line() {
    return line;
  }

  /** Whether it has changes, and its source has declared no key for them. */
  boolean lacksRowKey() {
    return lacksRowKey;
  }
}
