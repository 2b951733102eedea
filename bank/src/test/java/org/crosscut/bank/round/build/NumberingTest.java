package org.crosscut.bank.round.build;

import static org.junit.jupiter.api.Assertions.assertEquals;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Tables;
import org.junit.jupiter.api.Test;

class NumberingTest {
  private static final int BANKS = 3;
  private static final int PLACES = 30_000;

  private final Random random = new Random(1);
  private final long[] badge =
      random.longs(PLACES).map(bits -> (bits & ~0xff) | random.nextInt(BANKS + 1)).toArray();
  private final int[] degree = random.ints(PLACES, 0, 20).toArray();

  /**
   * A fifth of the accounts have labels of their own. Each other label has about half the accounts
   * of the one before, so some are too small for a block.
   */
  private final int[] label =
      IntStream.range(0, PLACES)
          .map(p -> p % 5 == 0 ? Integer.SIZE + p : Integer.numberOfTrailingZeros(random.nextInt()))
          .toArray();

  @Test
  void aSmallRestIsDealtAmongTheBlocksByTheirSizes() {
    Int2IntOpenHashMap sizes = new Int2IntOpenHashMap(Map.of(1, 30_000, 2, 10_000));
    IntStream.range(3, 1003).forEach(lone -> sizes.put(lone, 1));
    Blocks blocks = new Blocks(Team.SOLO, sizes);
    assertEquals(750, IntStream.range(3, 1003).filter(lone -> blocks.of(lone) == 1).count(), 50);
    assertEquals(0, IntStream.range(3, 1003).filter(lone -> blocks.of(lone) == 0).count());
  }

  @Test
  void anyTeamNumbersByBlockThenSideThenDegreeThenBadge() {
    List<Integer> expected = plainOrder();
    for (int ranks : new int[] {1, 2, 7}) {
      Partition places = Partition.even(PLACES, ranks);
      int[] vertex = Tables.join(LocalTeams.run(ranks, team -> number(team, places).vertex()));
      for (int v = 0; v < expected.size(); v++) {
        assertEquals(v, vertex[expected.get(v)], ranks + " ranks");
      }
      assertEquals(expected.size(), Arrays.stream(vertex).filter(v -> v != -1).count());
    }
  }

  private Numbering number(Team team, Partition places) {
    long[] badges =
        Arrays.copyOfRange(badge, places.first(team.rank()), places.first(team.rank() + 1));
    return Numbering.of(team, BANKS, badges, mine(degree, team, places), mine(label, team, places));
  }

  private static int[] mine(int[] all, Team team, Partition places) {
    return Arrays.copyOfRange(all, places.first(team.rank()), places.first(team.rank() + 1));
  }

  private List<Integer> plainOrder() {
    List<Integer> live = IntStream.range(0, PLACES).filter(p -> degree[p] > 0).boxed().toList();
    int[] size = new int[Integer.SIZE + PLACES];
    live.stream().filter(p -> AccountHashes.side(badge[p]) == 0).forEach(p -> size[label[p]]++);
    return live.stream()
        .sorted(
            Comparator.<Integer>comparingInt(p -> size[label[p]] < 16 ? -PLACES : -size[label[p]])
                .thenComparingInt(p -> size[label[p]] < 16 ? 0 : label[p])
                .thenComparingInt(p -> AccountHashes.side(badge[p]))
                .thenComparingInt(p -> degree[p])
                .thenComparing(p -> badge[p], Long::compareUnsigned))
        .toList();
  }
}
