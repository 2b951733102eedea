package org.crosscut.bank.round.names;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.crosscut.base.Column;
import org.crosscut.base.Depot;
import org.crosscut.base.Parallel;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.wire.Roster;

/** Gives pseudonyms their rows and codes the {@link Roster}, a slice of them at a time. */
public final class RowOrder {
  private final int[] blockStarts;
  private final int[] nextRow;
  private final Depot depot;
  private final List<Column.Writer> paidRows;
  private final List<Supplier<byte[]>> pages = new ArrayList<>();

  /** {@code blockStarts} are each block's first row, and then the number of rows. */
  public RowOrder(int[] blockStarts, int banks, Depot depot) {
    this.blockStarts = blockStarts;
    this.nextRow = blockStarts.clone();
    this.depot = depot;
    this.paidRows = Stream.generate(() -> new Column.Writer(depot)).limit(banks).toList();
  }

  /**
   * Returns the rows of the next pseudonyms.
   *
   * @param paidBy gives the places among them that a peer pays, ascending; on several threads
   */
  public int[] add(int[] blocks, IntFunction<int[]> paidBy) {
    int[] rows = new int[blocks.length];
    for (int i = 0; i < rows.length; i++) {
      rows[i] = nextRow[blocks[i]]++;
    }
    int[][] paid = new int[paidRows.size()][];
    Parallel.forEach(
        paid.length,
        peer -> {
          paid[peer] = paidBy.apply(peer);
          paidRows.get(peer).addAll(Tables.select(rows, paid[peer]));
        });
    int blockCount = blockStarts.length - 1;
    for (byte[] page : new Roster(blockCount, blocks, paid).encode(rows, blockStarts[blockCount])) {
      pages.add(depot.put(page));
    }
    return rows;
  }

  public RowMap finish(int[] ghostStarts, Column seatOfVertex) {
    if (pages.isEmpty()) {
      add(new int[0], _ -> new int[0]);
    }
    return new RowMap(
        Depot.view(pages),
        blockStarts,
        ghostStarts,
        seatOfVertex,
        paidRows.stream().map(Column.Writer::finish).toList());
  }
}
