package org.crosscut.ledger.trace;

/**
 * What mules are believed to do. Each belief is broad on purpose: it has to hold for crews that
 * nobody has seen, and it is the account's own {@link Habits} that make a payment stand out.
 * Densities are by the day, and by the logarithm of the amount.
 */
final class Mules {
  static final double MINUTE = 60;
  static final double HOUR = 3600;
  static final double DAY = Payment.DAY_SECONDS;

  /** The chance that a mule pays someone whom the account has never paid. */
  static final double NEW_PAYEE = 0.65;

  /** Other money joins that came at most so long before or after, with each of these chances. */
  static final double[] POOLED_WITHIN = {-1, 4 * HOUR, 2 * DAY};

  static final double[] POOLED = {0.7, 0.22, 0.08};

  /** What a mule keeps, on average, as a share. */
  private static final double CUT = 0.07;

  private Mules() {}

  /** How long a mule waits, as the share that have paid after so many seconds. */
  interface Wait {
    double within(double seconds);
  }

  /** Much money moves on within the hour, and some lies for days. */
  static final Wait FIRST =
      seconds -> 0.6 * spread(seconds, 40 * MINUTE) + 0.4 * spread(seconds, 20 * HOUR);

  /** The next part comes in the same sitting, or at the pace that the mule has shown. */
  static Wait next(double secondsSoFar) {
    return seconds ->
        0.3 * spread(seconds, 4 * MINUTE) + 0.7 * spread(seconds, 0.25 * secondsSoFar + MINUTE);
  }

  /** A log-logistic distribution, with three quarters within a factor of six of the median. */
  private static double spread(double seconds, double median) {
    return seconds <= 0 ? 0 : 1 / (1 + Math.pow(median / seconds, 1.1));
  }

  /** That the payee of a followed payment is a mule, and moves money on by a transfer. */
  static double movesOn(int hop) {
    return hop == 0 ? 0.8 : 0.65 * Math.pow(0.92, hop - 1);
  }

  /** That another part follows, when this share of the money is left. */
  static double goesOn(double share) {
    return 0.03 + 0.87 / (1 + Math.exp((2.2 * CUT - share) / 0.025));
  }

  /**
   * A payment is all that is left less the mule's cut, or a part of that, or has other money in it.
   *
   * @param previous the part before, or 0
   */
  static double amount(double amount, double left, double all, double previous) {
    double room = Math.max(left, 0.05 * all);
    double kept = (room - amount) / all;
    double density = 0;
    if (kept > -0.01) density += 0.45 * Math.exp(-Math.max(0, kept) / CUT) / CUT * amount / all;
    if (amount > room) return density + 0.12 * Math.pow(room / amount, 1.5);
    double part = amount / room;
    return density
        + 0.47 * (previous == 0 ? part : 0.5 * part + 0.5 * near(amount / previous, 0.6));
  }

  /** A bell with long tails around a ratio of 1: Student's, with three degrees of freedom. */
  static double near(double ratio, double width) {
    return nearInLogs(Math.log(ratio), width);
  }

  static double nearInLogs(double gap, double width) {
    double bell = 1 + gap * gap / (3 * width * width);
    return 0.3676 / (width * bell * bell);
  }
}
