package org.crosscut.bank.round.build;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import org.crosscut.base.Counts;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;

/**
 * The vertices of a bank's share. Within each of its {@link Runs} they stand in {@link
 * DegreeOrder}.
 *
 * @param vertex for each of this rank's places, its vertex, or -1 if it has no edge
 */
record Numbering(int[] vertex, Runs runs) {
  private static final int GRAIN = 1 << 15;

  /** The arrays are by place. Collective. */
  static Numbering of(Team team, int banks, long[] badge, int[] degree, int[] neighbourhood) {
    Blocks blocks = new Blocks(team, sizes(badge, degree, neighbourhood));
    int[] run = new int[badge.length];
    Parallel.forRange(
        run.length,
        GRAIN,
        (from, to) -> {
          for (int place = from; place < to; place++) {
            int block = blocks.of(neighbourhood[place]);
            run[place] =
                degree[place] > 0
                    ? Runs.number(banks, block, AccountHashes.side(badge[place]))
                    : -1;
          }
        });
    Partition runs =
        new Partition(starts(team, run, Math.multiplyExact(banks + 1, blocks.count())));
    DegreeOrder order = new DegreeOrder(team, badge, degree);
    return new Numbering(RunSort.vertices(team, order, run, runs), new Runs(banks, runs));
  }

  /** This rank's own accounts in each neighbourhood. */
  private static Int2IntOpenHashMap sizes(long[] badge, int[] degree, int[] neighbourhood) {
    Int2IntOpenHashMap sizes = new Int2IntOpenHashMap();
    for (int place :
        Indices.where(badge.length, p -> degree[p] > 0 && AccountHashes.side(badge[p]) == 0)) {
      sizes.addTo(neighbourhood[place], 1);
    }
    return sizes;
  }

  private static int[] starts(Team team, int[] run, int runs) {
    long[] sizes = new long[runs + 1];
    for (int number : run) {
      if (number >= 0) {
        sizes[number]++;
      }
    }
    int[] starts = Arrays.stream(Collectives.sum(team, sizes)).mapToInt(Math::toIntExact).toArray();
    Counts.toStartsInPlace(starts);
    return starts;
  }
}
