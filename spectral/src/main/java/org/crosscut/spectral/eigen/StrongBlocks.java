package org.crosscut.spectral.eigen;

import java.util.Arrays;
import org.crosscut.base.Parallel;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.components.DisjointSets;

/**
 * Splits a graph's nodes into blocks of bounded size that hold its strongest connections, by
 * Kruskal's algorithm with a cap. Strength is w / sqrt(d_u d_v), as in algebraic multigrid.
 */
final class StrongBlocks {
  /**
   * Weaker links than a node's strongest few seldom join anything new, and sorting them is slow.
   */
  private static final int LINKS_PER_NODE = 8;

  private StrongBlocks() {}

  /** The nodes of each block, ascending. A block is connected and has at most 2 * cap nodes. */
  static int[][] of(Graph graph, int cap) {
    int nodes = graph.owned();
    int[] partner = new int[nodes * LINKS_PER_NODE];
    float[] strength = new float[partner.length];
    double[] scale = Arrays.stream(graph.degrees()).map(degree -> 1 / Math.sqrt(degree)).toArray();
    Parallel.forRange(
        nodes,
        64,
        (from, to) -> {
          for (int node = from; node < to; node++) {
            keepStrongest(graph, node, scale, partner, strength);
          }
        });
    long[] links = new long[partner.length];
    Arrays.setAll(links, link -> (long) Float.floatToIntBits(strength[link]) << 32 | link);
    Arrays.sort(links);

    DisjointSets blocks = new DisjointSets(nodes);
    int[] size = new int[nodes];
    Arrays.fill(size, 1);
    for (int at = links.length - 1; at >= 0 && strength[(int) links[at]] > 0; at--) {
      int link = (int) links[at];
      int first = blocks.find(link / LINKS_PER_NODE);
      int second = blocks.find(partner[link]);
      // All of a small node's links are weak. It may still follow its best one into a full block.
      int limit = link % LINKS_PER_NODE == 0 ? 2 * cap : cap;
      if (first != second && size[first] + size[second] <= limit) {
        blocks.union(first, second);
        size[blocks.find(first)] = size[first] + size[second];
      }
    }
    return members(blocks, size);
  }

  /** Fills the node's places in {@code partner} and {@code strength}, strongest first. */
  private static void keepStrongest(
      Graph graph, int node, double[] scale, int[] partner, float[] strength) {
    int first = node * LINKS_PER_NODE;
    int last = first + LINKS_PER_NODE - 1;
    int[] target = graph.target();
    float[] weight = graph.weight();
    for (int edge = graph.start()[node], end = graph.start()[node + 1]; edge < end; edge++) {
      float value = (float) (weight[edge] * scale[node] * scale[target[edge]]);
      if (value > strength[last]) {
        int at = last;
        for (; at > first && value > strength[at - 1]; at--) {
          strength[at] = strength[at - 1];
          partner[at] = partner[at - 1];
        }
        strength[at] = value;
        partner[at] = target[edge];
      }
    }
  }

  private static int[][] members(DisjointSets blocks, int[] size) {
    int[][] byRoot = new int[size.length][];
    Arrays.setAll(byRoot, node -> new int[blocks.find(node) == node ? size[node] : 0]);
    int[] filled = new int[size.length];
    for (int node = 0; node < size.length; node++) {
      int root = blocks.find(node);
      byRoot[root][filled[root]++] = node;
    }
    return Arrays.stream(byRoot).filter(block -> block.length > 0).toArray(int[][]::new);
  }
}
