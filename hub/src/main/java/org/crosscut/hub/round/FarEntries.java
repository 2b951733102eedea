package org.crosscut.hub.round;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Counts;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.hub.round.Tiling.Strip;

/**
 * The entries of the merged graph that a strip cannot read off its own page: an edge from an
 * earlier strip of its bank, and both ends of an edge between banks. They are all that crosses
 * between ranks in a merge, and all that is sorted. Each is one number, from its highest bits to
 * its lowest:
 *
 * <pre>
 * Entry = rowInStrip:15 neighbour:31 paid:1 step:10       paid: the neighbour is the payer
 * </pre>
 */
final class FarEntries {
  private static final int STEP_BITS = 10;
  private static final long PAID = 1L << STEP_BITS;
  private static final int NEIGHBOUR_SHIFT = STEP_BITS + 1;
  private static final int ROW_SHIFT = NEIGHBOUR_SHIFT + Integer.SIZE - 1;

  /** Entries by strip: those of strip {@code firstStrip + i} begin at {@code starts[i]}. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Batch(int firstStrip, int[] starts, long[] entries) {
    int start(int strip) {
      return starts[strip - firstStrip];
    }
  }

  /** Edges between global ids. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Ends(int[] from, int[] to, int[] step) {
    /** The edges whose target is in {@code [low, high)}, each taken for a row of their own bank. */
    static Ends of(StripEdges edges, int low, int high) {
      Strip strip = edges.strip();
      int[] target = edges.page().target();
      int count = 0;
      for (int e = edges.start(0), end = edges.start(strip.rows()); e < end; e++) {
        count += isWithin(target[e], low, high);
      }
      Ends ends = new Ends(new int[count], new int[count], new int[count]);
      // Every edge is written and few are kept, as a branch would be a guess.
      for (int e = edges.start(0), row = 0, next = 0; next < count; e++) {
        while (edges.start(row + 1) <= e) {
          row++;
        }
        ends.from[next] = strip.firstVertex() + row;
        ends.to[next] = strip.firstVertex() - strip.firstRow() + target[e];
        ends.step[next] = edges.page().step()[e];
        next += isWithin(target[e], low, high);
      }
      return ends;
    }

    private static int isWithin(int value, int low, int high) {
      return ((low - 1 - value) & (value - high)) >>> 31;
    }
  }

  private final List<Batch> batches;

  private FarEntries(List<Batch> batches) {
    this.batches = batches;
  }

  static int row(long entry) {
    return (int) (entry >>> ROW_SHIFT);
  }

  static int neighbour(long entry) {
    return (int) (entry >>> NEIGHBOUR_SHIFT) & Integer.MAX_VALUE;
  }

  static boolean isPaid(long entry) {
    return (entry & PAID) != 0;
  }

  static float weight(long entry) {
    return WeightCode.weight((int) (entry & (PAID - 1)) + WeightCode.MIN_STEP);
  }

  /** Two banks each own an edge between a pair of their accounts that pay each other. */
  static boolean isSameEdge(long entry, long other) {
    return (entry ^ other) >>> NEIGHBOUR_SHIFT == 0;
  }

  /** Brings each entry that these edges give rise to to its strip's rank. Collective. */
  static FarEntries deal(Team team, Tiling tiling, List<StripEdges> edges) {
    List<Batch> made = Parallel.map(edges.size(), i -> batch(tiling, edges.get(i)));
    Partition strips = tiling.stripsByRank();
    int self = team.rank();
    List<long[]> messages =
        Parallel.map(team.size(), rank -> rank == self ? new long[0] : message(made, strips, rank));
    long[][] arrived = Collectives.exchange(team, messages.toArray(long[][]::new));
    // In the order of their sources, a row's entries are nearly sorted already.
    List<Batch> batches = new ArrayList<>();
    for (int rank = 0; rank < arrived.length; rank++) {
      if (rank == self) {
        batches.addAll(made);
      } else {
        int[] starts =
            Arrays.stream(arrived[rank], 0, strips.count(self) + 1)
                .mapToInt(s -> (int) s)
                .toArray();
        batches.add(new Batch(strips.first(self), starts, arrived[rank]));
      }
    }
    return new FarEntries(batches);
  }

  private static Batch batch(Tiling tiling, StripEdges edges) {
    Strip strip = edges.strip();
    Ends inner = Ends.of(edges, strip.firstRow() + strip.rows(), edges.bankRows());
    Ends ghosts = Ends.of(edges, edges.bankRows(), Integer.MAX_VALUE);
    int[] next = new int[tiling.strips().size() + 1];
    for (int[] vertices : List.of(inner.to, edges.payees(), ghosts.from)) {
      for (int vertex : vertices) {
        next[tiling.stripOf(vertex)]++;
      }
    }
    long[] entries = new long[Counts.toStartsInPlace(next)];
    int[] starts = next.clone();
    put(tiling, new Ends(inner.to, inner.from, inner.step), 0, next, entries);
    put(tiling, new Ends(edges.payees(), ghosts.from, ghosts.step), PAID, next, entries);
    put(tiling, new Ends(ghosts.from, edges.payees(), ghosts.step), 0, next, entries);
    return new Batch(0, starts, entries);
  }

  /** Makes an entry at the first end of each edge. */
  private static void put(Tiling tiling, Ends edges, long flag, int[] next, long[] entries) {
    for (int i = 0; i < edges.from.length; i++) {
      int strip = tiling.stripOf(edges.from[i]);
      int row = edges.from[i] - tiling.firstVertex(strip);
      entries[next[strip]++] = entry(row, edges.to[i], edges.step[i]) | flag;
    }
  }

  private static long entry(int row, int neighbour, int step) {
    return (long) row << ROW_SHIFT
        | (long) neighbour << NEIGHBOUR_SHIFT
        | (step - WeightCode.MIN_STEP);
  }

  /** Where each of the rank's strips begins, where the last one ends, and then the entries. */
  private static long[] message(List<Batch> batches, Partition strips, int rank) {
    int first = strips.first(rank);
    int count = strips.count(rank);
    int entries = batches.stream().mapToInt(b -> b.start(first + count) - b.start(first)).sum();
    long[] message = new long[count + 1 + entries];
    int next = count + 1;
    for (int i = 0; i < count; i++) {
      message[i] = next;
      for (Batch batch : batches) {
        int length = batch.start(first + i + 1) - batch.start(first + i);
        System.arraycopy(batch.entries, batch.start(first + i), message, next, length);
        next += length;
      }
    }
    message[count] = next;
    return message;
  }

  /** The entries of one of this rank's strips, ascending. */
  long[] sorted(int strip, int rows) {
    List<Counts.Range> ranges =
        batches.stream()
            .map(batch ->
                new Counts.Range(batch.entries, batch.start(strip), batch.start(strip + 1)))
            .toList();
    return Counts.sortByRow(ranges, ROW_SHIFT, new int[rows + 1]);
  }
}
