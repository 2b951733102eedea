package org.crosscut.bank.round.names;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.crosscut.bank.align.Alignment;
import org.crosscut.bank.align.Names;
import org.crosscut.bank.round.build.BuiltShare;
import org.crosscut.bank.round.build.Runs;
import org.crosscut.base.Aside;
import org.crosscut.base.Column;
import org.crosscut.base.Depot;
import org.crosscut.base.Parallel;
import org.crosscut.graph.Tables;
import org.crosscut.ledger.NameSource;

/**
 * A share's seating, and the account in each of the bank's own rows. It is all that rank 0 keeps of
 * an alignment.
 *
 * @param own by pseudonym, an id in {@code names}
 * @param rows by pseudonym
 */
public record AlignedShare(RowMap rowMap, Column own, Column rows, Names names) {
  /**
   * Starts to align, which is mostly waiting for other banks, so that rank 0 can work on.
   * Collective with the other ranks' {@link BuiltShare#vertexOfAccount}.
   *
   * @param aligner aligns the dictionary ids that it is given
   */
  public static Aside<AlignedShare> start(
      BuiltShare built, Depot depot, Function<BitSet, Alignment> aligner) {
    Column vertexOfAccount = built.vertexOfAccount(depot);
    Runs runs = built.share().runs();
    return new Aside<>(
        "align", () -> of(runs, vertexOfAccount, aligner.apply(live(vertexOfAccount)), depot));
  }

  private static BitSet live(Column vertexOfAccount) {
    long[] words = new long[Math.ceilDiv(vertexOfAccount.size(), Long.SIZE)];
    int id = 0;
    for (int[] vertices : vertexOfAccount.slices()) {
      for (int vertex : vertices) {
        words[id / Long.SIZE] |= (long) (~vertex >>> 31) << id++;
      }
    }
    return BitSet.valueOf(words);
  }

  private static AlignedShare of(
      Runs runs, Column vertexOfAccount, Alignment alignment, Depot depot) {
    // The largest array of a round, so it serves twice: to find vertices, and then for their seats.
    int[] table = vertexOfAccount.toArray();
    Column own = alignment.own();
    Column ownVertices = vertices(own, table, depot);
    List<Column> ghostVertices =
        alignment.ghosts().stream().map(ids -> vertices(ids, table, depot)).toList();

    RowOrder rowOrder = new RowOrder(runs.blockStarts(own.size()), runs.banks(), depot);
    IntUnaryOperator blockOf = runs.blockFinder();
    Column.Writer rowOfPseudonym = new Column.Writer(depot);
    int seated = 0;
    for (int slice = 0; slice < own.slices().size(); slice++) {
      int[] ids = own.slices().get(slice);
      int[] vertices = ownVertices.slices().get(slice);
      int[] blocks = new int[ids.length];
      Arrays.setAll(blocks, i -> vertices[i] < 0 ? 0 : blockOf.applyAsInt(vertices[i]));
      int[] rows = rowOrder.add(blocks, peer -> alignment.paidBy().get(peer).placesIn(ids));
      rowOfPseudonym.addAll(rows);
      for (int i = 0; i < rows.length; i++) {
        if (vertices[i] >= 0) {
          table[vertices[i]] = rows[i];
          seated++;
        }
      }
    }
    int[] ghostStarts = seatGhosts(ghostVertices, own.size(), table);
    if (seated + ghostStarts[runs.banks()] - own.size() != runs.vertices()) {
      throw new IllegalStateException("the alignment lacks a vertex of the share");
    }
    RowMap rowMap = rowOrder.finish(ghostStarts, Column.of(depot, table, runs.vertices()));
    return new AlignedShare(rowMap, own, rowOfPseudonym.finish(), alignment.names());
  }

  /** Each id's vertex, or -1. */
  private static Column vertices(Column ids, int[] vertexOfAccount, Depot depot) {
    return Column.of(
        depot,
        ids.slices().stream()
            .map(slice -> {
              int[] vertices = new int[slice.length];
              for (int i = 0; i < slice.length; i++) {
                vertices[i] = slice[i] < 0 ? -1 : vertexOfAccount[slice[i]];
              }
              return vertices;
            }));
  }

  /** Returns each peer's first seat, and then the number of seats. */
  private static int[] seatGhosts(List<Column> vertices, int rows, int[] seatOfVertex) {
    int[] starts = new int[vertices.size() + 1];
    Arrays.setAll(starts, p -> p == 0 ? rows : starts[p - 1] + vertices.get(p - 1).size());
    Parallel.forEach(
        vertices.size(),
        peer -> {
          int seat = starts[peer];
          for (int[] slice : vertices.get(peer).slices()) {
            for (int vertex : slice) {
              seatOfVertex[vertex] = seat++;
            }
          }
        });
    return starts;
  }

  /** It holds a number for each row, so it should not be kept for long. */
  public NameSource namesByRow() {
    int[] accountOfRow = new int[own.size()];
    for (int slice = 0; slice < own.slices().size(); slice++) {
      int[] ids = own.slices().get(slice);
      int[] row = rows.slices().get(slice);
      for (int i = 0; i < ids.length; i++) {
        accountOfRow[row[i]] = ids[i];
      }
    }
    return (some, visitor) -> names.forEach(Tables.select(accountOfRow, some), visitor);
  }
}
