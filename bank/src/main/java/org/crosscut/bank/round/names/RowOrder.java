package org.crosscut.bank.round.names;

import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Ranking;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Tables;

/**
 * Gives pseudonyms their rows: by block, and within a block in their own order.
 *
 * @param rows of this rank's pseudonyms
 * @param paid the peers' lists of ghosts at this bank
 * @param paidRows a table of those lists
 */
public record RowOrder(int[] rows, CodedRoster roster, Pieces paid, int[] paidRows) {
  /**
   * Each rank gives a stretch of the pseudonyms, in order of rank. Collective.
   *
   * @param block by pseudonym, below {@code blocks}
   * @param paidBy by peer, the places in that stretch that it pays, ascending
   */
  public static RowOrder of(Team team, int blocks, int[] block, int[][] paidBy) {
    Ranking ranking = Ranking.of(team, block, blocks);
    int[] blockStarts = Partition.ofSizes(ranking.totals()).starts();
    int[] rows = new int[block.length];
    Arrays.setAll(rows, i -> blockStarts[block[i]] + ranking.place()[i]);
    Stretches lists = Stretches.of(team, paidBy);
    Pieces paid = new Pieces(team, 0, lists.lengths());
    List<Tables.Piece> own =
        Parallel.map(
            paidBy.length,
            peer ->
                new Tables.Piece(
                    paid.start(peer) + lists.first()[peer], Tables.select(rows, paidBy[peer])));
    return new RowOrder(
        rows,
        CodedRoster.of(team, blockStarts, block, rows, paidBy),
        paid,
        Tables.assemble(team, paid.holders(), own));
  }
}
