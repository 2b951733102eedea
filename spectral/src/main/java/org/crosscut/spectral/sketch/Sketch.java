package org.crosscut.spectral.sketch;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Rows;
import org.crosscut.spectral.dense.Matrix;
import org.crosscut.spectral.dense.SymmetricEigen;
import org.crosscut.spectral.pass.Neighbours;

/**
 * Sixteen random mixtures of a graph's leading eigenvectors, by a power method that sends two bits
 * a number. Accounts of one community get rows that point the same way, even where each has too few
 * payments for a vote among its neighbours to find it.
 *
 * <p>The operator is close to the non-backtracking one (Krzakala and others, 2013): each step takes
 * out the echo of a vertex's own row two steps before. Rows are scaled to one length, so that no
 * vertex or dangling set can take a column for itself.
 */
public final class Sketch {
  /** Two bits for each fill an int. */
  public static final int COLUMNS = Integer.SIZE / 2;

  /** The code of a vertex that takes no part. A row of unit rms does not round to it. */
  private static final int SILENT = 0;

  /** The mean slope of the rounding, for normal numbers of unit variance. */
  private static final double ROUNDING_SLOPE = 0.88;

  /** The steps end once the rows have this mean cosine with those two steps earlier. */
  private static final double SETTLED_COSINE = 0.85;

  private static final int MOST_STEPS = 32;
  private static final int GRAIN = 1 << 12;
  private static final int ROWS_A_BATCH = 64;

  /** The places of {@link #round}'s sums, after the columns'. */
  private static final int DEGREE = COLUMNS;

  private static final int COSINE = COLUMNS + 1;
  private static final int LENGTH = COLUMNS + 2;
  private static final int ROWS = COLUMNS + 3;

  private final Graph graph;

  /** By slot, the rounded row. */
  private final int[] code;

  /** By owned vertex, that of the step before. */
  private final int[] earlier;

  /** By owned vertex, the length of its weights, which is the size of the noise in its sum. */
  private final float[] noise;

  /** By owned vertex, how much of its own row comes back, but for {@link #gain}. */
  private final float[] echo;

  private final float[] degree;
  private final float[] rows;
  private final float[] mean = new float[COLUMNS];
  private float[] whitening = identity();
  private float gain;

  private Sketch(Graph graph, IntPredicate takesPart, long seed) {
    this.graph = graph;
    this.code = new int[graph.slots()];
    this.earlier = new int[graph.owned()];
    this.noise = new float[graph.slots()];
    this.echo = new float[graph.owned()];
    this.degree = new float[graph.owned()];
    this.rows = new float[Math.multiplyExact(graph.owned(), COLUMNS)];
    Arrays.parallelSetAll(
        code, v -> takesPart.test(v) ? (int) Hashing.mix(seed, graph.globalId(v)) | 1 : SILENT);
    Parallel.forRange(graph.owned(), GRAIN, this::measureNoise);
    graph.refresh(noise, 1);
    Parallel.forRange(graph.owned(), GRAIN, this::measureEcho);
  }

  /**
   * {@link #COLUMNS} numbers for each owned vertex; zeros for those that take no part. Collective.
   *
   * @param takesPart by slot
   * @param k the communities sought; with more than columns, the strongest are kept from taking all
   */
  public static float[] of(Graph graph, IntPredicate takesPart, int k, long seed) {
    Sketch sketch = new Sketch(graph, takesPart, seed);
    for (int step = 0; step < MOST_STEPS; step++) {
      double[] gram = Parallel.sums(graph.owned(), GRAIN, COLUMNS * COLUMNS, sketch::multiply);
      if (k > COLUMNS) {
        sketch.whitening = whitening(Collectives.sum(graph.team(), gram));
      }
      double[] sums =
          Collectives.sum(
              graph.team(), Parallel.sums(graph.owned(), GRAIN, ROWS + 1, sketch::round));
      if (sums[LENGTH] == 0 || sums[COSINE] >= SETTLED_COSINE * sums[ROWS]) {
        break;
      }
      for (int column = 0; column < COLUMNS; column++) {
        sketch.mean[column] = (float) (sums[column] / sums[DEGREE]);
      }
      sketch.gain = (float) (ROUNDING_SLOPE * sums[ROWS] / sums[LENGTH]);
      graph.refresh(sketch.code);
    }
    return sketch.rows;
  }

  private void measureNoise(int from, int to) {
    for (int v = from; v < to; v++) {
      double sum = 0;
      double squares = 0;
      for (int e = graph.start()[v]; code[v] != SILENT && e < graph.start()[v + 1]; e++) {
        double weight = code[graph.target()[e]] == SILENT ? 0 : graph.weight()[e];
        sum += weight;
        squares += weight * weight;
      }
      degree[v] = (float) sum;
      noise[v] = (float) Math.sqrt(squares);
    }
  }

