package org.crosscut.ledger.store;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.crosscut.base.Aborted;

/**
 * A cursor over several runs as if they were one: each key once, ascending, with its total in the
 * bins that a map keeps.
 *
 * <p>Which run comes next is a coin toss, so the runs meet in a tournament whose matches are
 * arithmetic and not branches.
 */
public final class Sums {
  private static final long FINISHED = Long.MAX_VALUE;
  private static final long UNREAD = -1;
  private static final int MOST_OPENINGS = 8;

  /** Runs that come in pieces, and the map to read them by. */
  public record Runs(List<RunPieces> pieces, BinMap map) {}

  private final Supplier<Run.Reader[]> opener;
  private final int bytes;
  private final Decimal amount = new Decimal();
  private Run.Reader[] readers = {};

  /** Node i is the lower of nodes 2i and 2i + 1. The second half holds each run's next key. */
  private long[] tournament = {};

  /** The run that each node's key is from. */
  private int[] places = {};

  private int openings;
  private long key;
  private long tally;

  public Sums(List<byte[]> runs, BinMap map) {
    opener = () -> runs.stream().map(run -> new Run.Reader(run, map)).toArray(Run.Reader[]::new);
    bytes = runs.stream().mapToInt(run -> run.length).sum();
    openAt(0);
  }

  /** It asks for the runs again if they are {@linkplain RunPieces.Gone gone}. */
  public Sums(Supplier<Runs> source, long leastKey) {
    opener = () -> readersOf(source.get());
    bytes = 0;
    openAt(leastKey);
  }

  private static Run.Reader[] readersOf(Runs runs) {
    return runs.pieces.stream()
        .map(run -> new Run.Reader(run, runs.map))
        .toArray(Run.Reader[]::new);
  }

  private void openAt(long least) {
    if (++openings > MOST_OPENINGS) throw new Aborted("no voter serves a shard to its end");
    readers = opener.get();
    tournament = new long[2 * Integer.highestOneBit(Math.max(1, 2 * readers.length - 1))];
    places = new int[tournament.length];
    Arrays.fill(tournament, FINISHED);
    Arrays.fill(tournament, places.length / 2, places.length / 2 + readers.length, UNREAD);
    skipTo(least);
  }

  /** Passes over all lower keys. */
  public void skipTo(long least) {
    int leaves = tournament.length / 2;
    try {
      for (int run = 0; run < readers.length; run++) {
        if (tournament[leaves + run] < least) {
          tournament[leaves + run] = readers[run].skipTo(least) ? readers[run].key : FINISHED;
          places[leaves + run] = run;
        }
      }
    } catch (RunPieces.Gone e) {
      openAt(least);
      return;
    }
    playAll();
  }

  boolean isFinished() {
    return tournament[1] == FINISHED;
  }

  long nextKey() {
    return tournament[1];
  }

  /** Gives empty totals all keys below {@code end}, run by run. */
  void drain(long end, Totals into) {
    long first = nextKey();
    int leaves = tournament.length / 2;
    try {
      for (int run = 0; run < readers.length; run++) {
        if (tournament[leaves + run] < end)
          tournament[leaves + run] = drain(readers[run], end, Integer.MAX_VALUE, into);
      }
      playAll();
    } catch (RunPieces.Gone e) {
      openAt(first);
      into.clear();
      drain(end, into);
    }
  }

  /**
   * Adds at most about so many sums of each run. The totals then have all keys below {@link
   * #nextKey}, and may have a part of some others, as they may before.
   */
  void drainSome(int sums, Totals into) {
    long first = nextKey();
    int leaves = tournament.length / 2;
    try {
      // The run that is furthest behind is the densest, and so the best one to set the end.
      long end = FINISHED;
      for (int turn = 0; turn < readers.length; turn++) {
        int run = (places[1] + turn) % readers.length;
        if (tournament[leaves + run] >= end) continue;
        tournament[leaves + run] = drain(readers[run], end, into.size + sums, into);
        end = Math.min(end, tournament[leaves + run]);
      }
      playAll();
    } catch (RunPieces.Gone e) {
      openAt(first);
      into.clear();
    }
  }

  /** Returns the run's next key. */
  private static long drain(Run.Reader reader, long end, int room, Totals into) {
    do {
      into.add(reader.key, reader.number, reader.amount, reader.tally);
      reader.giveShortSums(end, room, into);
      if (!reader.next()) return FINISHED;
    } while (reader.key < end && into.size < room);
    return reader.key;
  }

  private void playAll() {
    for (int node = tournament.length / 2 - 1; node > 0; node--) {
      int winner = tournament[2 * node] <= tournament[2 * node + 1] ? 2 * node : 2 * node + 1;
      tournament[node] = tournament[winner];
      places[node] = places[winner];
    }
  }

  public boolean next() {
    key = tournament[1];
    if (key == FINISHED) {
      return false;
    }
    try {
      addUp();
      return true;
    } catch (RunPieces.Gone e) {
      openAt(key);
      return next();
    }
  }

  private void addUp() {
    int place = places[1];
    amount.set(readers[place].amount);
    tally = readers[place].tally;
    while (advance(place) == key) {
      place = places[1];
      amount.add(readers[place].amount);
      tally += readers[place].tally;
    }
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

  /** All that is left, as one run whose bins are the map's numbers. */
  byte[] toRun() {
    Run.Writer run = new Run.Writer(bytes);
    while (tournament[1] != FINISHED) {
      Run.Reader reader = readers[places[1]];
      key = reader.key;
      run.add(key, reader.number, reader.amount, reader.tally);
      advance(places[1]);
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
