package org.crosscut.bank.round.names;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Narrow;
import org.crosscut.base.codec.Segments;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Shuffle;
import org.crosscut.bsp.Team;
import org.crosscut.protocol.wire.Roster;
import org.crosscut.protocol.wire.RosterPage;

/**
 * The pages of a bank's {@link Roster} that one rank has coded.
 *
 * @param blockStarts each block's first row, and then the number of rows
 * @param count the pages of all ranks
 */
public record CodedRoster(int[] blockStarts, int count, int firstPage, List<byte[]> pages) {
  /** The arrays are as for {@link RowOrder#of}, whose result has the rows. Collective. */
  static CodedRoster of(Team team, int[] blockStarts, int[] block, int[] rows, int[][] paidBy) {
    int bankRows = blockStarts[blockStarts.length - 1];
    int first = Partition.ofCounts(team, block.length).first(team.rank());
    Partition coders = Partition.even(RosterPage.count(bankRows), team.size());
    Shuffle.Task deal =
        (page, bin) -> {
          long pageStart = (long) page * RosterPage.PSEUDONYMS - first;
          int from = Math.clamp(pageStart, 0, block.length);
          int to = Math.clamp(pageStart + RosterPage.PSEUDONYMS, 0, block.length);
          if (from < to) {
            ByteWriter out = bin.apply(page);
            out.writeBytes(Narrow.of(block, from, to)).writeBytes(Narrow.of(rows, from, to));
            for (int[] paid : paidBy) {
              int[] onPage = Arrays.copyOfRange(paid, place(paid, from), place(paid, to));
              Arrays.setAll(onPage, i -> (int) (onPage[i] - pageStart));
              out.writeBytes(Narrow.of(onPage));
            }
          }
        };
    List<byte[]> arrived = Shuffle.run(team, coders, coders.total(), deal);
    return new CodedRoster(
        blockStarts,
        coders.total(),
        coders.first(team.rank()),
        Parallel.map(arrived.size(), i -> encode(arrived.get(i), blockStarts, paidBy.length)));
  }

  private static int place(int[] ascending, int value) {
    int found = Arrays.binarySearch(ascending, value);
    return found < 0 ? -found - 1 : found;
  }

  /** From each rank come its blocks, its rows and what each bank pays. */
  private static byte[] encode(byte[] stretches, int[] blockStarts, int banks) {
    List<byte[]> fields = Segments.read(new ByteReader(stretches));
    int width = 2 + banks;
    int[][] columns = new int[width][];
    Arrays.setAll(
        columns,
        column ->
            Narrow.ints(
                IntStream.range(0, fields.size() / width)
                    .mapToObj(rank -> fields.get(rank * width + column))
                    .toArray(byte[][]::new)));
    int blocks = blockStarts.length - 1;
    Roster page = new Roster(blocks, columns[0], Arrays.copyOfRange(columns, 2, width));
    return RosterPage.encode(page, columns[1], blockStarts[blocks], 0, page.vertices());
  }

  int rows() {
    return blockStarts[blockStarts.length - 1];
  }
}
