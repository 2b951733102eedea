package org.crosscut.spectral.sparsify.hierarchy;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PointersTest {
  private static final int VERTICES = 3000;

  /** Long chains in random order, each ending in a loop or a mutual pair. Some vertices sit out. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7})
  void bothWaysOfFollowingFindEveryRoot(int ranks) {
    Random random = new Random(ranks);
    int[] order = random.ints(0, VERTICES).distinct().limit(2000).toArray();
    int[] partner = new int[VERTICES];
    int[] root = new int[VERTICES];
    for (int i = 0; i < order.length; i++) {
      int head = i / 250 * 250;
      boolean mutual = head % 500 == 0;
      partner[order[i]] = i > head ? order[i - 1] : order[mutual ? i + 1 : i];
      root[order[i]] = mutual ? Math.min(order[head], order[head + 1]) : order[head];
    }
    Partition partition = Partition.even(VERTICES, ranks);
    LocalTeams.run(
        ranks,
        team -> {
          int[] members =
              IntStream.of(order).filter(v -> partition.owner(v) == team.rank()).sorted().toArray();
          int[] partners = Arrays.stream(members).map(v -> partner[v]).toArray();
          int[] expected = Arrays.stream(members).map(v -> root[v]).toArray();
          Pointers pointers = new Pointers(team, partition);
          assertArrayEquals(expected, pointers.roots(members, partners, order.length));
          assertArrayEquals(expected, pointers.follow(members, partners));
          return members;
        });
  }
}
