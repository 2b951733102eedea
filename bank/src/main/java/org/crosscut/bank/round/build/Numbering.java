package org.crosscut.bank.round.build;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.crosscut.base.Counts;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Team;
import org.crosscut.graph.pairs.Tiles;

/**
 * Gives out the vertices: own accounts block by block, and then ghosts by their payers' blocks.
 * Inside each such <em>run</em> they stand in the order of their hashes, so no account's place says
 * how old it is.
 */
final class Numbering {
  static final int MOST_BLOCKS = 1 << 23;
  private static final int LEAST_GRAIN = 1 << 16;

  /** A run is sorted in bins, which are equal ranges of the hash. */
  private static final int ACCOUNTS_A_BIN = 1 << 12;

  private final Holders holders;
  private final int blocks;
  private final boolean hasSpares;
  private final int[] runStarts;

  /** By run. */
  private final int[] firstBin;

  private final byte[] degree;
  private final byte[] ghostBank;

  /** Replaces each id's block by its vertex, or by -1 if it has no pair. */
  Numbering(Holders holders, byte[] degreeOfId, int[] byId, int blocks, boolean hasSpares) {
    this.holders = holders;
    this.blocks = blocks;
    this.hasSpares = hasSpares;
    int grain = Math.max(LEAST_GRAIN, 16 * (blocks + byId.length / ACCOUNTS_A_BIN));
    int[] sizes = new int[2 * blocks + 1];
    for (int[] some :
        Parallel.mapRanges(byId.length, grain, (from, to) -> toRuns(degreeOfId, byId, from, to))) {
      Arrays.setAll(sizes, run -> sizes[run] + some[run]);
    }
    this.runStarts = IntStream.range(0, sizes.length).map(r -> length(r, sizes[r])).toArray();
    this.degree = new byte[Counts.toStartsInPlace(runStarts)];
    this.ghostBank = new byte[degree.length - runStarts[blocks]];
    this.firstBin = Arrays.stream(sizes).map(size -> Math.ceilDiv(size, ACCOUNTS_A_BIN)).toArray();
    int[] binStarts = new int[Counts.toStartsInPlace(firstBin) + 1];
    int[][] next =
        Parallel.mapRanges(byId.length, grain, (from, to) -> countBins(byId, from, to))
            .toArray(int[][]::new);
    int[] runOfBin = new int[binStarts.length - 1];
    for (int bin = 0, run = 0; bin < runOfBin.length; bin++) {
      binStarts[bin + 1] = Counts.toStartsInPlace(next, bin, binStarts[bin]);
      while (firstBin[run + 1] <= bin) run++;
      runOfBin[bin] = run;
    }
    long[] keys = new long[binStarts[runOfBin.length]];
    Parallel.forRange(
        byId.length, grain, (from, to) -> deal(byId, from, to, next[from / grain], keys));
    Parallel.forEach(
        runOfBin.length,
        bin -> {
          int run = runOfBin[bin];
          sort(keys, binStarts[bin], binStarts[bin + 1]);
          for (int at = binStarts[bin]; at < binStarts[bin + 1]; at++) {
            int id = (int) keys[at];
            int vertex = vertex(run, at - binStarts[firstBin[run]]);
            byId[id] = vertex;
            degree[vertex] = degreeOfId[id];
            if (run >= blocks) ghostBank[vertex - runStarts[blocks]] = (byte) holders.holder(id);
          }
        });
  }

  /** Returns the runs' sizes. */
  private int[] toRuns(byte[] degreeOfId, int[] block, int from, int to) {
    int[] sizes = new int[2 * blocks + 1];
    for (int id = from; id < to; id++) {
      block[id] = degreeOfId[id] == 0 ? -1 : block[id] + (holders.isOwn(id) ? 0 : blocks);
      if (block[id] >= 0) sizes[block[id]]++;
    }
    return sizes;
  }

