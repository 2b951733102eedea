package org.crosscut.protocol.wire;

import org.crosscut.base.codec.FormatException;

/**
 * The lists of numbers that only a round with groups sends.
 *
 * <pre>
 * Numbers = Envelope("group-numbers", 1, Symbols(count number{count}))
 * </pre>
 */
public final class GroupNumbers {
  /** Bank to bank: for each ghost, 1 if it is the end of a heavy edge and else 0. */
  public static final String HEAVY_TOPIC = "heavy-ends";

  /** Bank to bank: for each account that the receiver pays, its place in the list of groups. */
  public static final String GHOSTS_TOPIC = "ghost-groups";

  /** Bank to hub: the number of its accounts, and in a piece for each page, each row's. */
  public static final String SIZES_TOPIC = "group-sizes";

  /** Bank to hub, as {@link ClusterSums}: the sums under the hub's own labels. */
  public static final String SUMS_TOPIC = "group-sums";

  /** Bank to hub: triples of a final label, an earlier label plus one, and a number of accounts. */
  public static final String OVERLAPS_TOPIC = "group-overlaps";

  /** Bank to hub: the number of its accounts that refinement took out of their group's cluster. */
  public static final String STRAYS_TOPIC = "group-strays";

  /**
   * Bank to hub, as {@link Assignment#encodeTotals} makes them: the votes of a trial's refined
   * clusters, under {@link #SQUARES_TOPIC} the sum of their squares, and under {@link
   * #WEIGHTS_TOPIC} their weights.
   */
  public static final String VOTES_TOPIC = "group-votes";

  public static final String SQUARES_TOPIC = "group-squares";
  public static final String WEIGHTS_TOPIC = "group-weights";

  /**
   * Hub to bank, 1 or 0: after trial 0, whether a rival follows; after that one, whether it has
   * won.
   */
  public static final String CHOICE_TOPIC = "group-choice";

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

  /** Reads a list whose length is known. */
  public static int[] decode(byte[] bytes, int count) {
    int[] numbers = decode(bytes);
    if (numbers.length != count) {
      throw new FormatException("expected %d numbers, found %d".formatted(count, numbers.length));
    }
    return numbers;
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
