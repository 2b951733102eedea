package org.crosscut.bank.flows;

/**
 * All that this bank has for each link of its pool, in points: its half, or the two of an inner
 * link.
 *
 * @param active how many of the bank's accounts have a pair
 * @param inside by list, the points that each inner link has lost for being one
 * @param byList and then by link
 */
@SuppressWarnings("ArrayRecordComponent")
record Halves(int active, int[] inside, byte[][] byList) {
  /** In place of points: this bank's ends of the link do not belong on the list. */
  static final byte LEFT_OUT = Byte.MIN_VALUE;

  boolean admits(int list, int link) {
    return byList[list][link] != LEFT_OUT;
  }

  int points(int list, int link) {
    return byList[list][link];
  }
}