  private int length(int run, int accounts) {
    boolean spares = hasSpares && run < blocks;
    return accounts + (spares ? Math.ceilDiv(accounts, Plan.ACCOUNTS_A_SPARE) : 0);
  }

  private int vertex(int run, int place) {
    return runStarts[run] + place + (hasSpares && run < blocks ? place / Plan.ACCOUNTS_A_SPARE : 0);
  }

  /** An id's bin, above 32 bits of how far along that it lies. */
  private long spot(int run, int id) {
    long bins = (long) firstBin[run + 1] - firstBin[run];
    return ((long) firstBin[run] << Integer.SIZE)
        + Math.unsignedMultiplyHigh(holders.hash(id), bins << Integer.SIZE);
  }

  private int[] countBins(int[] run, int from, int to) {
    int[] sizes = new int[firstBin[2 * blocks]];
    for (int id = from; id < to; id++) {
      if (run[id] >= 0) sizes[(int) (spot(run[id], id) >>> Integer.SIZE)]++;
    }
    return sizes;
  }

  private void deal(int[] run, int from, int to, int[] next, long[] keys) {
    for (int id = from; id < to; id++) {
      if (run[id] < 0) continue;
      long spot = spot(run[id], id);
      keys[next[(int) (spot >>> Integer.SIZE)]++] = spot << Integer.SIZE ^ Long.MIN_VALUE | id;
    }
  }

  /** The whole hash breaks ties, and not the id. */
  private void sort(long[] keys, int from, int to) {
    Arrays.sort(keys, from, to);
    for (int first = from, end = from; first < to; first = end) {
      while (end < to && (keys[end] ^ keys[first]) >>> Integer.SIZE == 0) end++;
      if (end - first > 1) {
        LongArrays.quickSort(
            keys,
            first,
            end,
            (a, b) -> Long.compareUnsigned(holders.hash((int) a), holders.hash((int) b)));
      }
    }
  }

  byte[] ghostBank() {
    return ghostBank;
  }

  private int load(int vertex) {
    return degree[vertex] == 0 ? 0 : Degrees.of(degree[vertex]);
  }

  Plan plan(int districts) {
    int own = runStarts[blocks];
    BitSet isStart = new BitSet();
    Arrays.stream(runStarts).forEach(isStart::set);
    Tiles tiles = Tiles.cut(Team.SOLO, own, degree.length, this::load, isStart::get);
    Borders borders = new Borders(runStarts, this::load, Math.clamp(own, 1, districts));
    int[] starts =
        IntStream.concat(
                IntStream.range(0, tiles.count()).map(tiles::from),
                IntStream.concat(borders.tileStarts(), IntStream.of(degree.length)))
            .sorted()
            .distinct()
            .toArray();
    for (int tile = 1; tile + 1 < starts.length && starts[tile] < own; tile++) {
      int moved = withoutSliver(starts[tile], isStart);
      int longer = Math.max(moved - starts[tile - 1], starts[tile + 1] - moved);
      if (moved > starts[tile - 1] && moved < starts[tile + 1] && longer <= Tiles.MAX_VERTICES) {
        borders.move(starts[tile], moved);
        starts[tile] = moved;
      }
    }
    byte[] district = new byte[starts.length - 1];
    for (int tile = 0; tile < district.length; tile++) {
      district[tile] = (byte) borders.districtOf(starts[tile]);
    }
    return new Plan(hasSpares, Arrays.copyOf(runStarts, blocks + 1), starts, district);
  }

  /** A piece lasts, so one of very few accounts would link their pseudonyms from round to round. */
  private static int withoutSliver(int start, BitSet isBlockStart) {
    int before = isBlockStart.previousSetBit(start);
    int after = isBlockStart.nextSetBit(start);
    if (start - before <= Blocks.SMALLEST_BLOCK) return before;
    return after - start <= Blocks.SMALLEST_BLOCK + 1 ? after : start;
  }
}
