package org.crosscut.protocol.wire;

import java.util.Arrays;

/**
 * A bank's vertices, by pseudonym, as the hub needs to know them.
 *
 * <p>Pseudonyms are in random order, which costs nothing to agree with a peer but hides all
 * locality. So the bank also deals its vertices into <em>blocks</em> of close neighbours. A
 * vertex's <em>row</em> is its place when sorted by block and then by pseudonym. Edges and labels
 * travel by row.
 *
 * <pre>
 * Roster = Envelope("roster", 1, Symbols(blocks vertices block{vertices} banks paidBy:set{banks}))
 * </pre>
 *
 * @param block by pseudonym; the code is shortest when larger blocks have lower numbers
 * @param paidBy by peer, the pseudonyms that it pays, ascending: its list of ghosts at this bank
 */
public record Roster(int blocks, int[] block, int[][] paidBy) {
  private static final String NAME = "roster";
  private static final int SIZES = SymbolWriter.ASCENDING_CONTEXTS;
  private static final int BLOCK = SIZES + 1;

  public int vertices() {
    return block.length;
  }

  /** Each block's first row, and then the number of rows. */
  public int[] blockStarts() {
    int[] starts = new int[blocks + 1];
    for (int b : block) {
      starts[b + 1]++;
    }
    Arrays.parallelPrefix(starts, Integer::sum);
    return starts;
  }

  /** The row of each pseudonym. */
  public int[] rows() {
    int[] next = blockStarts();
    int[] rows = new int[block.length];
    for (int pseudonym = 0; pseudonym < rows.length; pseudonym++) {
      rows[pseudonym] = next[block[pseudonym]]++;
    }
    return rows;
  }

  /** By peer, the rows of its ghosts, in the order of its list. */
  public int[][] paidRows(int[] rows) {
    int[][] paid = new int[paidBy.length][];
    Arrays.setAll(paid, peer -> Arrays.stream(paidBy[peer]).map(p -> rows[p]).toArray());
    return paid;
  }

  public byte[] encode() {
    SymbolWriter out =
        new SymbolWriter(block.length + Arrays.stream(paidBy).mapToInt(list -> list.length).sum());
    out.put(SIZES, blocks);
    out.put(SIZES, block.length);
    for (int b : block) {
      out.put(BLOCK, b);
    }
    out.put(SIZES, paidBy.length);
    for (int[] pseudonyms : paidBy) {
      out.putSet(0, pseudonyms, block.length);
    }
    return out.seal(NAME, 1);
  }

  public static Roster decode(byte[] bytes) {
    SymbolReader in = SymbolReader.open(NAME, 1, bytes);
    int blocks = in.getCount(SIZES);
    int[] block = new int[in.getCount(SIZES)];
    for (int pseudonym = 0; pseudonym < block.length; pseudonym++) {
      block[pseudonym] = in.getBelow(BLOCK, blocks);
    }
    int[][] paidBy = new int[in.getBelow(SIZES, Short.MAX_VALUE)][];
    Arrays.setAll(paidBy, _ -> in.getSet(0, block.length));
    in.expectEnd();
    return new Roster(blocks, block, paidBy);
  }
}
