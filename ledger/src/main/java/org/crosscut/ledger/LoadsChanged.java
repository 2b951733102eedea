package org.crosscut.ledger;

/** A batch with {@link Marks} was compared with other loads than the bank now has. HTTP 412. */
public final class LoadsChanged extends RuntimeException {
  static final String WHY =
      "the bank's loads have changed since these rows were compared with them; compare again";

  private static final long serialVersionUID = 1;

  public LoadsChanged() {
    super(WHY);
  }
}
