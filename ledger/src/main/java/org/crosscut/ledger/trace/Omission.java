package org.crosscut.ledger.trace;

/** Why a payment that left a traced account after the money came was not followed. */
public enum Omission {
  SMALL("too small a part of the money"),
  USUAL("like earlier payments to the same payee"),
  LARGE("far more than the money"),
  SPENT("after the money had gone"),
  LATE("too long after the money came"),
  BUSY("from a merchant or another busy account");

  private final String words;

  Omission(String words) {
    this.words = words;
  }

  /** For users. They follow "payments that were". */
  public String words() {
    return words;
  }
}
