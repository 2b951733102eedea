package org.crosscut.kafka;

import java.util.LinkedHashMap;
import java.util.Map;
import org.crosscut.ledger.Receipt;

/** What has become of the records that one consumer has read. Thread-safe. */
public final class Tally {
  private long saved;
  private long repeated;
  private long skipped;
  private long dead;

  synchronized void add(Receipt receipt, int deadLetters, int empty) {
    saved += receipt.changes();
    repeated += receipt.repeated();
    skipped += (long) receipt.skipped() + empty;
    dead += deadLetters;
  }

  synchronized Map<String, Long> byOutcome() {
    Map<String, Long> counts = new LinkedHashMap<>();
    counts.put("saved", saved);
    counts.put("repeated", repeated);
    counts.put("skipped", skipped);
    counts.put("dead_letter", dead);
    return counts;
  }

  @Override
  public synchronized String toString() {
    return "%,d records saved, %,d repeated, %,d skipped, %,d dead letters"
        .formatted(saved, repeated, skipped, dead);
  }
}
