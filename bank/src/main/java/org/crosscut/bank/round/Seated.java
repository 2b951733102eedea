package org.crosscut.bank.round;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Function;
import org.crosscut.bank.align.Alignment;
import org.crosscut.bank.align.Names;
import org.crosscut.graph.Aside;
import org.crosscut.graph.Parallel;
import org.crosscut.protocol.stage.Tables;
import org.crosscut.protocol.wire.Roster;

/**
 * A share's seating, and the account in each of the bank's own rows. It is all that rank 0 keeps of
 * an alignment.
 */
record Seated(Seating seating, int[] accountOfRow, Names names) {
  /**
   * Starts to align, which is mostly waiting for other banks, so that rank 0 can work on.
   * Collective with the other ranks' {@link BuiltShare#vertexOfAccount}.
   *
   * @param aligner aligns the dictionary ids that it is given
   */
  static Aside<Seated> start(BuiltShare built, Function<BitSet, Alignment> aligner) {
    int[] vertexOfAccount = built.vertexOfAccount();
    Runs runs = built.share().runs();
    return new Aside<>(
        "align", () -> of(runs, vertexOfAccount, aligner.apply(live(vertexOfAccount))));
  }

  private static BitSet live(int[] vertexOfAccount) {
    long[] words = new long[Math.ceilDiv(vertexOfAccount.length, Long.SIZE)];
    for (int id = 0; id < vertexOfAccount.length; id++) {
      words[id / Long.SIZE] |= vertexOfAccount[id] < 0 ? 0 : 1L << id;
    }
    return BitSet.valueOf(words);
  }

  private static Seated of(Runs runs, int[] vertexOfAccount, Alignment alignment) {
    int[] own = alignment.own();
    int[] vertexOfPseudonym = new int[own.length];
    Arrays.setAll(vertexOfPseudonym, p -> own[p] < 0 ? -1 : vertexOfAccount[own[p]]);
    Roster roster = roster(runs, vertexOfPseudonym, alignment.paidBy());
    int[] rows = roster.rows();
    int[] accountOfRow = new int[rows.length];
    int[] seatOfVertex = new int[runs.vertices()];
    int seated = 0;
    for (int pseudonym = 0; pseudonym < rows.length; pseudonym++) {
      accountOfRow[rows[pseudonym]] = own[pseudonym];
      if (vertexOfPseudonym[pseudonym] >= 0) {
        seatOfVertex[vertexOfPseudonym[pseudonym]] = rows[pseudonym];
        seated++;
      }
    }
    int[][] ghosts = alignment.ghosts();
    int[] ghostStarts = new int[ghosts.length + 1];
    Arrays.setAll(
        ghostStarts, p -> p == 0 ? rows.length : ghostStarts[p - 1] + ghosts[p - 1].length);
    Parallel.forEach(
        ghosts.length,
        peer -> {
          int seat = ghostStarts[peer];
          for (int vertex : Tables.select(vertexOfAccount, ghosts[peer])) {
            seatOfVertex[vertex] = seat++;
          }
        });
    if (seated + ghostStarts[ghosts.length] - rows.length != seatOfVertex.length) {
      throw new IllegalStateException("the alignment lacks a vertex of the share");
    }
    return new Seated(
        Seating.of(roster, rows, ghostStarts, seatOfVertex), accountOfRow, alignment.names());
  }

  private static Roster roster(Runs runs, int[] vertexOfPseudonym, int[][] paidBy) {
    int[] blockOfVertex = new int[runs.vertices()];
    for (int block = 0; block < runs.blocks(); block++) {
      Arrays.fill(blockOfVertex, runs.first(block), runs.firstGhost(block), block);
    }
    int[] block = new int[vertexOfPseudonym.length];
    Arrays.setAll(block, p -> vertexOfPseudonym[p] < 0 ? 0 : blockOfVertex[vertexOfPseudonym[p]]);
    return new Roster(runs.blocks(), block, paidBy);
  }

  byte[] name(int row) {
    return names.name(accountOfRow[row]);
  }
}
