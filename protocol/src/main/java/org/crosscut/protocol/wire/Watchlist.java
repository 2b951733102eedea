package org.crosscut.protocol.wire;

import java.util.Arrays;

/**
 * From the hub to a bank: the sets of accounts over which to sum its edges, one <em>tally</em> for
 * each ring candidate that its own accounts are in or pay.
 *
 * <pre>
 * Watchlist = Envelope("watchlist", 1, Symbols(groups:set tallies seats:set tally{seats}))
 * </pre>
 *
 * @param groups the candidates' numbers, ascending, for the first tallies: those with a member at
 *     this bank. It is not told which candidates the others are.
 * @param seats ascending: a row of the bank's roster or, after the rows, a place in its lists of
 *     ghosts
 * @param tally for each seat
 */
@SuppressWarnings("ArrayRecordComponent")
public record Watchlist(int[] groups, int tallies, int[] seats, int[] tally) {
  public static final String TOPIC = "watchlist";

  /** No round has more candidates. */
  public static final int MOST_GROUPS = 1 << 16;

  private static final int SEATS = SymbolWriter.ASCENDING_CONTEXTS;
  private static final int TALLIES = 2 * SymbolWriter.ASCENDING_CONTEXTS;
  private static final int TALLY = TALLIES + 1;

  /** {@code allSeats} counts the bank's rows and ghosts. */
  public byte[] encode(int allSeats) {
    SymbolWriter out = new SymbolWriter();
    out.putSet(0, groups, MOST_GROUPS);
    out.put(TALLIES, tallies);
    out.putSet(SEATS, seats, allSeats);
    for (int number : tally) {
      out.put(TALLY, number);
    }
    return out.seal(TOPIC, 1);
  }

  public static Watchlist decode(byte[] bytes, int allSeats) {
    SymbolReader in = SymbolReader.open(TOPIC, 1, bytes);
    int[] groups = in.getSet(0, MOST_GROUPS);
    int tallies = in.getBelow(TALLIES, MOST_GROUPS + 1L);
    int[] seats = in.getSet(SEATS, allSeats);
    int[] tally = new int[seats.length];
    Arrays.setAll(tally, _ -> in.getBelow(TALLY, tallies));
    in.expectEnd();
    return new Watchlist(groups, tallies, seats, tally);
  }
}
