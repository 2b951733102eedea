package org.crosscut.ledger;

/**
 * The acknowledgment of a batch. Each of its rows is in one of the counts.
 *
 * @param position its entry in the bank's log, which batches that arrived together share
 * @param owned new transfers whose payer is at this bank
 * @param mirrored new transfers that only their payee ties to this bank
 * @param repeated rows that were saved before, and so are left out
 * @param corrected rows that have taken a saved one's place
 * @param skipped rows that are no payment, are outdated, or are left out at the sender's word
 * @param outside new payments with non-members
 * @param replayed whether the batch was known, so that nothing was saved this time
 */
public record Receipt(
    long position,
    int owned,
    int mirrored,
    int repeated,
    int corrected,
    int skipped,
    int outside,
    boolean replayed) {

  /** Of a batch whose rows were all new, and between members. */
  public Receipt(long position, int owned, int mirrored, boolean replayed) {
    this(position, owned, mirrored, 0, 0, 0, 0, replayed);
  }

  /** How many transfers it added or changed. */
  public long changes() {
    return (long) owned + mirrored + corrected + outside;
  }
}
