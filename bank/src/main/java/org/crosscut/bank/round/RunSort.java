package org.crosscut.bank.round;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Counts;
import org.crosscut.graph.HashOrder;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.Partition;
import org.crosscut.graph.Team;

/**
 * Sorts all ranks' accounts by run and then by badge. The runs' sizes are known and a badge is
 * random, so each account can <em>guess</em> about where it will stand. It goes to the rank that
 * sorts that stretch, as a guess and a badge, and gets its vertex back.
 */
final class RunSort {
  private static final int GRAIN = 1 << 14;

  private final Team team;
  private final long[] badge;
  private final int[] run;
  private final Partition runs;
  private final Partition sorters;

  /** By place: first its number among those sent to its sorter, and at last its vertex. */
  private final int[] vertex;

  private RunSort(Team team, long[] badge, int[] run, Partition runs) {
    this.team = team;
    this.badge = badge;
    this.run = run;
    this.runs = runs;
    this.sorters = Workers.deal(runs.total(), team);
    this.vertex = new int[run.length];
  }

  /** Each place's vertex, or -1 for a place whose run is -1. Collective. */
  static int[] vertices(Team team, long[] badge, int[] run, Partition runs) {
    RunSort sort = new RunSort(team, badge, run, runs);
    int[][] answers =
        Collectives.exchange(team, sort.answer(Collectives.exchange(team, sort.ask())));
    Parallel.forRange(run.length, GRAIN, (from, to) -> sort.take(answers, from, to));
    return sort.vertex;
  }

  /** With 32 bits of fraction. It never falls as the vertex rises. */
  private long guess(int place) {
    return ((long) runs.first(run[place]) << Integer.SIZE)
        + Math.unsignedMultiplyHigh(badge[place], (long) runs.count(run[place]) << Integer.SIZE);
  }

  private int sorter(int place) {
    return sorters.owner((int) (guess(place) >>> Integer.SIZE));
  }

  private long[][] ask() {
    int[][] next = new int[Math.ceilDiv(run.length, GRAIN)][team.size()];
    Parallel.forRange(run.length, GRAIN, (from, to) -> count(next[from / GRAIN], from, to));
    long[][] asked = new long[team.size()][];
    Arrays.setAll(asked, rank -> new long[2 * Counts.toStartsInPlace(next, rank, 0)]);
    Parallel.forRange(run.length, GRAIN, (from, to) -> deal(asked, next[from / GRAIN], from, to));
    return asked;
  }

  private void count(int[] bySorter, int from, int to) {
    for (int place = from; place < to; place++) {
      if (run[place] >= 0) {
        bySorter[sorter(place)]++;
      }
    }
  }

  private void deal(long[][] asked, int[] next, int from, int to) {
    for (int place = from; place < to; place++) {
      if (run[place] >= 0) {
        int sorter = sorter(place);
        vertex[place] = next[sorter]++;
        asked[sorter][2 * vertex[place]] = guess(place);
        asked[sorter][2 * vertex[place] + 1] = badge[place];
      }
    }
  }

  /** The vertex for each guess and badge that each rank has sent here. Collective. */
  private int[][] answer(long[][] asked) {
    int[] starts = new int[asked.length + 1];
    Arrays.setAll(starts, rank -> rank < asked.length ? asked[rank].length / 2 : 0);
    long[] keys = new long[Counts.toStartsInPlace(starts)];
    Partition askers = new Partition(starts);
    long lowest = (long) sorters.first(team.rank()) << Integer.SIZE;
    long stretch = (1L << Integer.SIZE) / Math.max(1, sorters.count(team.rank()));
    Parallel.forEach(
        asked.length, rank -> spread(asked[rank], lowest, stretch, keys, starts[rank]));
    IntToLongFunction badgeOf = i -> asked[askers.owner(i)][2 * (i - starts[askers.owner(i)]) + 1];
    int[] order =
        HashOrder.sort(
            keys, (a, b) -> Long.compareUnsigned(badgeOf.applyAsLong(a), badgeOf.applyAsLong(b)));
    int first = Partition.ofCounts(team, keys.length).first(team.rank());
    int[] found = new int[keys.length];
    Parallel.forRange(
        order.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            found[order[i]] = first + i;
          }
        });
    int[][] answers = new int[asked.length][];
    Arrays.setAll(answers, rank -> Arrays.copyOfRange(found, starts[rank], starts[rank + 1]));
    return answers;
  }

  /** Spreads this rank's guesses over all 64 bits, as hashes are. */
  private static void spread(long[] pairs, long lowest, long stretch, long[] keys, int first) {
    for (int i = 0; i < pairs.length / 2; i++) {
      keys[first + i] = (pairs[2 * i] - lowest) * stretch;
    }
  }

  private void take(int[][] answers, int from, int to) {
    for (int place = from; place < to; place++) {
      vertex[place] = run[place] < 0 ? -1 : answers[sorter(place)][vertex[place]];
    }
  }
}
