package org.crosscut.spectral.multilevel;

import java.util.SplittableRandom;
import org.crosscut.spectral.pass.Members;

/**
 * Small regions around random seeds in a {@link Tile}, found breadth first. They cover only part of
 * it, for which few rows need be read.
 */
final class Patches {
  private static final double COVERED_SHARE = 0.6;

  /** The links of a patch are summed from its part of about so many rows. */
  private static final int ROWS_A_PATCH = 128;

  /** So many rows are fetched together, so that their misses of the cache overlap. */
  private static final int FETCHED = 64;

  private final TileGraph tile;
  private final int size;
  private final int[] queue;
  private int count;

  /** Only so that the compiler keeps the fetches. */
  private int fetched;

  /**
   * Labels about one patch for every {@code size} free rows. Each grows to its own share, so a
   * sparse community is covered as well as a dense one.
   */
  Patches(TileGraph tile, int size, long seed) {
    this.tile = tile;
    this.size = size;
    this.queue = new int[tile.rows + 1];
    SplittableRandom random = new SplittableRandom(seed);
    for (int from = 0; from < tile.rows; from += size) {
      int v = random.nextInt(from, Math.min(tile.rows, from + size));
      if (tile.label[v] == Regions.FREE) {
        queue[count] = v;
        tile.label[v] = (short) count++;
      }
    }
    grow();
  }

  private void grow() {
    int[] gained = new int[count];
    for (int at = 0, end = count, ready = 0; at < end; at++) {
      int own = tile.label[queue[at]];
      if (gained[own] < COVERED_SHARE * size) {
        if (at >= ready) {
          ready = Math.min(end, at + FETCHED / 4);
          fetch(queue, at, ready, 1);
        }
        int before = end;
        end = spread(queue[at], end);
        gained[own] += end - before;
      }
    }
  }

  private void fetch(int[] rows, int from, int to, int stride) {
    int[] start = tile.start;
    int[] entry = tile.entry;
    int sum = fetched;
    for (int i = from; i < to; i++) {
      sum += entry[start[rows[i] * stride]] + entry[start[rows[i] * stride + 1]];
    }
    fetched = sum;
  }

  /** Queues a row's free neighbours and gives them its label. Returns the queue's new end. */
  private int spread(int v, int end) {
    int[] entry = tile.entry;
    short[] label = tile.label;
    int own = label[v];
    int next = end;
    for (int e = tile.start[v], last = tile.start[v + 1]; e < last; e++) {
      int other = TileGraph.neighbour(entry[e]);
      int differs = label[other] ^ Regions.FREE;
      int taken = (differs | -differs) >> 31;
      label[other] = (short) ((label[other] & taken) | (own & ~taken));
      queue[next] = other;
      next += 1 + taken;
    }
    return next;
  }

  int count() {
    return count;
  }

  /** A node for each patch, of which votes may have left only so many. */
  Aggregates nodes(int left) {
    int stride = Math.max(1, size / ROWS_A_PATCH);
    int sampled = Math.ceilDiv(tile.rows, stride);
    for (int i = 0; i < sampled; i++) {
      queue[i] = tile.label[i * stride];
    }
    Members members = Members.of(queue, sampled, left);
    return Contraction.ofSums(
        left,
        (patch, sums) -> {
          int from = members.start()[patch];
          int to = members.start()[patch + 1];
          for (int at = from; at < to; at++) {
            if ((at - from) % FETCHED == 0) {
              fetch(members.index(), at, Math.min(to, at + FETCHED), stride);
            }
            add(members.index()[at] * stride, sums);
          }
          sums.addTotal(NodeRow.ACCOUNTS, (double) stride * (to - from));
        });
  }

  private void add(int v, NodeRow sums) {
    int[] entry = tile.entry;
    short[] label = tile.label;
    int own = label[v];
    long volume = 0;
    for (int e = tile.start[v], last = tile.start[v + 1]; e < last; e++) {
      int other = label[TileGraph.neighbour(entry[e])];
      volume += TileGraph.vote(entry[e]) & ~(other >> 31);
      if ((other ^ own) > 0) {
        sums.addLink(other, TileGraph.vote(entry[e]));
      }
    }
    sums.addTotal(NodeRow.VOLUME, (double) volume);
  }
}
