package org.crosscut.bank.round.build;

import java.util.Arrays;
import java.util.BitSet;
import org.crosscut.base.Counts;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Team;
import org.crosscut.graph.pairs.Tiles;

/**
 * The vertices of a share: own accounts block by block, and then ghosts by their payers' blocks.
 * Inside each such <em>run</em> they keep the {@linkplain ShareSource#order order} of the round's
 * hashes, so no account's place says where it stood in another round.
 */
final class Numbering {
  private static final int LEAST_GRAIN = 1 << 16;
  private static final int BATCH = 1 << 10;

  private final ShareSource source;
  private final int[] order;
  private final int blocks;
  private final byte[] degreeOfId;

  /** By id, its block and at last its vertex. */
  private final int[] number;

  private final int[] runStarts;
  private final byte[] degree;
  private final byte[] ghostBank;

  /** Replaces each id's block by its vertex, or by -1 if it has no pair. */
  Numbering(ShareSource source, byte[] degreeOfId, int[] block, int blocks) {
    this.source = source;
    this.order = source.order();
    this.blocks = blocks;
    this.degreeOfId = degreeOfId;
    this.number = block;
    Parallel.forRange(number.length, LEAST_GRAIN, this::toRuns);
    int grain = Math.max(LEAST_GRAIN, 8 * blocks);
    int[][] next = Parallel.mapRanges(order.length, grain, this::count).toArray(int[][]::new);
    this.runStarts = new int[2 * blocks + 1];
    for (int run = 0; run < 2 * blocks; run++) {
      runStarts[run + 1] = Counts.toStartsInPlace(next, run + 1, runStarts[run]);
    }
    this.degree = new byte[runStarts[2 * blocks]];
    this.ghostBank = new byte[degree.length - own()];
    Parallel.forRange(order.length, grain, (from, to) -> place(from, to, next[from / grain]));
  }

  private void toRuns(int from, int to) {
    for (int id = from; id < to; id++) {
      int run = number[id] + (source.holder(id) == source.bank() ? 0 : blocks);
      number[id] = degreeOfId[id] > 0 ? run : -1;
    }
  }

  /** By one more than the run. */
  private int[] count(int from, int to) {
    int[] sizes = new int[2 * blocks + 1];
    for (int i = from; i < to; i++) {
      sizes[number[order[i]] + 1]++;
    }
    return sizes;
  }

  private void place(int from, int to, int[] next) {
    int own = own();
    int[] run = new int[BATCH];
    byte[] degrees = new byte[BATCH];
    for (int first = from; first < to; first += BATCH) {
      int size = Math.min(BATCH, to - first);
      for (int i = 0; i < size; i++) {
        int id = order[first + i];
        run[i] = number[id];
        degrees[i] = degreeOfId[id];
      }
      int bank = source.holder(order[first]);
      boolean isOneBank = bank == source.holder(order[first + size - 1]);
      for (int i = 0; i < size; i++) {
        if (run[i] < 0) continue;
        int vertex = next[run[i] + 1]++;
        number[order[first + i]] = vertex;
        degree[vertex] = degrees[i];
        if (vertex >= own)
          ghostBank[vertex - own] = (byte) (isOneBank ? bank : source.holder(order[first + i]));
      }
    }
  }

  int own() {
    return runStarts[blocks];
  }

  /** Each block's first own vertex, and then their number. */
  int[] blockStarts() {
    return Arrays.copyOf(runStarts, blocks + 1);
  }

  byte[] ghostBank() {
    return ghostBank;
  }

  Tiles tiles(Team team) {
    BitSet starts = new BitSet();
    Arrays.stream(runStarts).forEach(starts::set);
    return Tiles.cut(team, own(), degree.length, v -> Degrees.of(degree[v]), starts::get);
  }
}
