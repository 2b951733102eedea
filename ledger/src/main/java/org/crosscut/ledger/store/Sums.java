package org.crosscut.ledger.store;

import java.util.Arrays;
import java.util.List;

/**
 * A cursor over several runs as if they were one: each key once, ascending, with its total in the
 * bins that a map keeps.
 *
 * <p>Which run comes next is a coin toss, so the runs meet in a tournament whose matches are
 * arithmetic and not branches.
 */
public final class Sums {
  private static final long FINISHED = Long.MAX_VALUE;

  /** Hears of a key's sum under one of the map's numbers. The amount is only lent. */
  public interface PartVisitor {
    void visit(long key, int number, Decimal amount, long tally);
  }

  private final Run.Reader[] readers;

  /** Node i is the lower of nodes 2i and 2i + 1. The second half holds each run's next key. */
  private final long[] tournament;

  /** The run that each node's key is from. */
  private final int[] places;

  private final int mostKeysInARun;
  private final Decimal amount = new Decimal();
  private long key;
  private long tally;

  public Sums(List<byte[]> runs, BinMap map) {
    readers = runs.stream().map(run -> new Run.Reader(run, map)).toArray(Run.Reader[]::new);
    mostKeysInARun = runs.stream().mapToInt(Run::keys).max().orElse(0);
    tournament = new long[2 * Integer.highestOneBit(Math.max(1, 2 * readers.length - 1))];
    places = new int[tournament.length];
    Arrays.fill(tournament, FINISHED);
    for (int place = 0; place < readers.length; place++) {
      advance(place);
    }
  }

  /** A first guess at the number of keys, which does not grow with their repeats. */
  public int mostKeysInARun() {
    return mostKeysInARun;
  }

  public boolean next() {
    key = tournament[1];
    if (key == FINISHED) {
      return false;
    }
    int place = places[1];
    amount.set(readers[place].amount);
    tally = readers[place].tally;
    while (advance(place) == key) {
      place = places[1];
      amount.add(readers[place].amount);
      tally += readers[place].tally;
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

  /** Payments less reversals. */
  public long count() {
    return Tally.net(tally);
  }

  public long payments() {
    return Tally.payments(tally);
  }

  long tally() {
    return tally;
  }

  /** Visits all that is left, in order of key and then of the map's numbers. */
  public void forEachPart(PartVisitor visitor) {
    for (Run.Reader part = new Run.Reader(toRun(), BinMap.NONE); part.next(); ) {
      visitor.visit(part.key, part.number, part.amount, part.tally);
    }
  }

  /** All that is left, as one run whose bins are the map's numbers. */
  byte[] toRun() {
    Run.Writer run = new Run.Writer(mostKeysInARun);
    while (tournament[1] != FINISHED) {
      Run.Reader reader = readers[places[1]];
      run.add(reader.key, reader.number, reader.amount, reader.tally);
      advance(places[1]);
    }
    return run.finish();
  }

  /** All that is left, as one run that has each key's total in bin 0. */
  public byte[] toTotals() {
    Run.Writer run = new Run.Writer(mostKeysInARun);
    while (next()) {
      run.addTotal(key, amount, tally);
    }
    return run.finish();
  }

  /** Moves a run on, and returns the lowest key of all. */
  private long advance(int run) {
    Run.Reader reader = readers[run];
    long winner = reader.next() ? reader.key : FINISHED;
    int place = run;
    for (int node = tournament.length / 2 + run; node > 1; node >>>= 1) {
      tournament[node] = winner;
      places[node] = place;
      long lead = tournament[node ^ 1] - winner;
      long beaten = lead >> (Long.SIZE - 1);
      winner += lead & beaten;
      place ^= (place ^ places[node ^ 1]) & (int) beaten;
    }
    tournament[1] = winner;
    places[1] = place;
    return winner;
  }
}
