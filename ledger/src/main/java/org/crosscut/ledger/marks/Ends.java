package org.crosscut.ledger.marks;

/** A transfer's two accounts, each as its bank, a comma and its id. */
public record Ends(String payer, String payee) {
  public Ends(String fromBank, String fromAccount, String toBank, String toAccount) {
    this(fromBank + "," + fromAccount, toBank + "," + toAccount);
  }

  /** As they stand in a plain line. */
  public String text() {
    return payer + "," + payee;
  }
}
