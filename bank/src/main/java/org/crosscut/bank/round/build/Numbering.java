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

  /** In edges: a vertex has its vectors, and is sent to the ranks that read it. */
  static final int COST_OF_VERTEX = 4;

  /** The edges of block 0 mostly end on other ranks. */
  private static final int COST_IN_REST = 2;

  private static final int BINS_A_RANK = 256;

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

  /** Ranges of vertices of about equal cost. {@code degree} is by place. Collective. */
  Partition balance(Team team, int[] degree) {
    int vertices = runs.vertices();
    if (team.size() == 1) {
      return Partition.even(vertices, 1);
    }
    int binWidth = vertices / (BINS_A_RANK * team.size()) + 1;
    long[] costHere = new long[Math.ceilDiv(vertices, binWidth)];
    for (int place = 0; place < vertex.length; place++) {
      if (vertex[place] >= 0) {
        int factor = vertex[place] < runs.first(1) ? COST_IN_REST : 1;
        costHere[vertex[place] / binWidth] += ((long) degree[place] + COST_OF_VERTEX) * factor;
      }
    }
    long[] cost = Collectives.sum(team, costHere);
    long total = Arrays.stream(cost).sum();
    int spared = Workers.first(team);
    int[] starts = new int[team.size() + 1];
    long work = 0;
    for (int rank = 1, bin = 0; rank <= team.size(); rank++) {
      while (work < total * (rank - spared) / (team.size() - spared)) {
        work += cost[bin++];
      }
      starts[rank] = (int) Math.min(vertices, (long) bin * binWidth);
    }
    return new Partition(starts);
  }
}
