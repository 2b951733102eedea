package org.crosscut.bsp;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Parallel;
import org.crosscut.base.Refusal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CollectivesTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 7, 100_003})
  void shortAndLongSumsReachEveryRank(int length) {
    double[] expected = IntStream.range(0, length).mapToDouble(i -> 3.0 * i + 3).toArray();
    LocalTeams.run(
            3,
            team ->
                Collectives.sum(
                    team, IntStream.range(0, length).mapToDouble(i -> i + team.rank()).toArray()))
        .forEach(sum -> assertArrayEquals(expected, sum));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 5, 16, 17, 70})
  void treesOfAnySizeCombineInRankOrderAndReachEveryRank(int ranks) {
    long[] expected = {ranks - 1, Long.MIN_VALUE + ranks - 1};
    LocalTeams.run(
        ranks,
        team -> {
          long[] mine = {team.rank(), Long.MIN_VALUE + team.rank()};
          assertArrayEquals(expected, Collectives.reduce(team, mine, (_, later) -> later));
          assertEquals(-0.5 * ranks, Collectives.sum(team, -0.5));
          assertArrayEquals(
              new int[] {7}, Collectives.broadcast(team, new int[] {7 + team.rank()}));
          return true;
        });
  }

  @Test
  void intsOfEveryWidthCrossUnchanged() {
    SplittableRandom random = new SplittableRandom(1);
    for (int shift = 0; shift <= Integer.SIZE; shift++) {
      int bitsDropped = shift;
      int[] values =
          random.ints(random.nextInt(70)).map(v -> (int) ((long) v >> bitsDropped)).toArray();
      for (int[] sent : List.of(values, IntStream.of(values).sorted().toArray())) {
        assertArrayEquals(
            sent, LocalTeams.run(2, team -> Collectives.broadcast(team, sent)).getLast());
      }
    }
  }

  @Test
  void gatherJoinsTheRanksRanges() {
    int[] all = IntStream.range(5, 16).toArray();
    Partition partition = new Partition(new int[] {0, 0, 4, 4, 11});
    int[] again =
        LocalTeams.run(
                4,
                team ->
                    Collectives.gather(
                        team,
                        Arrays.copyOfRange(
                            all, partition.first(team.rank()), partition.first(team.rank() + 1))))
            .getFirst();
    assertArrayEquals(all, again);
    assertEquals(1, partition.owner(0));
    assertEquals(3, partition.owner(4));
  }

  @Test
  void oneFailingRankStopsTheOthers() {
    assertThrows(
        Refusal.class,
        () ->
            LocalTeams.run(
                3,
                team -> {
                  if (team.rank() == 1) {
                    throw new Refusal("no");
                  }
                  return Collectives.sum(team, 1);
                }));
  }

  @Test
  void loopsNestAndStopWhenInterrupted() {
    assertEquals(
        10_000, Parallel.sum(100, 1, (_, _) -> Parallel.sum(100, 7, (from, to) -> to - from)));
    Thread.currentThread().interrupt();
    assertThrows(Aborted.class, () -> Parallel.forEach(10, _ -> {}));
    assertTrue(Thread.interrupted());
  }
}
