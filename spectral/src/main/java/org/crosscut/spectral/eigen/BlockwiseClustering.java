package org.crosscut.spectral.eigen;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.dense.Matrix;
import org.crosscut.spectral.dense.SymmetricEigen;
import org.crosscut.spectral.kmeans.KMeans;
import org.crosscut.spectral.kmeans.PivotSeeds;

/**
 * Spectral clustering of a graph of aggregates, at a cost linear in its nodes.
 *
 * <p>The matrix is M_ii = cut_i / volume_i and M_ij = -w_ij / sqrt(volume_i volume_j). Its bottom k
 * eigenvectors are approximated as in component mode synthesis: split the nodes into strongly
 * connected blocks, solve each block's principal submatrix exactly, and keep the k lowest modes of
 * all blocks together. They span the trial space. Its Ritz vectors are a rotation of them, which
 * k-means cannot see, so they are never formed. Modes of different blocks share no node, so k-means
 * also runs block by block. With one block, all this is exact.
 */
final class BlockwiseClustering {
  private static final int UNLABELLED = -1;

  private final Graph graph;
  private final double[] cut;
  private final double[] volume;
  private final int[][] blocks;

  BlockwiseClustering(Graph graph, double[] cut, double[] volume, int[][] blocks) {
    this.graph = graph;
    this.cut = cut;
    this.volume = volume;
    this.blocks = blocks;
  }

  /** A label below k for each node; every label is used. */
  int[] cluster(int k) {
    SymmetricEigen[] modes = modes();
    int[] firstLabel = shareOut(modes, k);
    int[] label = new int[graph.owned()];
    Arrays.fill(label, UNLABELLED);
    Parallel.forEach(
        blocks.length,
        block -> {
          int count = firstLabel[block + 1] - firstLabel[block];
          if (count > 0) {
            int[] nodes = blocks[block];
            Matrix basis = modes[block].vectors().rowRange(0, count).transposed();
            double[] weight = Arrays.stream(nodes).mapToDouble(node -> volume[node]).toArray();
            int[] seeds = PivotSeeds.choose(Team.SOLO, basis);
            int[] local = KMeans.cluster(Team.SOLO, basis.unitRows(), weight, seeds);
            for (int row = 0; row < nodes.length; row++) {
              label[nodes[row]] = firstLabel[block] + local[row];
            }
          }
        });
    adoptUnlabelled(label, k);
    return label;
  }

  private SymmetricEigen[] modes() {
    int[] blockOf = new int[graph.owned()];
    int[] rowOf = new int[graph.owned()];
    for (int block = 0; block < blocks.length; block++) {
      for (int row = 0; row < blocks[block].length; row++) {
        blockOf[blocks[block][row]] = block;
        rowOf[blocks[block][row]] = row;
      }
    }
    SymmetricEigen[] modes = new SymmetricEigen[blocks.length];
    Parallel.forEach(
        blocks.length, block -> modes[block] = SymmetricEigen.of(submatrix(block, blockOf, rowOf)));
    return modes;
  }

  private Matrix submatrix(int block, int[] blockOf, int[] rowOf) {
    int[] target = graph.target();
    float[] weight = graph.weight();
    Matrix matrix = new Matrix(blocks[block].length, blocks[block].length);
    for (int node : blocks[block]) {
      for (int edge = graph.start()[node], end = graph.start()[node + 1]; edge < end; edge++) {
        int other = target[edge];
        if (blockOf[other] == block) {
          double entry = -weight[edge] / Math.sqrt(volume[node] * volume[other]);
          matrix.set(rowOf[node], rowOf[other], entry);
        }
      }
      matrix.set(rowOf[node], rowOf[node], cut[node] / volume[node]);
    }
    return matrix;
  }

  /** Gives each block a label for each of its modes among the k lowest; returns their offsets. */
  private static int[] shareOut(SymmetricEigen[] modes, int k) {
    int[] taken = new int[modes.length];
    PriorityQueue<Integer> byNextValue =
        new PriorityQueue<>(
            Comparator.<Integer>comparingDouble(block -> modes[block].values()[taken[block]])
                .thenComparingInt(block -> block));
    for (int block = 0; block < modes.length; block++) {
      byNextValue.add(block);
    }
    for (int mode = 0; mode < k; mode++) {
      int block = byNextValue.remove();
      if (++taken[block] < modes[block].values().length) {
        byNextValue.add(block);
      }
    }
    int[] firstLabel = new int[modes.length + 1];
    for (int block = 0; block < modes.length; block++) {
      firstLabel[block + 1] = firstLabel[block] + taken[block];
    }
    return firstLabel;
  }

  /**
   * A node whose block has no low mode joins the cluster that it has most weight to. One that can
   * reach no cluster cuts nothing wherever it goes.
   */
  private void adoptUnlabelled(int[] label, int k) {
    boolean progress = true;
    while (progress) {
      progress = false;
      for (int node = 0; node < label.length; node++) {
        if (label[node] == UNLABELLED) {
          label[node] = heaviestCluster(node, label, k);
          progress |= label[node] != UNLABELLED;
        }
      }
    }
    Arrays.setAll(label, node -> label[node] == UNLABELLED ? 0 : label[node]);
  }

  private int heaviestCluster(int node, int[] label, int k) {
    double[] toCluster = new double[k];
    int best = UNLABELLED;
    for (int edge = graph.start()[node]; edge < graph.start()[node + 1]; edge++) {
      int cluster = label[graph.target()[edge]];
      if (cluster != UNLABELLED) {
        toCluster[cluster] += graph.weight()[edge];
        if (best == UNLABELLED || toCluster[cluster] > toCluster[best]) {
          best = cluster;
        }
      }
    }
    return best;
  }
}
