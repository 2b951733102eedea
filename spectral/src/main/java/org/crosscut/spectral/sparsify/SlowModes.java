package org.crosscut.spectral.sparsify;

import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Hashing;
import org.crosscut.graph.Parallel;
import org.crosscut.spectral.kernel.Kernel;

/**
 * Random vectors from which a Chebyshev filter has removed all but the graph's slow modes.
 *
 * <p>Spielman and Srivastava project at random and solve, which weighs a mode of eigenvalue
 * &lambda; by 1/&lambda;. Here nothing is solved: fast modes are counted locally and without noise,
 * and a mode that survives the filter is taken to be as slow as the caller fears.
 */
final class SlowModes {
  private static final int WIDTH = 8;

  /** Enough to leave about 1% of the amplitude of a damped mode. */
  static final int STEPS = 12;

  /** The filter damps eigenvalues of the normalized Laplacian from here to 2. */
  private static final double CUTOFF = 0.1;

  private final Graph graph;
  private final float[] block;

  private SlowModes(Graph graph, float[] block) {
    this.graph = graph;
    this.block = block;
  }

  /** Collective. */
  static SlowModes filter(Graph graph, double[] degree, long seed) {
    float[] inverseDegree = new float[graph.owned()];
    float[] current = noise(graph, degree, inverseDegree, seed);
    float[] previous = new float[current.length];
    double centre = -CUTOFF / 2;
    double radius = 1 - CUTOFF / 2;
    double top = (1 - centre) / radius;
    // Each term is divided by its value at the top, so that a constant vector stays as it is.
    double ratio = 0;
    for (int step = 0; step < STEPS; step++) {
      double twice = step == 0 ? 1 : 2;
      double next = 1 / (twice * top - ratio);
      double gain = twice * next / radius;
      Kernel.Step term =
          new Kernel.Step((float) gain, (float) (-gain * centre), (float) (-next * ratio));
      Kernel.FASTEST.stepInPlace(graph, inverseDegree, term, current, previous, WIDTH);
      float[] stepped = previous;
      previous = current;
      current = stepped;
      ratio = next;
    }
    graph.refresh(current, WIDTH);
    return new SlowModes(graph, current);
  }

  /** Variance 1/degree at each vertex gives every mode the same expected amplitude. */
  private static float[] noise(Graph graph, double[] degree, float[] inverseDegree, long seed) {
    float[] block = new float[Math.multiplyExact(graph.slots(), WIDTH)];
    Sweep.rows(
        graph,
        v -> {
          inverseDegree[v] = degree[v] > 0 ? (float) (1 / degree[v]) : 0;
          float scale = (float) Math.sqrt(3.0 * inverseDegree[v]) / 128;
          long bits = Hashing.mix(seed, graph.globalId(v));
          for (int column = 0; column < WIDTH; column++) {
            block[v * WIDTH + column] = ((byte) (bits >> Byte.SIZE * column) + 0.5f) * scale;
          }
        });
    return block;
  }

  /** For each entry, the variance of the difference between its ends. */
  float[] acrossEdges() {
    int[] start = graph.start();
    int[] target = graph.target();
    float[] variance = new float[graph.entries()];
    Sweep.rows(
        graph,
        (from, to) -> Prefetch.neighbours(graph, from, to, block, WIDTH),
        v -> {
          for (int e = start[v]; e < start[v + 1]; e++) {
            variance[e] = variance(v, block, target[e]);
          }
        });
    return variance;
  }

  /** For each owned vertex, the variance of its difference from a weighted mean. Collective. */
  float[] fromMean(float[] weight) {
    double[] sums =
        Parallel.sums(
            graph.owned(),
            Sweep.GRAIN,
            WIDTH + 1,
            (from, to, into) -> {
              for (int v = from; v < to; v++) {
                for (int column = 0; column < WIDTH; column++) {
                  into[column] += (double) weight[v] * block[v * WIDTH + column];
                }
                into[WIDTH] += weight[v];
              }
            });
    sums = Collectives.sum(graph.team(), sums);
    float[] mean = new float[WIDTH];
    for (int column = 0; column < WIDTH && sums[WIDTH] > 0; column++) {
      mean[column] = (float) (sums[column] / sums[WIDTH]);
    }
    float[] variance = new float[graph.owned()];
    Sweep.rows(graph, v -> variance[v] = variance(v, mean, 0));
    return variance;
  }

  private float variance(int v, float[] other, int row) {
    return Kernel.FASTEST.squareDistance(block, v * WIDTH, other, row * WIDTH, WIDTH) / WIDTH;
  }
}
