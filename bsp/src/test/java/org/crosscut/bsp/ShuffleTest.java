package org.crosscut.bsp;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.crosscut.base.codec.Packed;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShuffleTest {
  private static final int BINS = 7;
  private static final int TASKS = 3;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 9})
  void eachBinHasItsRecordsInOrderOfRankAndTask(int ranks) {
    List<List<byte[]>> byRank =
        LocalTeams.run(
            ranks,
            team ->
                Shuffle.run(
                    team,
                    Partition.even(BINS, ranks),
                    TASKS,
                    (task, bin) -> {
                      int first = 10 * (team.rank() * TASKS + task);
                      IntStream.range(first, first + 10).forEach(n -> bin.apply(n % 6).writeInt(n));
                    }));
    List<byte[]> bins = byRank.stream().flatMap(List::stream).toList();
    assertEquals(BINS, bins.size());
    for (int bin = 0; bin < BINS; bin++) {
      int wanted = bin;
      assertArrayEquals(
          IntStream.range(0, 10 * TASKS * ranks).filter(n -> n % 6 == wanted).toArray(),
          Packed.ints(bins.get(bin)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 9})
  void aRankingCountsTheEarlierItemsOfAllRanks(int ranks) {
    int[] key = new SplittableRandom(ranks).ints(500, 0, BINS - 1).toArray();
    int[] totals = new int[BINS];
    int[] place = IntStream.of(key).map(each -> totals[each]++).toArray();
    Partition items = Partition.evenFrom(ranks / 2, key.length, ranks);
    LocalTeams.run(
        ranks,
        team -> {
          int from = items.first(team.rank());
          int to = items.first(team.rank() + 1);
          Ranking ranking = Ranking.of(team, Arrays.copyOfRange(key, from, to), BINS);
          assertArrayEquals(Arrays.copyOfRange(place, from, to), ranking.place());
          assertArrayEquals(totals, ranking.totals());
          return true;
        });
  }
}
