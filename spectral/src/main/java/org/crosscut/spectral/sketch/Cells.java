package org.crosscut.spectral.sketch;

import static org.crosscut.spectral.sketch.Sketch.COLUMNS;

import java.util.Arrays;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Members;
import org.crosscut.spectral.pass.Neighbours;
import org.crosscut.spectral.pass.Vertices;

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
  private static final int GRAIN = 1 << 17;

  /**
   * About {@code wanted} cells of the marked owned vertices, by a {@link Sketch} for k communities.
   * Collective.
   */
  public static Cells of(Graph graph, long[] takesPart, int k, int wanted, long seed) {
    long[] rows = Sketch.of(graph, takesPart, k, seed);
    int ways = (int) Math.ceil(Math.sqrt(wanted));
    int stride = Math.max(1, graph.partition().total() / SAMPLED_A_CELL / wanted);
    int[] chosen = Marks.list(Marks.filter(takesPart, v -> v % stride == 0));
    long[] sample = Arrays.stream(chosen).mapToLong(v -> rows[v]).toArray();
    int[] sampleCell = new int[sample.length];
    int[] cell = new int[rows.length];
    for (int count : new int[] {1, ways}) {
      float[] centres =
          fit(graph, sample, sampleCell, count, ways, Hashing.mix(seed, graph.first(), count));
      divideInPlace(sample, sampleCell, centres, ways);
      divideInPlace(rows, cell, centres, ways);
    }
    return new Cells(cell, ways * ways);
  }

  /** So many centres in each cell. The first are those of a division at random. */
  private static float[] fit(Graph graph, long[] rows, int[] cell, int count, int ways, long seed) {
    int[] part =
        Vertices.map(cell.length, i -> cell[i] * ways + Math.floorMod(Hashing.mix(seed, i), ways));
    for (int step = 0; ; step++) {
      double[] sums = new double[count * ways * COLUMNS];
      for (int i = 0; i < rows.length; i++) {
        for (int column = 0; column < COLUMNS; column++) {
          sums[part[i] * COLUMNS + column] += Sketch.entry(rows[i], column);
        }
      }
      float[] centres = unitRows(Collectives.sum(graph.team(), sums));
      if (step == LLOYD_STEPS) {
        return centres;
      }
      part = cell.clone();
      divideInPlace(rows, part, centres, ways);
    }
  }

  /** Moves each row to the nearest of its cell's centres. */
  private static void divideInPlace(long[] rows, int[] cell, float[] centres, int ways) {
    int count = centres.length / COLUMNS / ways;
    Parallel.forRange(
        rows.length,
        GRAIN,
        (from, to) -> {
          Members members = Members.of(cell, null, from, to, count);
          Panel panel = new Panel();
          for (int own = 0; own < count; own++) {
            for (int at = members.start()[own], end = members.start()[own + 1];
                at < end;
                at += Neighbours.BATCH) {
              int size = Math.min(Neighbours.BATCH, end - at);
              panel.load(rows, members.index(), at, size);
              int[] nearest = panel.nearest(centres, own * ways, ways);
              for (int i = 0; i < size; i++) {
                cell[members.index()[at + i]] = nearest[i];
              }
            }
          }
        });
  }

  private static float[] unitRows(double[] sums) {
    float[] centres = new float[sums.length];
    for (int centre = 0; centre < sums.length / COLUMNS; centre++) {
      double squares = Double.MIN_NORMAL;
      for (int at = centre * COLUMNS; at < (centre + 1) * COLUMNS; at++) {
        squares += sums[at] * sums[at];
      }
      for (int column = 0; column < COLUMNS; column++) {
        centres[centre * COLUMNS + column] =
            (float) (sums[centre * COLUMNS + column] / Math.sqrt(squares));
      }
    }
    return centres;
  }
}
