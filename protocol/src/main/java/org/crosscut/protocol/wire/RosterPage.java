package org.crosscut.protocol.wire;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.crosscut.base.Counts;
import org.crosscut.base.codec.Envelope;
import org.crosscut.graph.Tables;

/**
 * The rows of the accounts that peers pay, among one range of a bank's pseudonyms. A page needs no
 * other to be read, so no worker of the hub holds a whole bank's {@link Roster}.
 *
 * <p>Within a block, rows ascend with pseudonyms. So the set of the paid rows, and the block of
 * each paid account in the order of pseudonyms, are enough to give each its row.
 *
 * <pre>
 * Page    = Envelope("roster", 2, Symbols(banks blocks paidRows:set Account*))    one for each row
 * Account = block laterPayers gap*        a gap before each bank that pays it, ascending
 * </pre>
 *
 * <p>Version 1, which stored audits may hold, was one page that listed all accounts:
 *
 * <pre>
 * Page = Envelope("roster", 1, Symbols(blocks vertices block{vertices} banks paidBy:set{banks}))
 * </pre>
 *
 * @param paidRows by peer, the rows of this stretch of its list of ghosts
 */
public record RosterPage(int[][] paidRows) {
  /** Each page names where it resumes in every block, which this many pseudonyms make up for. */
  public static final int PSEUDONYMS = 1 << 19;

  private static final String NAME = "roster";
  private static final int MOST_PLACES = 11;
  private static final int MOST_LATER_PAYERS = 3;

  private static final int SIZES = SymbolWriter.ASCENDING_CONTEXTS;
  private static final int BLOCK = SIZES + 1;
  private static final int PAYERS = BLOCK + 1;
  private static final int GAP = PAYERS + 1;

  /** The pages of a bank with this many rows. There is at least one. */
  public static int count(int rows) {
    return Math.max(1, Math.ceilDiv(rows, PSEUDONYMS));
  }

  /** Codes the pseudonyms in {@code [from, to)}. {@code rows} are the roster's. */
  public static byte[] encode(Roster roster, int[] rows, int bankRows, int from, int to) {
    Payers payers = Payers.of(roster.paidBy(), from, to);
    int[] paid = payers.paid(from);
    int[] block = Tables.select(roster.block(), paid);
    int[] place = Roster.placesByBlock(block, roster.blocks());
    int[] ascending = new int[paid.length];
    for (int i = 0; i < paid.length; i++) {
      ascending[place[i]] = rows[paid[i]];
    }
    SymbolWriter out = new SymbolWriter(3 * paid.length + payers.banks.length);
    out.put(SIZES, roster.paidBy().length);
    out.put(SIZES, roster.blocks());
    out.putSet(0, ascending, bankRows);
    for (int i = 0; i < paid.length; i++) {
      out.put(BLOCK, block[i]);
      payers.write(paid[i] - from, out);
    }
    return out.seal(NAME, 2);
  }

  /** Reads a page of a bank with this many rows. */
  public static RosterPage decode(byte[] bytes, int rows) {
    if (Envelope.version(bytes) == 1) {
      return decodeFirstVersion(SymbolReader.open(NAME, 1, bytes), rows);
    }
    SymbolReader in = SymbolReader.open(NAME, 2, bytes);
    IntArrayList[] paidBy = new IntArrayList[in.getBelow(SIZES, Short.MAX_VALUE)];
    Arrays.setAll(paidBy, _ -> new IntArrayList());
    int blocks = in.getBelow(SIZES, rows + 3L);
    int[] ascending = in.getSet(0, rows);
    int[] block = new int[ascending.length];
    for (int i = 0; i < block.length; i++) {
      block[i] = in.getBelow(BLOCK, blocks);
      for (int later = in.getBelow(PAYERS, paidBy.length), bank = 0; later >= 0; later--) {
        bank += in.getBelow(gapContext(bank, later), paidBy.length - bank);
        paidBy[bank++].add(i);
      }
    }
    in.expectEnd();
    int[] row = Tables.select(ascending, Roster.placesByBlock(block, blocks));
    int[][] paidRows = new int[paidBy.length][];
    Arrays.setAll(paidRows, peer -> Tables.select(row, paidBy[peer].toIntArray()));
    return new RosterPage(paidRows);
  }

  private static RosterPage decodeFirstVersion(SymbolReader in, int rows) {
    int blocks = in.getCount(SIZES);
    int[] block = new int[in.getBelow(SIZES, rows + 1L)];
    Arrays.setAll(block, _ -> in.getBelow(BLOCK, blocks));
    int[][] paidBy = new int[in.getBelow(SIZES, Short.MAX_VALUE)][];
    Arrays.setAll(paidBy, _ -> in.getSet(0, block.length));
    in.expectEnd();
    Roster roster = new Roster(blocks, block, paidBy);
    return new RosterPage(roster.paidRows(roster.rows()));
  }

  private static int gapContext(int firstBank, int laterPayers) {
    return GAP
        + Math.min(firstBank, MOST_PLACES) * (MOST_LATER_PAYERS + 1)
        + Math.min(laterPayers, MOST_LATER_PAYERS);
  }

  /** The banks that pay the page's i-th pseudonym begin at {@code start[i]}, and ascend. */
  private record Payers(int[] start, int[] banks) {
    static Payers of(int[][] paidBy, int from, int to) {
      int[] start = new int[to - from + 1];
      for (int[] list : paidBy) {
        for (int i = place(list, from), end = place(list, to); i < end; i++) {
          start[list[i] - from]++;
        }
      }
      int[] banks = new int[Counts.toStartsInPlace(start)];
      int[] next = start.clone();
      for (int bank = 0; bank < paidBy.length; bank++) {
        int[] list = paidBy[bank];
        for (int i = place(list, from), end = place(list, to); i < end; i++) {
          banks[next[list[i] - from]++] = bank;
        }
      }
      return new Payers(start, banks);
    }

    private static int place(int[] ascending, int value) {
      int found = Arrays.binarySearch(ascending, value);
      return found < 0 ? -found - 1 : found;
    }

    /** The pseudonyms that have a payer, if the page's first is {@code first}. */
    int[] paid(int first) {
      int[] paid = new int[start.length];
      int count = 0;
      for (int i = 0; i + 1 < start.length; i++) {
        paid[count] = first + i;
        count += Integer.signum(start[i + 1] - start[i]);
      }
      return Arrays.copyOf(paid, count);
    }

    void write(int i, SymbolWriter out) {
      int last = start[i + 1] - 1;
      out.put(PAYERS, last - start[i]);
      for (int at = start[i], bank = 0; at <= last; bank = banks[at++] + 1) {
        out.put(gapContext(bank, last - at), banks[at] - bank);
      }
    }
  }
}