  private void measureEcho(int from, int to) {
    for (int v = from; v < to; v++) {
      double sum = 0;
      for (int e = graph.start()[v]; noise[v] > 0 && e < graph.start()[v + 1]; e++) {
        float theirs = noise[graph.target()[e]];
        sum += theirs > 0 ? graph.weight()[e] / theirs * graph.weight()[e] : 0;
      }
      double own = noise[v] / degree[v];
      echo[v] = noise[v] > 0 ? (float) ((1 - own * own) * sum) : 0;
    }
  }

  /** Sets each row to its neighbours' sum less its echo, over its noise. Sums their Gram matrix. */
  private void multiply(int from, int to, double[] gram) {
    Rows neighbours = graph.rows();
    float[] row = new float[COLUMNS];
    float[] own = new float[COLUMNS];
    int[] start = graph.start();
    for (int first = from; first < to; first += ROWS_A_BATCH) {
      int end = Math.min(first + ROWS_A_BATCH, to);
      neighbours.read(first, end);
      int[] heard = Neighbours.lookUpInPlace(neighbours.target(), neighbours.size(), code);
      for (int v = first; v < end; v++) {
        if (noise[v] > 0) {
          Arrays.fill(own, 0);
          addInPlace(own, earlier[v], -gain * echo[v]);
          transform(own, 0, row);
          for (int e = start[v] - start[first]; e < start[v + 1] - start[first]; e++) {
            addInPlace(row, heard[e], neighbours.weight()[e]);
          }
          for (int column = 0; column < COLUMNS; column++) {
            row[column] = (row[column] - degree[v] * mean[column]) / noise[v];
          }
          System.arraycopy(row, 0, rows, v * COLUMNS, COLUMNS);
          for (int i = 0; i < COLUMNS; i++) {
            for (int j = 0; j < COLUMNS; j++) {
              gram[i * COLUMNS + j] += row[i] * row[j];
            }
          }
        }
      }
    }
  }

  /** Whitens each row, scales it to unit rms, and rounds it to its new code. */
  private void round(int from, int to, double[] sums) {
    float[] row = new float[COLUMNS];
    float[] before = new float[COLUMNS];
    for (int v = from; v < to; v++) {
      transform(rows, v * COLUMNS, row);
      float rms = (float) Math.sqrt(dot(row, row) / COLUMNS);
      if (rms > 0) {
        int rounded = 0;
        for (int column = 0; column < COLUMNS; column++) {
          row[column] /= rms;
          int level = Math.clamp((int) (row[column] + 2), 0, 3);
          rounded |= level << 2 * column;
          sums[column] += degree[v] * (level - 1.5);
        }
        System.arraycopy(row, 0, rows, v * COLUMNS, COLUMNS);
        Arrays.fill(before, 0);
        addInPlace(before, earlier[v], 1);
        Arrays.fill(row, 0);
        addInPlace(row, rounded, 1);
        sums[COSINE] +=
            dot(row, before) / Math.sqrt(Math.max(1, dot(row, row) * dot(before, before)));
        sums[DEGREE] += degree[v];
        sums[LENGTH] += rms;
        sums[ROWS]++;
        earlier[v] = code[v];
        code[v] = rounded;
      }
    }
  }

  private static void addInPlace(float[] row, int code, float weight) {
    float factor = code == SILENT ? 0 : weight;
    for (int column = 0; column < COLUMNS; column++) {
      row[column] += factor * ((code >>> 2 * column & 3) - 1.5f);
    }
  }

  private void transform(float[] source, int offset, float[] into) {
    Arrays.fill(into, 0);
    for (int i = 0; i < COLUMNS; i++) {
      float entry = source[offset + i];
      for (int j = 0; j < COLUMNS; j++) {
        into[j] += entry * whitening[i * COLUMNS + j];
      }
    }
  }

  private static float dot(float[] one, float[] other) {
    float sum = 0;
    for (int column = 0; column < COLUMNS; column++) {
      sum += one[column] * other[column];
    }
    return sum;
  }

  /** The inverse root of the Gram matrix, scaled to keep its trace. */
  private static float[] whitening(double[] gram) {
    SymmetricEigen eigen = SymmetricEigen.of(new Matrix(COLUMNS, COLUMNS, gram));
    double mean = Arrays.stream(eigen.values()).sum() / COLUMNS;
    double[] factor =
        Arrays.stream(eigen.values())
            .map(value -> value > 1e-6 * mean ? Math.sqrt(mean / value) : 0)
            .toArray();
    double[] product = eigen.vectors().transposeTimes(eigen.vectors().scaledRows(factor)).data();
    float[] rounded = new float[product.length];
    for (int at = 0; at < product.length; at++) {
      rounded[at] = (float) product[at];
    }
    return rounded;
  }

  private static float[] identity() {
    float[] matrix = new float[COLUMNS * COLUMNS];
    for (int i = 0; i < COLUMNS; i++) {
      matrix[i * COLUMNS + i] = 1;
    }
    return matrix;
  }
}
