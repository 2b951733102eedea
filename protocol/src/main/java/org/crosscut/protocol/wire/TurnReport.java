package org.crosscut.protocol.wire;

/**
 * From a bank to the hub after each turn of refinement in a round with groups. The hub answers,
 * under the same topic, whether another follows. Both are {@link GroupNumbers}.
 *
 * @param moved the bank's accounts that the turn moved
 * @param ghosts the accounts that it pays at other banks
 * @param nextBytes what it would send in another turn; rounded up to KiB on the wire
 * @param alignmentBytes what it sent while it aligned; rounded likewise
 */
public record TurnReport(int moved, int ghosts, long nextBytes, long alignmentBytes) {
  /** Its {@linkplain Topics#piece pieces} are the turns. */
  public static final String TOPIC = "group-turns";

  /**
   * Before each further turn: a bank's part of the clusters' totals, and from the hub their sum.
   * Both are as {@link Assignment#encodeTotals} makes them.
   */
  public static final String TOTALS_TOPIC = "group-totals";

  private static final long KIB = 1024;

  public byte[] encode() {
    return GroupNumbers.encode(new int[] {moved, ghosts, inKib(nextBytes), inKib(alignmentBytes)});
  }

  private static int inKib(long bytes) {
    return Math.toIntExact(Math.ceilDiv(bytes, KIB));
  }

  public static TurnReport decode(byte[] bytes) {
    int[] numbers = GroupNumbers.decode(bytes, 4);
    return new TurnReport(numbers[0], numbers[1], KIB * numbers[2], KIB * numbers[3]);
  }

  public static byte[] encodeAnswer(boolean goOn) {
    return GroupNumbers.encode(new int[] {goOn ? 1 : 0});
  }

  public static boolean decodeAnswer(byte[] bytes) {
    return GroupNumbers.decode(bytes, 1)[0] > 0;
  }
}
