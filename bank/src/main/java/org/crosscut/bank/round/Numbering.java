package org.crosscut.bank.round;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Counts;
import org.crosscut.graph.HashOrder;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.Partition;
import org.crosscut.graph.Team;

/**
 * The vertices of a bank's share. Within each of its {@link Runs} they stand in the order of their
 * {@link Badges}.
 *
 * <p>The team sorts them together. Runs' sizes are added up first, and a badge is random, so each
 * account knows about where it will stand, and goes to the rank that sorts that stretch.
 *
 * @param vertex for each of this rank's places, its vertex, or -1 if it has no edge
 */
record Numbering(int[] vertex, Runs runs) {
  private static final int GRAIN = 1 << 15;

  /** In edges: a vertex has its vectors, and is sent to the ranks that read it. */
  private static final int COST_OF_VERTEX = 4;

  /** The edges of block 0 mostly end on other ranks. */
  private static final int COST_IN_REST = 2;

  private static final int BINS_A_RANK = 256;

  /** The arrays are by place. Collective. */
  static Numbering of(Team team, int banks, long[] badge, int[] degree, int[] neighbourhood) {
    Int2IntOpenHashMap sizes = new Int2IntOpenHashMap();
    for (int place = 0; place < badge.length; place++) {
      if (degree[place] > 0 && Badges.side(badge[place]) == 0) {
        sizes.addTo(neighbourhood[place], 1);
      }
    }
    Blocks blocks = new Blocks(team, sizes);
    int[] run = new int[badge.length];
    Parallel.forRange(
        run.length,
        GRAIN,
        (from, to) -> {
          for (int place = from; place < to; place++) {
            int block = blocks.of(neighbourhood[place]);
            run[place] =
                degree[place] > 0 ? Runs.number(banks, block, Badges.side(badge[place])) : -1;
          }
        });
    int[] runStarts = starts(team, run, Math.multiplyExact(banks + 1, blocks.count()));
    return new Numbering(
        sort(team, badge, run, runStarts), new Runs(banks, new Partition(runStarts)));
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

  private static int[] sort(Team team, long[] badge, int[] run, int[] runStarts) {
    Partition sorters = Workers.deal(runStarts[runStarts.length - 1], team);
    IntToLongFunction guess = place -> guess(badge[place], run[place], runStarts);
    int[] sorter = new int[run.length];
    int[] counts = new int[team.size()];
    for (int place = 0; place < run.length; place++) {
      if (run[place] >= 0) {
        sorter[place] = sorters.owner((int) (guess.applyAsLong(place) >>> Integer.SIZE));
        counts[sorter[place]]++;
      }
    }
    long[][] asked = new long[team.size()][];
    Arrays.setAll(asked, rank -> new long[2 * counts[rank]]);
    Arrays.fill(counts, 0);
    int[] vertex = new int[run.length];
    for (int place = 0; place < run.length; place++) {
      if (run[place] >= 0) {
        vertex[place] = counts[sorter[place]]++;
        asked[sorter[place]][2 * vertex[place]] = guess.applyAsLong(place);
        asked[sorter[place]][2 * vertex[place] + 1] = badge[place];
      }
    }
    int[][] answers =
        Collectives.exchange(team, answer(team, sorters, Collectives.exchange(team, asked)));
    for (int place = 0; place < run.length; place++) {
      vertex[place] = run[place] < 0 ? -1 : answers[sorter[place]][vertex[place]];
    }
    return vertex;
  }

  /** About where the account will stand, with 32 bits of fraction. It rises with the vertex. */
  private static long guess(long badge, int run, int[] runStarts) {
    long size = (long) runStarts[run + 1] - runStarts[run];
    return ((long) runStarts[run] << Integer.SIZE)
        + Math.unsignedMultiplyHigh(badge, size << Integer.SIZE);
  }

  /** The vertex for each guess and badge that each rank has sent here. Collective. */
  private static int[][] answer(Team team, Partition sorters, long[][] asked) {
    int count = Arrays.stream(asked).mapToInt(pairs -> pairs.length / 2).sum();
    long lowest = (long) sorters.first(team.rank()) << Integer.SIZE;
    long stretch = (1L << Integer.SIZE) / Math.max(1, sorters.count(team.rank()));
    long[] keys = new long[count];
    long[] badges = new long[count];
    int next = 0;
    for (long[] pairs : asked) {
      for (int i = 0; i < pairs.length; i += 2) {
        keys[next] = (pairs[i] - lowest) * stretch;
        badges[next++] = pairs[i + 1];
      }
    }
    int[] order = HashOrder.sort(keys, (a, b) -> Long.compareUnsigned(badges[a], badges[b]));
    int first = Partition.ofCounts(team, count).first(team.rank());
    int[] vertex = new int[count];
    for (int i = 0; i < count; i++) {
      vertex[order[i]] = first + i;
    }
    int[][] answers = new int[asked.length][];
    for (int rank = 0, from = 0; rank < asked.length; from += answers[rank++].length) {
      answers[rank] = Arrays.copyOfRange(vertex, from, from + asked[rank].length / 2);
    }
    return answers;
  }

  /** Ranges of vertices of about equal cost. {@code degree} is by place. Collective. */
  Partition balance(Team team, int[] degree) {
    int vertices = runs.vertices();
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
