package org.crosscut.hub.round;

import java.util.List;
import org.crosscut.base.Counts;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Narrow;
import org.crosscut.base.codec.WeightCode;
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
 *
 * <p>Between ranks they go as three {@link Narrow} columns, in about 38 bits each.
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
    List<byte[]> messages =
        Parallel.map(team.size(), rank -> rank == self ? new byte[0] : pack(made, strips, rank));
    byte[][] arrived = team.exchange(messages.toArray(byte[][]::new));
    // In the order of their sources, a row's entries are nearly sorted already.
    List<List<Batch>> bySource =
        Parallel.map(
            team.size(), rank -> rank == self ? made : unpack(arrived[rank], strips.first(self)));
    return new FarEntries(bySource.stream().flatMap(List::stream).toList());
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

  /** Where each of the rank's strips begins and where the last one ends, and then the columns. */
  private static byte[] pack(List<Batch> batches, Partition strips, int rank) {
    int first = strips.first(rank);
    int count = strips.count(rank);
    int entries = batches.stream().mapToInt(b -> b.start(first + count) - b.start(first)).sum();
    if (entries == 0) {
      return new byte[0];
    }
    int[] starts = new int[count + 1];
    int[] row = new int[entries];
    int[] neighbour = new int[entries];
    int[] rest = new int[entries];
    for (int i = 0, next = 0; i < count; i++) {
      for (Batch batch : batches) {
        for (int at = batch.start(first + i), end = batch.start(first + i + 1); at < end; at++) {
          row[next] = row(batch.entries[at]);
          neighbour[next] = neighbour(batch.entries[at]);
          rest[next++] = (int) batch.entries[at] & ((1 << NEIGHBOUR_SHIFT) - 1);
        }
      }
      starts[i + 1] = next;
    }
    ByteWriter out = new ByteWriter(5 * entries);
    List.of(starts, row, neighbour, rest).forEach(column -> out.writeBytes(Narrow.of(column)));
    return out.toArray();
  }

  private static List<Batch> unpack(byte[] message, int firstStrip) {
    if (message.length == 0) {
      return List.of();
    }
    ByteReader in = new ByteReader(message);
    int[] starts = Narrow.ints(in.readBytes());
    int[] row = Narrow.ints(in.readBytes());
    int[] neighbour = Narrow.ints(in.readBytes());
    int[] rest = Narrow.ints(in.readBytes());
    long[] entries = new long[row.length];
    for (int i = 0; i < entries.length; i++) {
      entries[i] = (long) row[i] << ROW_SHIFT | (long) neighbour[i] << NEIGHBOUR_SHIFT | rest[i];
    }
    return List.of(new Batch(firstStrip, starts, entries));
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
