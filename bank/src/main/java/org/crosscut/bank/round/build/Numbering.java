package org.crosscut.bank.round.build;

import java.util.Arrays;
import java.util.BitSet;
import org.crosscut.base.Counts;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Team;
import org.crosscut.graph.pairs.Tiles;

/**
 * The vertices of a share: own accounts block by block, and then ghosts by their payers' blocks.
 * Inside each such <em>run</em> they keep the {@linkplain ShareSource#sort order} of the round's
 * hashes, so no account's place says where it stood in another round.
 */
final class Numbering {
  private static final int DEGREE_BITS = 7;
  static final int MOST_BLOCKS = 1 << Integer.SIZE - 2 - DEGREE_BITS;
  private static final int LEAST_GRAIN = 1 << 16;

  private final int blocks;
  private final int[] runStarts;
  private final byte[] degree;
  private final byte[] ghostBank;

  /** Replaces each id's block by its vertex, or by -1 if it has no pair. */
  Numbering(ShareSource source, byte[] degreeOfId, int[] byId, int blocks) {
    this.blocks = blocks;
    Parallel.forRange(
        byId.length, LEAST_GRAIN, (from, to) -> toTags(source, degreeOfId, byId, from, to));
    ShareSource.Order order = source.sort(byId);
    int size = order.ids().length;
    int grain = Math.max(LEAST_GRAIN, 8 * blocks);
    int[][] next =
        Parallel.mapRanges(size, grain, (from, to) -> count(order.tags(), from, to))
            .toArray(int[][]::new);
    this.runStarts = new int[2 * blocks + 1];
    for (int run = 0; run < 2 * blocks; run++) {
      runStarts[run + 1] = Counts.toStartsInPlace(next, run + 1, runStarts[run]);
    }
    this.degree = new byte[runStarts[2 * blocks]];
    this.ghostBank = new byte[degree.length - own()];
    Parallel.forRange(size, grain, (from, to) -> place(order, from, to, next[from / grain], byId));
  }

  /** A tag is a run above a degree. Sorting it along spares two misses of the cache. */
  private void toTags(ShareSource source, byte[] degreeOfId, int[] block, int from, int to) {
    for (int id = from, bank = source.bank(); id < to; id++) {
      int run = block[id] + (-(source.holder(id) ^ bank) >> 31 & blocks);
      block[id] = run << DEGREE_BITS | degreeOfId[id] | degreeOfId[id] - 1 >> 31;
    }
  }

  /** By one more than the run. */
  private int[] count(int[] tags, int from, int to) {
    int[] sizes = new int[2 * blocks + 1];
    for (int i = from; i < to; i++) {
      sizes[(tags[i] >> DEGREE_BITS) + 1]++;
    }
    return sizes;
  }

  private void place(ShareSource.Order order, int from, int to, int[] next, int[] vertexOfId) {
    int own = own();
    int[] ids = order.ids();
    int[] tags = order.tags();
    for (int i = from, bank = 0; i < to; bank++) {
      for (int end = Math.min(to, order.bankStarts()[bank + 1]); i < end; i++) {
        if (tags[i] < 0) continue;
        int vertex = next[(tags[i] >> DEGREE_BITS) + 1]++;
        vertexOfId[ids[i]] = vertex;
        degree[vertex] = (byte) (tags[i] & (1 << DEGREE_BITS) - 1);
        if (vertex >= own) ghostBank[vertex - own] = (byte) bank;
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
