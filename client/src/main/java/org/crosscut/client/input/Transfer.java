package org.crosscut.client.input;

/**
 * Who paid whom how much, between the ids under which banks keep the accounts.
 *
 * @param fromBank the payer's bank: an index into {@link TransferInput#banks()}, or {@link
 *     #OUTSIDER}
 * @param toBank the payee's bank, likewise
 * @param amount exact, with a decimal point and no grouping, as {@link java.math.BigDecimal} and
 *     {@link Double#parseDouble} read it
 */
public record Transfer(
    int fromBank, String fromAccount, int toBank, String toAccount, String amount) {
  /** A bank that is no member. */
  public static final int OUTSIDER = -1;

  /** That of a tombstone which has only its key. */
  static final Transfer NONE = new Transfer(OUTSIDER, "", OUTSIDER, "", "0");

  /** Whether it is only one account's payment with a non-member, and so makes no edge. */
  public boolean isOutside() {
    return fromBank == OUTSIDER || toBank == OUTSIDER;
  }

  /** Another amount between the same accounts. */
  Transfer of(String other) {
    return new Transfer(fromBank, fromAccount, toBank, toAccount, other);
  }
}
