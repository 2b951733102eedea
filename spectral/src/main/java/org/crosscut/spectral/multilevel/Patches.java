package org.crosscut.spectral.multilevel;

import java.util.SplittableRandom;
import org.crosscut.graph.Graph;

/**
 * Small regions around random seeds in a {@link Tile}, found breadth first. They cover only part of
 * it, for which few rows need be read.
 */
final class Patches {
  private static final double COVERED_SHARE = 0.6;

  private Patches() {}

  /**
   * Labels about one patch for every {@code size} free vertices, and returns their number. Each
   * grows to its own share, so a sparse community is covered as well as a dense one.
   */
  static int growInPlace(Graph graph, int[] label, int size, long seed) {
    int[] queue = new int[graph.owned() + 1];
    int count = 0;
    SplittableRandom random = new SplittableRandom(seed);
    for (int draw = Math.ceilDiv(graph.owned(), size); draw > 0; draw--) {
      int v = random.nextInt(graph.owned());
      if (label[v] == Regions.FREE) {
        queue[count] = v;
        label[v] = count++;
      }
    }
    int[] gained = new int[count];
    for (int at = 0, end = count; at < end; at++) {
      int own = label[queue[at]];
      if (gained[own] < COVERED_SHARE * size) {
        int before = end;
        end = spread(graph, queue[at], label, queue, end);
        gained[own] += end - before;
      }
    }
    return count;
  }

  /** Queues a vertex's free neighbours and gives them its label. Returns the queue's new end. */
  private static int spread(Graph graph, int v, int[] label, int[] queue, int end) {
    int[] target = graph.target();
    int own = label[v];
    int next = end;
    for (int e = graph.start()[v], last = graph.start()[v + 1]; e < last; e++) {
      int other = target[e];
      int differs = label[other] ^ Regions.FREE;
      int taken = (differs | -differs) >> 31;
      label[other] = label[other] & taken | own & ~taken;
      queue[next] = other;
      next += 1 + taken;
    }
    return next;
  }
}
