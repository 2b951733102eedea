package org.crosscut.site.team;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds a seat whose machine gives it far less of its {@link Demand} than other seats get of
 * theirs. One measure thus covers stops, a quota, other processes, a crowded host and a slow disk.
 * A seat that merely has more work, or code to compile, gets what it wants.
 *
 * <p>Its clock runs only while the seat wants to work, so a wait proves nothing either way.
 */
final class Crawl {
  /** Of the others' share. Above this, waiting for the seat costs less than doing without it. */
  private static final double TOLERATED = 0.4;

  /** A cold cache or heap holds a sound machine up for less. */
  static final long LASTING_MILLIS = 8000;

  private static final double MEMORY_MILLIS = 1500;

  /** Less says nothing about a machine. */
  private static final double LEAST_WANTED_MILLIS = 500;

  private @Nullable Demand heard;
  private long heardMillis;
  private double wanted;
  private double got;
  private long unjudgedMillis;
  private long debtMillis;

  void hear(Demand now, long nowMillis) {
    if (heard != null && now.wantedMillis() > heard.wantedMillis()) {
      long more = now.wantedMillis() - heard.wantedMillis();
      // One pause, however long, is not yet a habit.
      long millis = Math.min(Math.min(more, nowMillis - heardMillis), Pulse.SUSPECT_MILLIS);
      double kept = Math.exp(-millis / MEMORY_MILLIS);
      wanted = kept * wanted + more;
      got = kept * got + (now.gotMillis() - heard.gotMillis());
      unjudgedMillis += millis;
    }
    heard = now;
    heardMillis = nowMillis;
  }

  /** To be called at each step, with seats that have like work at other nodes. */
  void compareWith(List<Crawl> others) {
    double[] shares =
        others.stream().filter(Crawl::isKnown).mapToDouble(Crawl::share).sorted().toArray();
    boolean lags =
        isKnown() && shares.length > 0 && share() < TOLERATED * shares[(shares.length - 1) / 2];
    debtMillis =
        Math.clamp(debtMillis + (lags ? unjudgedMillis : -unjudgedMillis), 0, 2 * LASTING_MILLIS);
    unjudgedMillis = 0;
  }

  /** For how long it has crawled, less the time in which it has worked well since. */
  long millis() {
    return debtMillis;
  }

  private boolean isKnown() {
    return wanted >= LEAST_WANTED_MILLIS;
  }

  private double share() {
    return Math.min(1, got / wanted);
  }
}
