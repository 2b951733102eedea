package org.crosscut.spectral.eigen;

import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.dense.Matrix;
import org.jspecify.annotations.Nullable;

/**
 * One step of inverse iteration, for near-trees and long chains. Their eigenvalues are too small
 * for a polynomial to tell apart, but an inverse sees only their ratios.
 *
 * <p>Elimination is sequential, so each rank takes a copy of the graph and solves for its share of
 * the columns. Graphs that need this are sparse, and smaller than the block of vectors.
 */
final class InverseFilter {
  /** The shift as a share of the cutoff. It caps the gain, and so the block's condition number. */
  private static final double RELATIVE_SHIFT = 1e-4;

  private static final double MIN_SHIFT = 1e-12;
  private static final double ENERGY_REDUCTION = 1e-5;

  private final Graph graph;
  private final long seed;
  private @Nullable Graph whole;

  InverseFilter(Graph graph, long seed) {
    this.graph = graph;
    this.seed = seed;
  }

  /**
   * Replaces each Ritz vector x by x - (M + shift)^-1 r, a multiple of (M + shift)^-1 x. Solving
   * for the residual r, not for x, lets a rough solve still converge to full accuracy. Collective.
   */
  void applyInPlace(Matrix vectors, Matrix residuals, double cutoff) {
    if (whole == null) {
      whole = copyToEveryRank(graph);
    }
    Graph copy = whole;
    double shift = Math.max(RELATIVE_SHIFT * cutoff, MIN_SHIFT);
    LaplacianSolver solver = LaplacianSolver.byElimination(copy, copy, shift, seed);
    Team team = graph.team();
    Partition columns = Partition.even(vectors.columns(), team.size());
    Matrix own = ownColumns(residuals, columns);
    double[] root = Arrays.stream(copy.degrees()).map(Math::sqrt).toArray();
    Parallel.forEach(
        own.columns(),
        column -> {
          double[] right = new double[own.rows()];
          Arrays.setAll(right, row -> root[row] * own.get(row, column));
          double[] solution = solver.solve(right, ENERGY_REDUCTION);
          for (int row = 0; row < own.rows(); row++) {
            own.set(row, column, root[row] * solution[row]);
          }
        });
    double[] corrections = ownRows(own, columns).data();
    for (int at = 0; at < corrections.length; at++) {
      vectors.data()[at] -= corrections[at];
    }
  }

  /** From all columns of this rank's rows to all rows of this rank's columns. */
  private Matrix ownColumns(Matrix block, Partition columns) {
    Team team = graph.team();
    double[][] parts = new double[team.size()][];
    for (int rank = 0; rank < team.size(); rank++) {
      Matrix part = new Matrix(block.rows(), columns.count(rank));
      block.copyColumns(columns.first(rank), part, 0, part.columns());
      parts[rank] = part.data();
    }
    parts = Collectives.exchange(team, parts);
    Matrix own = new Matrix(graph.partition().total(), columns.count(team.rank()));
    for (int rank = 0; rank < team.size(); rank++) {
      int at = graph.partition().first(rank) * own.columns();
      System.arraycopy(parts[rank], 0, own.data(), at, parts[rank].length);
    }
    return own;
  }

  /** The reverse of {@link #ownColumns}. */
  private Matrix ownRows(Matrix own, Partition columns) {
    Team team = graph.team();
    Partition rows = graph.partition();
    double[][] parts = new double[team.size()][];
    Arrays.setAll(
        parts, rank -> own.rowRange(rows.first(rank), rows.first(rank) + rows.count(rank)).data());
    parts = Collectives.exchange(team, parts);
    Matrix block = new Matrix(graph.owned(), columns.total());
    for (int rank = 0; rank < team.size(); rank++) {
      new Matrix(graph.owned(), columns.count(rank), parts[rank])
          .copyColumns(0, block, columns.first(rank), columns.count(rank));
    }
    return block;
  }

  static Graph copyToEveryRank(Graph graph) {
    Team team = graph.team();
    if (team.size() == 1) {
      return graph;
    }
    int entries = graph.entries();
    int[] ends = new int[2 * entries];
    for (int vertex = 0; vertex < graph.owned(); vertex++) {
      for (int edge = graph.start()[vertex]; edge < graph.start()[vertex + 1]; edge++) {
        ends[2 * edge] = graph.globalId(vertex);
        ends[2 * edge + 1] = graph.globalId(graph.target()[edge]);
      }
    }
    int[][] allEnds = new int[team.size()][];
    float[][] allWeights = new float[team.size()][];
    Arrays.fill(allEnds, ends);
    Arrays.fill(allWeights, Arrays.copyOf(graph.weight(), entries));
    allEnds = Collectives.exchange(team, allEnds);
    allWeights = Collectives.exchange(team, allWeights);
    EdgeList edges = new EdgeList();
    for (int rank = 0; rank < team.size(); rank++) {
      for (int edge = 0; edge < allWeights[rank].length; edge++) {
        if (allEnds[rank][2 * edge] < allEnds[rank][2 * edge + 1]) {
          edges.add(allEnds[rank][2 * edge], allEnds[rank][2 * edge + 1], allWeights[rank][edge]);
        }
      }
    }
    return Graph.build(Team.SOLO, Partition.even(graph.partition().total(), 1), List.of(edges));
  }
}
