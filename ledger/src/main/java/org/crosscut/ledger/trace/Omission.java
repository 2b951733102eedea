package org.crosscut.ledger.trace;

/** Why a payment that left a traced account after the money came was not followed. */
public enum Omission {
  SMALL("too small a part of the money"),
  USUAL("like the account's usual ones"),
  UNLIKELY("a poor fit for the money, in time or amount"),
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
