package org.crosscut.bank.round.build;

import java.util.Arrays;
import org.crosscut.base.Counts;
import org.crosscut.base.HashOrder;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Owners;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;

/**
 * Sorts all ranks' accounts by run and then in {@link DegreeOrder}. The runs' sizes are known and
 * quantiles are even, so each account can <em>guess</em> about where it will stand. The guess goes
 * to the rank that sorts that stretch, and the account's vertex comes back.
 */
final class RunSort {
  private static final int GRAIN = 1 << 14;

  private final Team team;
  private final DegreeOrder order;
  private final int[] run;
  private final Partition runs;
  private final Partition sorters;
  private final Owners sorterOf;

  /** By place: first its number among those sent to its sorter, and at last its vertex. */
  private final int[] vertex;

  /** By place, the rank that sorts it. */
  private final char[] sorter;

  private RunSort(Team team, DegreeOrder order, int[] run, Partition runs) {
    this.team = team;
    this.order = order;
    this.run = run;
    this.runs = runs;
    this.sorters = Partition.even(runs.total(), team.size());
    this.sorterOf = new Owners(sorters);
    this.vertex = new int[run.length];
    this.sorter = new char[run.length];
  }

  /** Each place's vertex, or -1 for a place whose run is -1. Collective. */
  static int[] vertices(Team team, DegreeOrder order, int[] run, Partition runs) {
    RunSort sort = new RunSort(team, order, run, runs);
    int[][] answers =
        Collectives.exchange(team, sort.answer(Collectives.exchange(team, sort.ask())));
    Parallel.forRange(run.length, GRAIN, (from, to) -> sort.take(answers, from, to));
    return sort.vertex;
  }

  /** With 32 bits of fraction. It never falls as the vertex rises. */
  private long guess(int place) {
    long size = (long) runs.count(run[place]) << Integer.SIZE;
    return ((long) runs.first(run[place]) << Integer.SIZE)
        + Math.unsignedMultiplyHigh(order.quantile(place), size);
  }

  private long[][] ask() {
    int[][] next = new int[Math.ceilDiv(run.length, GRAIN)][team.size()];
    Parallel.forRange(run.length, GRAIN, (from, to) -> count(next[from / GRAIN], from, to));
    long[][] asked = new long[team.size()][];
    Arrays.setAll(asked, rank -> new long[Counts.toStartsInPlace(next, rank, 0)]);
    Parallel.forRange(run.length, GRAIN, (from, to) -> deal(asked, next[from / GRAIN], from, to));
    return asked;
  }

  private void count(int[] bySorter, int from, int to) {
    for (int place = from; place < to; place++) {
      if (run[place] >= 0) {
        sorter[place] = (char) sorterOf.of((int) (guess(place) >>> Integer.SIZE));
        bySorter[sorter[place]]++;
      }
    }
  }

  private void deal(long[][] asked, int[] next, int from, int to) {
    for (int place = from; place < to; place++) {
      if (run[place] >= 0) {
        vertex[place] = next[sorter[place]]++;
        asked[sorter[place]][vertex[place]] = guess(place);
      }
    }
  }

  /** The vertex for each guess that each rank has sent here. Collective. */
  private int[][] answer(long[][] asked) {
    int[] starts = new int[asked.length + 1];
    Arrays.setAll(starts, rank -> rank < asked.length ? asked[rank].length : 0);
    long[] keys = new long[Counts.toStartsInPlace(starts)];
    long lowest = (long) sorters.first(team.rank()) << Integer.SIZE;
    long stretch = (1L << Integer.SIZE) / Math.max(1, sorters.count(team.rank()));
    Parallel.forEach(
        asked.length, rank -> spread(asked[rank], lowest, stretch, keys, starts[rank]));
    int[] sorted = HashOrder.sort(keys, Integer::compare);
    int first = Partition.ofCounts(team, keys.length).first(team.rank());
    int[] found = new int[keys.length];
    Parallel.forRange(
        sorted.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            found[sorted[i]] = first + i;
          }
        });
    int[][] answers = new int[asked.length][];
    Arrays.setAll(answers, rank -> Arrays.copyOfRange(found, starts[rank], starts[rank + 1]));
    return answers;
  }

  /** Spreads this rank's guesses over all 64 bits, as hashes are. */
  private static void spread(long[] guesses, long lowest, long stretch, long[] keys, int first) {
    for (int i = 0; i < guesses.length; i++) {
      keys[first + i] = (guesses[i] - lowest) * stretch;
    }
  }

  private void take(int[][] answers, int from, int to) {
    for (int place = from; place < to; place++) {
      vertex[place] = run[place] < 0 ? -1 : answers[sorter[place]][vertex[place]];
    }
  }
}
