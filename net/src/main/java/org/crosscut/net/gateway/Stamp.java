package org.crosscut.net.gateway;

/** An attempt at a round. Later stamps supersede earlier ones. */
record Stamp(long round, int attempt) implements Comparable<Stamp> {
  static final Stamp FIRST = new Stamp(0, 0);

  @Override
  public int compareTo(Stamp other) {
    return round != other.round
        ? Long.compare(round, other.round)
        : Integer.compare(attempt, other.attempt);
  }

  boolean isBefore(Stamp other) {
    return compareTo(other) < 0;
  }

  Stamp nextAttempt() {
    return new Stamp(round, attempt + 1);
  }

  @Override
  public String toString() {
    return "attempt " + attempt + " of round " + round;
  }
}
