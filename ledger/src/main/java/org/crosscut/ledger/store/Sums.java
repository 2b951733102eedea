package org.crosscut.ledger.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A cursor over several runs as if they were one: each key once, ascending, with its total.
 *
 * <p>Which run comes next is a coin toss, so the runs meet in a tournament whose matches are minima
 * and not branches. An entrant is one number: a run's next key, above the run's place.
 */
public final class Sums {
  private static final int PLACE_BITS = Long.SIZE - 1 - Run.KEY_BITS;

  /** The last place stays free, so that no entrant can equal {@link #FINISHED}. */
  private static final int MOST_RUNS = (1 << PLACE_BITS) - 1;

  private static final long FINISHED = Long.MAX_VALUE;

  private final Run.Reader[] readers;

  /** Node i is the lower of nodes 2i and 2i + 1. The second half holds the entrants. */
  private final long[] tournament;

  private final int sizeBound;
  private final Decimal amount = new Decimal();
  private long key;
  private long count;

  public Sums(List<byte[]> runs) {
    readers = fewEnough(runs).stream().map(Run.Reader::new).toArray(Run.Reader[]::new);
    sizeBound = Arrays.stream(readers).mapToInt(reader -> reader.remaining).sum();
    tournament = new long[2 * Integer.highestOneBit(Math.max(1, 2 * readers.length - 1))];
    Arrays.fill(tournament, FINISHED);
    for (int place = 0; place < readers.length; place++) {
      advance(place);
    }
  }

  /** A long window has runs for every day, which may be more than the places. */
  private static List<byte[]> fewEnough(List<byte[]> runs) {
    List<byte[]> left = new ArrayList<>(runs);
    while (left.size() > MOST_RUNS) {
      List<byte[]> first = left.subList(0, MOST_RUNS);
      byte[] folded = new Sums(first).toRun();
      first.clear();
      left.add(folded);
    }
    return left;
  }

  /** The number of keys if no two runs share one. */
  public int sizeBound() {
    return sizeBound;
  }

  public boolean next() {
    if (tournament[1] == FINISHED) {
      return false;
    }
    int place = (int) tournament[1] & MOST_RUNS;
    key = readers[place].key;
    amount.set(readers[place].amount);
    count = readers[place].count;
    advance(place);
    while (tournament[1] >>> PLACE_BITS == key && tournament[1] != FINISHED) {
      place = (int) tournament[1] & MOST_RUNS;
      amount.add(readers[place].amount);
      count += readers[place].count;
      advance(place);
    }
    return true;
  }

  public long key() {
    return key;
  }

  /** Overwritten by {@link #next}. */
  public Decimal amount() {
    return amount;
  }

  /** Positive rows less negative ones. */
  public long count() {
    return Run.net(count);
  }

  /** Positive rows, less the negative ones that a release before 0.4 stored. */
  public long payments() {
    return Run.positives(count);
  }

  /** As a {@link Run} stores it. */
  long tally() {
    return count;
  }

  /** All that is left, as one run. */
  byte[] toRun() {
    Run.Writer run = new Run.Writer(sizeBound);
    while (next()) {
      run.add(key, amount, count);
    }
    return run.finish();
  }

  private void advance(int place) {
    Run.Reader reader = readers[place];
    long winner = reader.next() ? reader.key << PLACE_BITS | place : FINISHED;
    for (int node = tournament.length / 2 + place; node > 1; node >>>= 1) {
      tournament[node] = winner;
      winner = Math.min(winner, tournament[node ^ 1]);
    }
    tournament[1] = winner;
  }
}
