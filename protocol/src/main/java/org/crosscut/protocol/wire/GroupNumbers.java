package org.crosscut.protocol.wire;

/**
 * The lists of numbers that only a round with groups sends.
 *
 * <pre>
 * Numbers = Envelope("group-numbers", 1, Symbols(count number{count}))
 * </pre>
 */
public final class GroupNumbers {
  /** Bank to bank, one a trip: the tags of the ends of heavy edges, and 0 for other accounts. */
  public static final String HEAVY_TOPIC = "heavy-ends";

  /** Bank to bank: for each account that the receiver pays, its place in the list of groups. */
  public static final String GHOSTS_TOPIC = "ghost-groups";

  /** Bank to hub: each row's number of accounts. */
  public static final String SIZES_TOPIC = "group-sizes";

  /** Bank to hub, as {@link ClusterSums}: the sums under the hub's own labels. */
  public static final String SUMS_TOPIC = "group-sums";

  private static final String NAME = "group-numbers";

  private GroupNumbers() {}

  public static byte[] encode(int[] numbers) {
    SymbolWriter out = new SymbolWriter();
    out.put(0, numbers.length);
    for (int number : numbers) {
      out.put(1, number);
    }
    return out.seal(NAME, 1);
  }

  public static int[] decode(byte[] bytes) {
    SymbolReader in = SymbolReader.open(NAME, 1, bytes);
    int[] numbers = new int[in.getCount(0)];
    for (int i = 0; i < numbers.length; i++) {
      numbers[i] = in.get(1);
    }
    in.expectEnd();
    return numbers;
  }
}
