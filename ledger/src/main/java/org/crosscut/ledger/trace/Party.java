package org.crosscut.ledger.trace;

/**
 * One end of a payment, as one bank knows it.
 *
 * @param bank a member's number, or {@link #NO_MEMBER}
 * @param account its id, or "" if this bank does not keep it: that of a mirror's payer, of a
 *     non-member's customer, or of one at a bank that has left
 * @param tag the {@link org.crosscut.ledger.Books#payerTag} of the id, which both banks have
 */
public record Party(int bank, String account, int tag) {
  public static final int NO_MEMBER = -1;

  /** All customers of non-members count as one. */
  public static final Party OUTSIDER = new Party(NO_MEMBER, "", 0);
}
