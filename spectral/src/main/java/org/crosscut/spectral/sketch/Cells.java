package org.crosscut.spectral.sketch;

import static org.crosscut.spectral.sketch.Sketch.COLUMNS;

import java.util.Arrays;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Marks;

/**
 * Cells of rows that point the same way: spherical k-means in two levels, so that a row meets twice
 * the root of the number of centres. The centres are fitted to a sample.
 *
 * @param cell by owned vertex
 * @param count all cells are below this
 */
@SuppressWarnings("ArrayRecordComponent")
public record Cells(int[] cell, int count) {
  private static final int LLOYD_STEPS = 3;
  private static final int SAMPLED_A_CELL = 64;
  private static final int GRAIN = 1 << 12;

  /**
   * About {@code wanted} cells of the marked owned vertices, by a {@link Sketch} for k communities.
   * Collective.
   */
  public static Cells of(Graph graph, long[] takesPart, int k, int wanted, long seed) {
    long[] rows = Sketch.of(graph, takesPart, k, seed);
    int ways = (int) Math.ceil(Math.sqrt(wanted));
    int stride = Math.max(1, graph.partition().total() / SAMPLED_A_CELL / wanted);
    int[] sample = Marks.list(Marks.filter(takesPart, v -> v % stride == 0));
    Cells whole = new Cells(new int[graph.owned()], 1);
    return whole.divided(graph, rows, ways, sample, seed).divided(graph, rows, ways, sample, ~seed);
  }

  /** Divides each cell in so many ways. The first centres are those of a division at random. */
  private Cells divided(Graph graph, long[] rows, int ways, int[] sample, long seed) {
    int[] part = new int[cell.length];
    for (int v : sample) {
      part[v] = cell[v] * ways + Math.floorMod(Hashing.mix(seed, graph.globalId(v)), ways);
    }
    for (int step = 0; step <= LLOYD_STEPS; step++) {
      double[] sums = new double[count * ways * COLUMNS];
      for (int v : sample) {
        for (int column = 0; column < COLUMNS; column++) {
          sums[part[v] * COLUMNS + column] += Sketch.entry(rows[v], column);
        }
      }
      float[] centres = unitColumns(Collectives.sum(graph.team(), sums), ways);
      boolean all = step == LLOYD_STEPS;
      Parallel.forRange(
          all ? part.length : sample.length,
          GRAIN,
          (from, to) -> {
            float[] closeness = new float[ways];
            for (int i = from; i < to; i++) {
              int v = all ? i : sample[i];
              part[v] = cell[v] * ways + nearest(rows, v, centres, cell[v], closeness);
            }
          });
    }
    return new Cells(part, count * ways);
  }

  /** The centres at unit length, by cell, then column, then way: the order of {@link #nearest}. */
  private static float[] unitColumns(double[] sums, int ways) {
    float[] centres = new float[sums.length];
    for (int centre = 0; centre < sums.length / COLUMNS; centre++) {
      double squares = Double.MIN_NORMAL;
      for (int at = centre * COLUMNS; at < (centre + 1) * COLUMNS; at++) {
        squares += sums[at] * sums[at];
      }
      for (int column = 0; column < COLUMNS; column++) {
        centres[(centre / ways * COLUMNS + column) * ways + centre % ways] =
            (float) (sums[centre * COLUMNS + column] / Math.sqrt(squares));
      }
    }
    return centres;
  }

  private static int nearest(long[] rows, int v, float[] centres, int cell, float[] closeness) {
    int ways = closeness.length;
    Arrays.fill(closeness, 0);
    for (int column = 0; column < COLUMNS; column++) {
      float entry = Sketch.entry(rows[v], column);
      int first = (cell * COLUMNS + column) * ways;
      for (int way = 0; way < ways; way++) {
        closeness[way] += entry * centres[first + way];
      }
    }
    int best = 0;
    for (int way = 1; way < ways; way++) {
      best = closeness[way] > closeness[best] ? way : best;
    }
    return best;
  }
}
