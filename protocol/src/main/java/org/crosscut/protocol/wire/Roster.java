package org.crosscut.protocol.wire;

import java.util.Arrays;
import org.crosscut.base.Counts;

/**
 * A bank's vertices, by pseudonym, as the hub needs to know them.
 *
 * <p>Pseudonyms are in random order, which costs nothing to agree with a peer but hides all
 * locality. So the bank also deals its vertices into <em>blocks</em> of close neighbours. A
 * vertex's <em>row</em> is its place when sorted by block and then by pseudonym. Edges and labels
 * travel by row, and the roster itself as {@link RosterPage}s.
 *
 * @param block by pseudonym; the code is shortest when larger blocks have lower numbers
 * @param paidBy by peer, the pseudonyms that it pays, ascending: its list of ghosts at this bank
 */
public record Roster(int blocks, int[] block, int[][] paidBy) {
  public int vertices() {
    return block.length;
  }

  /** Each block's first row, and then the number of rows. */
  public int[] blockStarts() {
    return starts(block, blocks);
  }

  private static int[] starts(int[] block, int blocks) {
    int[] starts = new int[blocks + 1];
    for (int b : block) {
      starts[b]++;
    }
    Counts.toStartsInPlace(starts);
    return starts;
  }

  /** The row of each pseudonym. */
  public int[] rows() {
    return placesByBlock(block, blocks);
  }

  /** Where a stable sort by block puts each item. */
  static int[] placesByBlock(int[] block, int blocks) {
    int[] next = starts(block, blocks);
    int[] places = new int[block.length];
    for (int i = 0; i < places.length; i++) {
      places[i] = next[block[i]]++;
    }
    return places;
  }

  /** By peer, the rows of its ghosts, in the order of its list. */
  public int[][] paidRows(int[] rows) {
    int[][] paid = new int[paidBy.length][];
    Arrays.setAll(paid, peer -> Arrays.stream(paidBy[peer]).map(p -> rows[p]).toArray());
    return paid;
  }
}
