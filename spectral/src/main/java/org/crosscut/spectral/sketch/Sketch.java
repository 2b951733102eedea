package org.crosscut.spectral.sketch;

import java.util.Arrays;
import org.crosscut.base.Hashing;
import org.crosscut.base.Pool;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.dense.Matrix;
import org.crosscut.spectral.dense.SymmetricEigen;
import org.crosscut.spectral.pass.Marks;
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
  static final int SILENT = 0;

  /** The mean slope of the rounding, for normal numbers of unit variance. */
  private static final double ROUNDING_SLOPE = 0.88;

  /** The steps end once the rows have this mean cosine with those two steps earlier. */
  private static final double SETTLED_COSINE = 0.85;

  private static final int MOST_STEPS = 32;

  /** The whitening is fitted to about so many rows. */
  private static final int SAMPLED_ROWS = 1 << 15;

  /** The places of {@link #round}'s sums, after the columns'. */
  private static final int DEGREE = COLUMNS;

  private static final int COSINE = COLUMNS + 1;
  private static final int LENGTH = COLUMNS + 2;
  private static final int ROWS = COLUMNS + 3;

  private final Graph graph;
  private final long[] members;

  /** By slot, the rounded row. */
  private final int[] code;

  /** By owned vertex, that of the step before. */
  private final int[] earlier;

  /** By owned vertex, how much of its own row comes back, but for {@link #gain}. */
  private final float[] echo;

  private final Pool<Panel> panels = new Pool<>(Panel::new);
  private final float[] mean = new float[COLUMNS];
  private float[] whitening = identity();
  private float gain;

  private Sketch(Graph graph, long[] takesPart, long seed) {
    this.graph = graph;
    this.code = new int[graph.slots()];
    this.earlier = new int[graph.owned()];
    this.echo = new float[graph.owned()];
    Marks.forEach(takesPart, v -> code[v] = 1);
    graph.refresh(code);
    // Until the first step, the codes' array holds the noises.
    Neighbours.forEach(graph, takesPart, this::measureNoise);
    swap(takesPart);
    this.members = Marks.filter(takesPart, v -> code[v] != SILENT);
    Neighbours.forEach(graph, members, this::measureEcho);
    Marks.forEach(members, v -> earlier[v] = (int) Hashing.mix(seed, graph.first() + v) | 1);
    swap(members);
    Arrays.fill(earlier, SILENT);
  }

  /**
   * For each marked owned vertex, {@link #COLUMNS} numbers of four bits, which {@link #entry}
   * reads. Collective.
   *
   * @param k the communities sought; with more than columns, the strongest are kept from taking all
   */
  public static long[] of(Graph graph, long[] takesPart, int k, long seed) {
    return new Sketch(graph, takesPart, seed).run(k, seed);
  }

  /** One number of a row, on a scale that is the same for all. */
  static float entry(long row, int column) {
    return ((int) (row >>> 4 * column) & 15) - 7.5f;
  }

  private long[] run(int k, long seed) {
    long[] sample = Marks.sample(members, graph, SAMPLED_ROWS, seed);
    long[] fine = new long[graph.owned()];
    for (int step = 0; step < MOST_STEPS; step++) {
      float[] next =
          k > COLUMNS
              ? whitening(sums(sample, COLUMNS * COLUMNS, (_, panel, gram) -> panel.addGram(gram)))
              : whitening;
      double[] sums =
          sums(members, ROWS + 1, (rows, panel, into) -> round(rows, panel, next, fine, into));
      if (sums[LENGTH] == 0 || sums[COSINE] >= SETTLED_COSINE * sums[ROWS]) {
        break;
      }
      for (int column = 0; column < COLUMNS; column++) {
        mean[column] = (float) (sums[column] / sums[DEGREE]);
      }
      whitening = next;
      gain = (float) (ROUNDING_SLOPE * sums[ROWS] / sums[LENGTH]);
      swap(members);
    }
    return fine;
  }

  /** Makes current the codes that were written over the earlier ones. */
  private void swap(long[] vertices) {
    Marks.forEach(
        vertices,
        v -> {
          int last = code[v];
          code[v] = earlier[v];
          earlier[v] = last;
        });
    graph.refresh(code);
  }

  /** The length of a vertex's weights is the size of the noise in its sum. Two bytes will do. */
  private void measureNoise(Neighbours rows) {
    int[] heard = rows.lookUp(code);
    float[] weight = rows.weight();
    for (int i = 0; i < rows.count(); i++) {
      double squares = 0;
      for (int e = rows.start()[i]; e < rows.start()[i + 1]; e++) {
        squares += (double) heard[e] * weight[e] * weight[e];
      }
      earlier[rows.vertices()[i]] =
          Float.floatToRawIntBits((float) Math.sqrt(squares)) >>> Short.SIZE;
    }
  }

  private void measureEcho(Neighbours rows) {
    int[] heard = rows.lookUp(code);
    float[] weight = rows.weight();
    for (int i = 0; i < rows.count(); i++) {
      double degree = 0;
      double sum = 0;
      for (int e = rows.start()[i]; e < rows.start()[i + 1]; e++) {
        if (heard[e] != SILENT) {
          degree += weight[e];
          sum += weight[e] / Float.intBitsToFloat(heard[e] << Short.SIZE) * weight[e];
        }
      }
      int v = rows.vertices()[i];
      double own = Float.intBitsToFloat(code[v] << Short.SIZE) / degree;
      echo[v] = (float) ((1 - own * own) * sum);
    }
  }

  private interface Step {
    void add(Neighbours rows, Panel multiplied, double[] sums);
  }

  /** Sets each row to its neighbours' sum less its echo, over its noise, and goes on from there. */
  private double[] sums(long[] vertices, int width, Step step) {
    Neighbours.Summand multiply =
        (rows, sums) ->
            panels.use(panel -> {
              panel.startWithEchoes(rows, earlier, echo, -gain, whitening);
              panel.addNeighbours(rows, code, mean);
              step.add(rows, panel, sums);
            });
    return Collectives.sum(graph.team(), Neighbours.sums(graph, vertices, width, multiply));
  }

  /** Whitens each row, scales it to unit rms, and rounds it to its new code. */
  private void round(Neighbours rows, Panel panel, float[] matrix, long[] fine, double[] sums) {
    panel.whiten(matrix);
    panel.round(sums);
    for (int i = 0; i < rows.count(); i++) {
      int v = rows.vertices()[i];
      sums[COSINE] += earlier[v] == SILENT ? 0 : cosine(earlier[v], panel.code(i));
      sums[DEGREE] += panel.degree(i);
      sums[LENGTH] += panel.rms(i);
      earlier[v] = panel.code(i);
      fine[v] = panel.fine(i);
    }
    sums[ROWS] += rows.count();
  }

  private static double cosine(int code, int other) {
    return dot(code, other) / Math.sqrt(dot(code, code) * dot(other, other));
  }

  /** Doubled, a number is twice its high bit plus its low one, where bits are 1 or -1. */
  private static int dot(int code, int other) {
    return 4 * agreement(code >>> 1, other >>> 1)
        + 2 * (agreement(code >>> 1, other) + agreement(code, other >>> 1))
        + agreement(code, other);
  }

  private static int agreement(int code, int other) {
    return COLUMNS - 2 * Integer.bitCount((code ^ other) & 0x55555555);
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
