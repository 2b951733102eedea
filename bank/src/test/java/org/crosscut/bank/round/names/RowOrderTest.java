package org.crosscut.bank.round.names;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.wire.Roster;
import org.crosscut.protocol.wire.RosterPage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** However the pseudonyms are dealt to ranks, they get the rows and pages of one whole roster. */
class RowOrderTest {
  private static final int BLOCKS = 40;
  private static final int PSEUDONYMS = 2 * RosterPage.PSEUDONYMS + 77;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7})
  void anyTeamGivesTheSameRoster(int ranks) {
    SplittableRandom random = new SplittableRandom(1);
    int[] block = random.ints(PSEUDONYMS, 0, BLOCKS - 1).toArray();
    int[][] paidBy = {
      {},
      {0, PSEUDONYMS - 1},
      IntStream.range(0, PSEUDONYMS).filter(_ -> random.nextInt(4) == 0).toArray()
    };
    Partition dealt = Partition.evenFrom(ranks / 3, PSEUDONYMS, ranks);
    List<RowOrder> found =
        LocalTeams.run(
            ranks,
            team -> {
              int from = dealt.first(team.rank());
              int to = dealt.first(team.rank() + 1);
              int[][] own =
                  Stream.of(paidBy)
                      .map(list ->
                          IntStream.of(list)
                              .filter(p -> p >= from && p < to)
                              .map(p -> p - from)
                              .toArray())
                      .toArray(int[][]::new);
              return RowOrder.of(team, BLOCKS, Arrays.copyOfRange(block, from, to), own);
            });

    Roster whole = new Roster(BLOCKS, block, paidBy);
    int[] rows = whole.rows();
    assertArrayEquals(rows, Tables.join(found.stream().map(RowOrder::rows).toList()));
    assertArrayEquals(
        Tables.join(List.of(whole.paidRows(rows))),
        Tables.join(found.stream().map(RowOrder::paidRows).toList()));
    assertArrayEquals(
        IntStream.iterate(0, from -> from < PSEUDONYMS, from -> from + RosterPage.PSEUDONYMS)
            .mapToObj(from ->
                RosterPage.encode(whole, rows, PSEUDONYMS, from, from + RosterPage.PSEUDONYMS))
            .toArray(),
        found.stream().flatMap(rank -> rank.roster().pages().stream()).toArray());
  }
}
