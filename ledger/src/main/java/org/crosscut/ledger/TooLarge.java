package org.crosscut.ledger;

/** A batch is over {@link Intake#MAX_BATCH_BYTES}, and none of it was saved. HTTP 413. */
public final class TooLarge extends RuntimeException {
  private static final long serialVersionUID = 1;

  public TooLarge() {
    super(
        "a batch may hold at most "
            + Intake.MAX_BATCH_BYTES
            + " bytes of CSV; split it and give each part its own key");
  }
}
