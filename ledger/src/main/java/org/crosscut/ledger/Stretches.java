package org.crosscut.ledger;

import static org.crosscut.ledger.store.RunPieces.LONGEST_SUM_BYTES;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.ledger.store.RunPieces;

/**
 * The parts of a {@link Shard}'s runs that a search will read, going by their marks. They are
 * fetched together, in the order of their keys, since a call costs a voter far more than its bytes.
 */
final class Stretches {
  /** A reader looks a sum or two ahead, and wants the longest possible one held. */
  private static final int SLACK_BYTES = LONGEST_SUM_BYTES + 64;

  private static final int LONGEST = 1 << 16;

  private static final class Stretch {
    final int run;
    final int from;
    int to;
    byte[] bytes = {};

    Stretch(int run, int from, int to) {
      this.run = run;
      this.from = from;
      this.to = to;
    }
  }

  private final int[] lengths;
  private final Function<int[], byte[]> fetch;
  private final List<Deque<Stretch>> byRun = new ArrayList<>();
  private final Deque<Stretch> unfetched = new ArrayDeque<>();

  /**
   * @param bounds ascending keys, two for each range
   * @param fetch is given a run and two positions for each stretch, and returns their bytes
   */
  Stretches(
      int[] lengths, List<RunPieces.Marks> marks, long[] bounds, Function<int[], byte[]> fetch) {
    this.lengths = lengths;
    this.fetch = fetch;
    marks.forEach(_ -> byRun.add(new ArrayDeque<>()));
    for (int i = 0; i < bounds.length; i += 2) {
      for (int run = 0; run < lengths.length; run++) {
        int from = marks.get(run).startOf(bounds[i]);
        long to = Math.min((long) from + LONGEST, marks.get(run).beyond(bounds[i + 1]));
        plan(run, from, (int) Math.min(lengths[run], to + SLACK_BYTES));
      }
    }
  }

  private void plan(int run, int from, int to) {
    Stretch last = byRun.get(run).peekLast();
    if (last != null && (to <= last.to || (from <= last.to && to - last.from <= LONGEST))) {
      last.to = Math.max(last.to, to);
    } else if (from < to) {
      unfetched.add(new Stretch(run, from, to));
      byRun.get(run).add(unfetched.getLast());
    }
  }

  /** As {@link RunPieces.Fetch}. What was not foreseen takes a call of its own. */
  byte[] bytes(int run, int from, int to) {
    Deque<Stretch> ahead = byRun.get(run);
    long least = Math.min(lengths[run], from + LONGEST_SUM_BYTES + 1L);
    while (!ahead.isEmpty() && ahead.getFirst().to < least) ahead.removeFirst();
    Stretch next = ahead.peekFirst();
    if (next == null || next.from > from) return fetch.apply(new int[] {run, from, to});
    while (next.bytes.length == 0) fetchMore();
    return Arrays.copyOfRange(next.bytes, from - next.from, Math.min(to, next.to) - next.from);
  }

  private void fetchMore() {
    List<Stretch> some = new ArrayList<>();
    for (int bytes = 0; bytes < Shard.LARGEST_PIECE - LONGEST && !unfetched.isEmpty(); ) {
      some.add(unfetched.removeFirst());
      bytes += some.getLast().to - some.getLast().from;
    }
    int[] asked = new int[3 * some.size()];
    for (int i = 0; i < some.size(); i++) {
      asked[3 * i] = some.get(i).run;
      asked[3 * i + 1] = some.get(i).from;
      asked[3 * i + 2] = some.get(i).to;
    }
    ByteReader in = new ByteReader(fetch.apply(asked));
    for (Stretch stretch : some) stretch.bytes = in.readRaw(stretch.to - stretch.from);
  }
}
