package org.crosscut.client.ingest;

import org.crosscut.ledger.Receipt;

/** The sum of receipts, from any thread. */
final class Tally {
  private long added;
  private long corrected;
  private long repeated;
  private long skipped;

  synchronized void add(Receipt receipt) {
    added += receipt.changes() - receipt.corrected();
    corrected += receipt.corrected();
    repeated += receipt.repeated();
    skipped += receipt.skipped();
  }

  synchronized long added() {
    return added;
  }

  synchronized long corrected() {
    return corrected;
  }

  synchronized long repeated() {
    return repeated;
  }

  synchronized long skipped() {
    return skipped;
  }

  synchronized long changes() {
    return added + corrected;
  }
}
