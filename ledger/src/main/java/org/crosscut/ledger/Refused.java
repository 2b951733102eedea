package org.crosscut.ledger;

/** A well-formed batch does not fit what the ledger holds, and none of it was saved. */
public final class Refused extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Refusal refusal;

  public Refused(Refusal refusal) {
    super(refusal.detail(), null, false, false);
    this.refusal = refusal;
  }

  public Refusal refusal() {
    return refusal;
  }

  /** The HTTP status. */
  public int status() {
    return switch (refusal.cause()) {
      case Refusal.BAD_BATCH, Refusal.CURRENCY -> 400;
      case Refusal.STALE_BASIS -> 412;
      default -> 409;
    };
  }
}
