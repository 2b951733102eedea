package org.crosscut.ledger;

/**
 * The acknowledgment of a batch.
 *
 * @param position its entry in the bank's log, which batches that arrived together share
 * @param owned rows whose payer is at this bank
 * @param mirrored rows that only their payee ties to this bank
 * @param replayed whether the key was known, so that nothing was saved this time
 */
public record Receipt(long position, int owned, int mirrored, boolean replayed) {}
