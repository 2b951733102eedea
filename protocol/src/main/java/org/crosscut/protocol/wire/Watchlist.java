package org.crosscut.protocol.wire;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;

/**
 * From the hub to a bank: the sets of accounts over which to sum its edges, one <em>tally</em> for
 * each ring candidate that its own accounts are in or pay.
 *
 * <pre>
 * Watchlist = Envelope("watchlist", 1, Symbols(groups:set tallies seats:set tally{seats}))
 *           | Envelope("watchlist", 2, Symbols(seats:set))    no groups, and a tally for each seat
 * Touched   = Envelope("ring-probe", 1, Symbols(tallies:set))
 * HasAny    = Envelope("non-members", 1, hasAny:u8)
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

  /**
   * A list that comes first in a later round, and is empty unless all banks have been {@linkplain
   * EarlierRings quiet}. A quiet bank answers under the same topic, with the tallies that have an
   * account whose payments have changed.
   */
  public static final String PROBE_TOPIC = "ring-probe";

  /** From each bank to the hub: whether any of its accounts has payments with non-members. */
  public static final String NON_MEMBERS_TOPIC = "non-members";

  /**
   * A list that only such banks get, before all others. It is longer, and has only rows and no
   * groups' numbers. They answer under the same topic, with {@link TallySums} of those payments.
   */
  public static final String SCREEN_TOPIC = "ring-screen";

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

  /** A list with no groups, in which each seat is a tally. */
  public static Watchlist ofEach(int[] seats) {
    return new Watchlist(
        new int[0], seats.length, seats, IntStream.range(0, seats.length).toArray());
  }

  /** Such a list. */
  public static byte[] encodeEach(int[] seats, int allSeats) {
    SymbolWriter out = new SymbolWriter();
    out.putSet(SEATS, seats, allSeats);
    return out.seal(TOPIC, 2);
  }

  /** The answer to a probe: tallies, ascending. */
  public static byte[] encodeTouched(int[] tallies) {
    SymbolWriter out = new SymbolWriter();
    out.putSet(0, tallies, MOST_GROUPS);
    return out.seal(PROBE_TOPIC, 1);
  }

  public static byte[] encodeHasNonMembers(boolean hasAny) {
    return Envelope.seal(NON_MEMBERS_TOPIC, 1, new ByteWriter().writeBoolean(hasAny).toArray());
  }

  public static boolean decodeHasNonMembers(byte[] bytes) {
    return Envelope.read(NON_MEMBERS_TOPIC, 1, bytes).readBoolean();
  }

  public static int[] decodeTouched(byte[] bytes) {
    SymbolReader in = SymbolReader.open(PROBE_TOPIC, 1, bytes);
    int[] tallies = in.getSet(0, MOST_GROUPS);
    in.expectEnd();
    return tallies;
  }

  public static Watchlist decode(byte[] bytes, int allSeats) {
    int version = Envelope.version(TOPIC, 1, 2, bytes);
    SymbolReader in = SymbolReader.open(TOPIC, version, bytes);
    Watchlist list = version == 1 ? read(in, allSeats) : ofEach(in.getSet(SEATS, allSeats));
    in.expectEnd();
    return list;
  }

  private static Watchlist read(SymbolReader in, int allSeats) {
    int[] groups = in.getSet(0, MOST_GROUPS);
    int tallies = in.getBelow(TALLIES, allSeats + 1L);
    int[] seats = in.getSet(SEATS, allSeats);
    int[] tally = new int[seats.length];
    Arrays.setAll(tally, _ -> in.getBelow(TALLY, tallies));
    return new Watchlist(groups, tallies, seats, tally);
  }
}
