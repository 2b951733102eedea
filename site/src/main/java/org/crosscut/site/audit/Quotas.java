package org.crosscut.site.audit;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * How many bytes each token's holder may still add to the audit log. No flood pushes young lines
 * out, so this is what keeps one from filling the disk.
 */
public final class Quotas {
  private final long bytes;
  private final Duration period;
  private final LongSupplier nanos;

  /** When each holder's quota is whole again. */
  private final Map<String, Long> wholeAtNanos = new HashMap<>();

  /** Each holder may use {@code bytes} at once, and gets them back evenly over the period. */
  public Quotas(long bytes, Duration period, LongSupplier nanos) {
    this.bytes = bytes;
    this.period = period;
    this.nanos = nanos;
  }

  public synchronized boolean isSpent(String holder) {
    return owedNanos(holder) >= period.toNanos();
  }

  public synchronized void spend(String holder, int lineBytes) {
    long costNanos = period.toNanos() / bytes * lineBytes;
    wholeAtNanos.put(holder, nanos.getAsLong() + owedNanos(holder) + costNanos);
  }

  private long owedNanos(String holder) {
    long now = nanos.getAsLong();
    return Math.max(0, wholeAtNanos.getOrDefault(holder, now) - now);
  }
}
