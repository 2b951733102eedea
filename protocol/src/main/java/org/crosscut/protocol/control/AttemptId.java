package org.crosscut.protocol.control;

import java.util.Comparator;

/** A site's try at a round. Later tries, and tries at later rounds, are greater. */
public record AttemptId(long round, int number) implements Comparable<AttemptId> {
  /** Before every real attempt. */
  public static final AttemptId NONE = new AttemptId(0, 0);

  private static final Comparator<AttemptId> ORDER =
      Comparator.comparingLong(AttemptId::round).thenComparingInt(AttemptId::number);

  public AttemptId next() {
    return new AttemptId(round, number + 1);
  }

  public boolean isAfter(AttemptId other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(AttemptId other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return round + "." + number;
  }
}
